package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the files of a table format. Such a directory also holds deleted, superseded and
 * uncommitted rows, which only the table's log identifies.
 */
final class TableFormats {
  private static final Map<String, String> FORMATS_BY_MARKER =
      Map.of(
          "_delta_log", "a Delta Lake table",
          ".hoodie", "an Apache Hudi table",
          "_spark_metadata", "a Spark Structured Streaming sink");

  private static final Pattern HIVE_TRANSACTION_NAME =
      Pattern.compile("(base|(delete_)?delta_\\d{7})_\\d{7}(_\\d{4})?(_v\\d+)?");

  private static final Pattern ICEBERG_METADATA_NAME =
      Pattern.compile("v?\\d.*\\.metadata\\.json(\\.gz)?");

  private final Set<DataLocation> checkedDirectories = new HashSet<>();
  private final Markers markers;

  TableFormats(Markers markers) {
    this.markers = markers;
  }

  /** Checks every directory above {@code file}, since a glob or a shell can name it directly. */
  void checkFile(DataLocation file) throws IOException {
    if (DataFiles.getLowerCaseName(file).matches("ducklake-.*\\.parquet")) {
      throw createError(file, "a DuckLake table");
    }
    for (DataLocation directory = file.resolveLinks().getParent();
        directory != null && checkedDirectories.add(directory);
        directory = directory.getParent()) {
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
    return hasChild(directory, "metadata", ICEBERG_METADATA_NAME.asMatchPredicate())
        ? "an Apache Iceberg table"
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
