package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.file.TableReader.TableFile;
import dev.genlock.ingest.file.TableReader.TableFormat;
import dev.genlock.ingest.file.TableReader.TableSnapshot;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A snapshot of a Delta Lake or Iceberg table, with one part for each of its data files. */
final class Table {
  private final DataFile name;
  private final TableSnapshot snapshot;

  /**
   * Opens the snapshot {@code id}, or the current one if that is null.
   *
   * @throws GenlockException if no installed module reads {@code format}
   */
  Table(TableFormat format, DataLocation location, @Nullable Long id) {
    TableReader reader =
        ServiceLoader.load(TableReader.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(candidate -> candidate.getFormat() == format)
            .findAny()
            .orElseThrow(
                () ->
                    invalidArgument(
                        "%s is %s, which needs the directory lakehouse of Genlock's release archive; install it, or export the table's current rows"
                            .formatted(location, format.description)));
    try {
      snapshot = reader.openSnapshot(location, id);
    } catch (IOException | RuntimeException e) {
      throw createError(location.toString(), e);
    }
    DataLocation directory = Objects.requireNonNullElse(location.getParent(), location.getRoot());
    name = new DataFile(directory.resolve(location.getName() + "@v" + snapshot.id()), Path.of(""));
  }

  /** Returns the argument that names exactly this snapshot. */
  DataLocation getLocation() {
    return name.location();
  }

  @Nullable TableColumnType findColumnType(String column) {
    int index = snapshot.columnNames().indexOf(column);
    return index < 0 ? null : snapshot.columnTypes().get(index);
  }

  /** Returns the parts in order of their paths, and one even if the table has no file. */
  List<FilePart> listParts(FieldMatcher matcher, FieldConverter converter) {
    int[] columnsByField = matcher.matchColumns(name, snapshot.columnNames());
    int[] readFields =
        IntStream.range(0, columnsByField.length)
            .filter(field -> columnsByField[field] >= 0)
            .toArray();
    List<TableFile> files;
    try {
      files =
          new ArrayList<>(
              snapshot
                  .lister()
                  .listFiles(
                      Arrays.stream(readFields)
                          .mapToObj(field -> snapshot.columnNames().get(columnsByField[field]))
                          .toList()));
    } catch (IOException | RuntimeException e) {
      throw createError(name.toString(), e);
    }
    files.sort(Comparator.comparing(TableFile::path));
    if (files.isEmpty()) {
      files.add(new TableFile("", _ -> {}));
    }
    return files.stream()
        .<FilePart>map(file -> new Part(file, matcher.getFields(), readFields, converter))
        .toList();
  }

  /** The libraries report damaged and unsupported tables with exceptions of many types. */
  private static GenlockException createError(String context, Exception cause) {
    return cause instanceof GenlockException known
        ? FilePart.locateError(known, context)
        : new GenlockException(
            ErrorCode.INVALID_ARGUMENT,
            "%s cannot be read: %s"
                .formatted(
                    context,
                    Stream.<Throwable>iterate(cause, Objects::nonNull, Throwable::getCause)
                        .map(Throwable::getMessage)
                        .filter(Objects::nonNull)
                        .distinct()
                        .collect(Collectors.joining(": "))),
            cause);
  }

  private final class Part implements FilePart {
    private final TableFile file;
    private final List<Field> fields;
    private final int[] readFields;
    private final FieldConverter converter;

    Part(TableFile file, List<Field> fields, int[] readFields, FieldConverter converter) {
      this.file = file;
      this.fields = fields;
      this.readFields = readFields;
      this.converter = converter;
    }

    @Override
    public DataFile getPath() {
      return name;
    }

    @Override
    public Collection<String> readRows(RowConsumer consumer) {
      @Nullable Object[] values = new Object[fields.size()];
      long[] rowNumber = {0};
      try {
        file.scanner()
            .scanRows(
                row -> {
                  rowNumber[0]++;
                  for (int column = 0; column < readFields.length; column++) {
                    Field field = fields.get(readFields[column]);
                    values[readFields[column]] =
                        converter.convertValue(field, readValue(row, column, field));
                  }
                  consumer.acceptRow(values);
                });
      } catch (IOException | RuntimeException e) {
        throw createError(
            name
                + ", file "
                + file.path()
                + (e instanceof GenlockException && rowNumber[0] > 0
                    ? ", row " + rowNumber[0]
                    : ""),
            e);
      }
      return snapshot.columnNames();
    }

    private static @Nullable Object readValue(
        IntFunction<@Nullable Object> row, int column, Field field) {
      try {
        return row.apply(column);
      } catch (GenlockException e) {
        throw e.withContext("column " + field.name());
      }
    }
  }
}
