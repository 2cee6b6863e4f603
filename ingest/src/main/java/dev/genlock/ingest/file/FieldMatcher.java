package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches a file's column names to fields: exactly, or else ignoring letter case and surrounding
 * spaces, with inner spaces and hyphens read as underscores.
 */
final class FieldMatcher {
  private static final int MAX_LISTED_NAME_COUNT = 30;

  private final List<Field> fields;
  private final Map<String, Integer> indexesByName;
  private final Map<String, Integer> indexesByNormalName;
  private final PartitionValues partitions;

  FieldMatcher(List<Field> fields) {
    this.fields = List.copyOf(fields);
    indexesByName = new HashMap<>();
    indexesByNormalName = new HashMap<>();
    partitions = PartitionValues.NONE;
    for (int index = 0; index < fields.size(); index++) {
      indexesByName.put(fields.get(index).name(), index);
      indexesByNormalName.merge(normalizeName(fields.get(index).name()), index, (_, _) -> -1);
    }
  }

  private FieldMatcher(FieldMatcher shared, PartitionValues partitions) {
    fields = shared.fields;
    indexesByName = shared.indexesByName;
    indexesByNormalName = shared.indexesByNormalName;
    this.partitions = partitions;
  }

  /**
   * Returns a matcher that does not require the fields that the directories of {@code file} hold.
   */
  FieldMatcher forFile(DataFile file) {
    return new FieldMatcher(this, PartitionValues.parsePath(file, this));
  }

  PartitionValues getPartitions() {
    return partitions;
  }

  /**
   * Returns the value of each field for which {@link #matchColumns} found no column in {@code
   * file}.
   */
  @Nullable Object[] convertAbsentColumns(
      DataFile file, int[] columnsByField, FieldConverter converter) {
    @Nullable Object[] values = new Object[fields.size()];
    try {
      for (int field : partitions.textsByField().keySet()) {
        if (columnsByField[field] < 0) {
          values[field] = partitions.convertValue(field, fields.get(field), converter);
        }
      }
    } catch (GenlockException e) {
      throw e.withContext(file.toString());
    }
    return values;
  }

  List<Field> getFields() {
    return fields;
  }

  /** Returns the index of the field that {@code columnName} matches, or -1. */
  int findField(String columnName) {
    Integer index = indexesByName.get(columnName);
    return index != null ? index : indexesByNormalName.getOrDefault(normalizeName(columnName), -1);
  }

  /** Returns each field's index in {@code columnNames}, or -1 for a field that may be absent. */
  int[] matchColumns(DataFile file, List<String> columnNames) {
    int[] columns = new int[fields.size()];
    Arrays.fill(columns, -1);
    for (int column = 0; column < columnNames.size(); column++) {
      int field = findField(columnNames.get(column));
      if (field >= 0 && columns[field] >= 0) {
        throw invalidArgument(
            "%s: columns %s and %s both match field %s"
                .formatted(
                    file,
                    formatValue(columnNames.get(columns[field])),
                    formatValue(columnNames.get(column)),
                    fields.get(field).name()));
      } else if (field >= 0) {
        columns[field] = column;
      }
    }
    checkRequiredFields(file, columnNames);
    return columns;
  }

  List<String> listMissingFields(Collection<String> columnNames) {
    Set<Field> missing = new LinkedHashSet<>(fields);
    columnNames.stream()
        .mapToInt(this::findField)
        .filter(field -> field >= 0)
        .forEach(field -> missing.remove(fields.get(field)));
    partitions.textsByField().keySet().forEach(field -> missing.remove(fields.get(field)));
    return missing.stream().filter(Field::isRequired).map(Field::name).toList();
  }

  void checkRequiredFields(DataFile file, Collection<String> columnNames) {
    List<String> missingNames = listMissingFields(columnNames);
    if (!missingNames.isEmpty()) {
      throw invalidArgument(
          "%s has no column %s; its columns are %s"
              .formatted(
                  file,
                  String.join(", ", missingNames),
                  columnNames.stream()
                      .limit(MAX_LISTED_NAME_COUNT)
                      .map(name -> formatValue(name))
                      .toList()));
    }
  }

  Set<String> listUnmatchedColumns(Collection<String> columnNames) {
    Set<String> names = new LinkedHashSet<>(columnNames);
    names.removeIf(name -> findField(name) >= 0);
    return names;
  }

  private static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replaceAll("[\\h-]+", "_");
  }
}
