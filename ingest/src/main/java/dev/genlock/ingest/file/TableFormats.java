package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the files of a table format. Such a directory also holds deleted, superseded and
 * uncommitted rows, which only the table's log identifies. An unfinished job's output lacks rows.
 */
final class TableFormats {
  private static final Map<String, String> FORMATS_BY_MARKER =
      Map.of(
          "_delta_log", "a Delta Lake table",
          ".hoodie", "an Apache Hudi table",
          "snapshot/LATEST", "an Apache Paimon table",
          "_spark_metadata", "a Spark Structured Streaming sink");

  private final Set<Path> checkedDirectories = new HashSet<>();
  private final Set<Path> finishedDirectories = new HashSet<>();

  /** Checks every directory above {@code file}, since a glob or a shell can name it directly. */
  void checkFile(Path file) throws IOException {
    if (DataFiles.getLowerCaseName(file).matches("ducklake-.*\\.parquet")) {
      throw createError(file, "a DuckLake table");
    }
    Path directory = file.toRealPath().getParent();
    if (DataFiles.isTaskOutput(file)) {
      checkAncestorJobsFinished(directory);
    }
    for (;
        directory != null && checkedDirectories.add(directory);
        directory = directory.getParent()) {
      String format = findFormat(directory);
      if (format != null) {
        throw createError(file, format + " at " + directory);
      }
    }
  }

  private void checkAncestorJobsFinished(@Nullable Path directory) throws IOException {
    if (directory != null && finishedDirectories.add(directory)) {
      checkJobFinished(directory);
      checkAncestorJobsFinished(directory.getParent());
    }
  }

  /**
   * Hadoop's committer moves each task's files out of {@code _temporary}, then marks success. A job
   * that appends, or overwrites partitions, leaves the previous job's mark until then.
   */
  static void checkJobFinished(Path directory) throws IOException {
    if (!Files.isReadable(directory)) {
      return;
    }
    Path success = directory.resolve("_SUCCESS");
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(directory, "{_temporary,.spark-staging-*}")) {
      for (Path staging : children) {
        if (!Files.exists(success) || hasPathSince(staging, Files.getLastModifiedTime(success))) {
          throw invalidArgument(
              ("%1$s has %2$s but no later _SUCCESS, so the job that writes it has not finished; wait"
                      + " for it or run it again, or delete %2$s if the files are complete")
                  .formatted(directory, staging.getFileName()));
        }
      }
    }
  }

  /**
   * A job that has only just begun has an empty directory and no file yet. So may a finished one,
   * whose last move can have the time of its mark.
   */
  private static boolean hasPathSince(Path directory, FileTime time) throws IOException {
    try (Stream<Path> newerPaths =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (path, attributes) -> {
              int order = attributes.lastModifiedTime().compareTo(time);
              return attributes.isDirectory()
                  ? order > 0 && Arrays.equals(path.toFile().list(), new String[0])
                  : order >= 0;
            })) {
      return newerPaths.findAny().isPresent();
    }
  }

  private static @Nullable String findFormat(Path directory) throws IOException {
    for (Map.Entry<String, String> format : FORMATS_BY_MARKER.entrySet()) {
      if (Files.exists(directory.resolve(format.getKey()))) {
        return "%s (%s)".formatted(format.getValue(), format.getKey());
      }
    }
    Path metadata = directory.resolve("metadata");
    if (!Files.isDirectory(metadata) || !Files.isReadable(metadata)) {
      return null;
    }
    try (DirectoryStream<Path> versions =
        Files.newDirectoryStream(metadata, "{v,}[0-9]*.metadata.json{,.gz}")) {
      return versions.iterator().hasNext() ? "an Apache Iceberg table" : null;
    }
  }

  private static RuntimeException createError(Path file, String table) {
    return invalidArgument(
        ("%s belongs to %s, whose files also hold deleted and superseded rows; export the table's"
                + " current rows to another directory")
            .formatted(file, table));
  }
}
