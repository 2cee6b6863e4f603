package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.ingest.file.TableReader.TableFormat;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the directories of table formats, and refuses their files. Such a directory also holds
 * deleted, superseded and uncommitted rows, which only the table's log identifies.
 */
final class TableFormats {
  private static final Map<String, String> FORMATS_BY_MARKER =
      Map.of(
          ".hoodie", "an Apache Hudi table",
          "_spark_metadata", "a Spark Structured Streaming sink");

  private static final Pattern HIVE_TRANSACTION_NAME =
      Pattern.compile("(base|(delete_)?delta_\\d{7})_\\d{7}(_\\d{4})?(_v\\d+)?");

  private static final Pattern ICEBERG_METADATA_NAME =
      Pattern.compile("v?\\d.*\\.metadata\\.json(\\.gz)?");

  private static final Pattern SNAPSHOT_SUFFIX = Pattern.compile("(?s)(.+)@v(-?\\d+)");

  private final Set<DataLocation> checkedDirectories = new HashSet<>();
  private final Markers markers;

  TableFormats(Markers markers) {
    this.markers = markers;
  }

  /**
   * Opens the table that {@code pattern} names, by its directory or an Iceberg metadata file, and
   * optionally with a snapshot as {@code @vID}. Returns null if it names no table.
   */
  @Nullable Table findTable(String pattern) throws IOException {
    Matcher suffix = SNAPSHOT_SUFFIX.matcher(pattern);
    boolean hasId = suffix.matches() && DataLocation.parse(pattern).findEntry() == null;
    DataLocation location = DataLocation.parse(hasId ? suffix.group(1) : pattern);
    FileEntry entry = location.findEntry();
    TableFormat format = null;
    if (entry != null && entry.isDirectory()) {
      format = findReadableFormat(location);
    } else if (entry != null && ICEBERG_METADATA_NAME.matcher(entry.getName()).matches()) {
      format = TableFormat.ICEBERG;
    }
    try {
      return format == null
          ? null
          : new Table(format, location, hasId ? Long.valueOf(suffix.group(2)) : null);
    } catch (NumberFormatException e) {
      throw invalidArgument(pattern + " has a snapshot id of more than 64 bits");
    }
  }

  /** Checks every directory above {@code file}, since a glob or a shell can name it directly. */
  void checkFile(DataLocation file) throws IOException {
    if (DataFiles.getLowerCaseName(file).matches("ducklake-.*\\.parquet")) {
      throw createError(file, "a DuckLake table");
    }
    for (DataLocation directory = file.resolveLinks().getParent();
        directory != null && checkedDirectories.add(directory);
        directory = directory.getParent()) {
      TableFormat readableFormat = findReadableFormat(directory);
      if (readableFormat != null) {
        throw invalidArgument(
            "%s belongs to %s at %s, whose files also hold deleted and superseded rows; name the table itself"
                .formatted(file, readableFormat.description, directory));
      }
      String format = findFormat(directory);
      if (format != null) {
        throw createError(file, format + " at " + directory);
      }
    }
  }

  private @Nullable String findFormat(DataLocation directory) throws IOException {
    for (Map.Entry<String, String> format : FORMATS_BY_MARKER.entrySet()) {
      if (markers.findChild(directory, format.getKey()) != null) {
        return "%s (%s)".formatted(format.getValue(), format.getKey());
      }
    }
    if (HIVE_TRANSACTION_NAME.matcher(DataFiles.getLowerCaseName(directory)).matches()) {
      return "a transactional Apache Hive table";
    }
    if (hasChild(directory, "snapshot", "LATEST"::equals)) {
      return "an Apache Paimon table (snapshot/LATEST)";
    }
    return null;
  }

  private @Nullable TableFormat findReadableFormat(DataLocation directory) throws IOException {
    if (markers.findChild(directory, "_delta_log") != null) {
      return TableFormat.DELTA_LAKE;
    }
    return hasChild(directory, "metadata", ICEBERG_METADATA_NAME.asMatchPredicate())
        ? TableFormat.ICEBERG
        : null;
  }

  private boolean hasChild(
      DataLocation directory, String subdirectoryName, Predicate<String> isMatch)
      throws IOException {
    return markers.findChild(directory, subdirectoryName) != null
        && markers.listChildren(directory.resolve(subdirectoryName)).stream()
            .map(FileEntry::getName)
            .anyMatch(isMatch);
  }

  private static RuntimeException createError(DataLocation file, String table) {
    return invalidArgument(
        ("%s belongs to %s, whose files also hold deleted and superseded rows; export the table's"
                + " current rows to another directory")
            .formatted(file, table));
  }
}
