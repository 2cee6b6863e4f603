package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.location.LocalLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The entry point of this package: the data files and tables that some patterns name. */
public final class DataFiles {
  private static final int MAX_LISTED_PATH_COUNT = 10;

  /** The names that jobs and exports give to the output of one task. */
  private static final Pattern TASK_OUTPUT_NAME =
      Pattern.compile(
          String.join(
              "|",
              "part[-_.].*|.*\\.part(\\..*)?", // Spark, Hadoop, Flink and Dask
              "\\d{6}_\\d+(_copy_\\d+)?(\\..*)?", // Hive
              "(.*\\D)?0{6}\\d{6}(\\D.*)?", // BigQuery
              ".*-\\d{5}-of-\\d{5}.*", // Beam
              "data_\\d+_\\d+_\\d+(\\..*)?", // Snowflake
              ".*\\d{4}_part_\\d+(\\..*)?", // Redshift
              "run-.*-part-.*", // Glue
              "\\d{8}_\\d{6}_\\d{5}_[a-z0-9]{5}[-_].*")); // Trino and Athena

  private final List<DataLocation> paths;
  private final Map<DataLocation, Table> tablesByPath;
  private final List<String> warnings;

  private DataFiles(
      List<DataLocation> paths, Map<DataLocation, Table> tablesByPath, List<String> warnings) {
    this.paths = paths;
    this.tablesByPath = tablesByPath;
    this.warnings = warnings;
  }

  /**
   * Returns each file or table snapshot once, in the order of the patterns, and within a pattern by
   * path. A file that is a pattern itself has that position.
   */
  public List<DataLocation> paths() {
    return paths;
  }

  public List<String> warnings() {
    return warnings;
  }

  /** Returns null unless the files are one table that has {@code column}. */
  public @Nullable TableColumnType findTableColumnType(String column) {
    Table table = paths.size() == 1 ? tablesByPath.get(paths.getFirst()) : null;
    return table == null ? null : table.findColumnType(column);
  }

  /** Returns the local copies of the files if all are Parquet, and otherwise null. */
  public @Nullable List<DataFile> fetchParquetFiles(DuckDatabase database) {
    if (!tablesByPath.isEmpty()) {
      return null;
    }
    List<DataFile> files = database.fetchFiles(paths);
    return files.stream().allMatch(DataFiles::isParquet) ? files : null;
  }

  /**
   * Finds the files. A pattern is a table, a file, a glob, or a directory, which stands for the
   * files below it. Globs and directories skip names that start with a dot or an underscore, with a
   * warning. A file that its job has not committed is skipped likewise, however it is named.
   *
   * @throws GenlockException if a pattern matches no file, or anything that cannot be read as rows
   */
  public static DataFiles findFiles(List<String> patterns) {
    return findFiles(patterns, false);
  }

  /**
   * Like {@link #findFiles(List)}.
   *
   * @param isSnapshot whether a missing file deletes keys. Local files that are patterns themselves
   *     may then not lie beside an unfinished partition.
   */
  public static DataFiles findFiles(List<String> patterns, boolean isSnapshot) {
    Map<DataLocation, DataLocation> filesByRealPath = new LinkedHashMap<>();
    Set<DataLocation> skippedPaths = new LinkedHashSet<>();
    Set<DataLocation> uncommittedFiles = new LinkedHashSet<>();
    Map<DataLocation, Table> tablesByPath = new HashMap<>();
    Markers markers = new Markers();
    TableFormats tableFormats = new TableFormats(markers);
    JobOutputs jobOutputs = new JobOutputs(markers);
    for (String pattern : patterns) {
      DataLocation location = DataLocation.parse(pattern);
      try {
        Table table = tableFormats.findTable(pattern);
        if (table != null) {
          tablesByPath.put(table.getLocation(), table);
          filesByRealPath.putIfAbsent(table.getLocation().toAbsolute(), table.getLocation());
          continue;
        }
        for (DataLocation file : FileFinder.findFiles(location, skippedPaths, jobOutputs)) {
          tableFormats.checkFile(file);
          if (!jobOutputs.isCommitted(file)) {
            uncommittedFiles.add(file);
            continue;
          }
          if (file.equals(location)) {
            filesByRealPath.remove(file.resolveLinks());
            if (isSnapshot && file instanceof LocalLocation && isTaskOutput(file)) {
              jobOutputs.checkSiblingPartitions(file);
            }
          }
          filesByRealPath.putIfAbsent(file.resolveLinks(), file);
        }
      } catch (IOException | UncheckedIOException e) {
        throw invalidArgument(pattern + " cannot be listed: " + e);
      }
    }
    skippedPaths.removeAll(filesByRealPath.values());
    List<String> warnings = new ArrayList<>();
    addWarning(warnings, "files or directories whose names start with . or _", skippedPaths);
    addWarning(warnings, "files that a job has not committed, or has removed", uncommittedFiles);
    if (filesByRealPath.isEmpty() && !uncommittedFiles.isEmpty()) {
      throw invalidArgument("no file is left to read: " + warnings.getLast());
    }
    return new DataFiles(
        List.copyOf(filesByRealPath.values()), tablesByPath, List.copyOf(warnings));
  }

  private static void addWarning(
      List<String> warnings, String description, Set<DataLocation> paths) {
    if (!paths.isEmpty()) {
      warnings.add(
          "skipped %d %s: %s"
              .formatted(
                  paths.size(), description, paths.stream().limit(MAX_LISTED_PATH_COUNT).toList()));
    }
  }

  /** Checks the files' columns. A format follows from the extension, or else the first bytes. */
  public FileRows openRows(DuckDatabase database, List<Field> fields, FileOptions options) {
    FieldMatcher sharedMatcher = new FieldMatcher(fields);
    FieldConverter converter = new FieldConverter(options);
    List<FilePart> parts = new ArrayList<>();
    Iterator<DataFile> files = database.fetchFiles(listPlainFiles()).iterator();
    for (DataLocation path : paths) {
      Table table = tablesByPath.get(path);
      if (table != null) {
        parts.addAll(table.listParts(sharedMatcher, converter));
        continue;
      }
      DataFile file = files.next();
      FieldMatcher matcher = sharedMatcher.forFile(file);
      TextFile text = new TextFile(file);
      String name = getUncompressedName(file);
      if (isParquet(file)) {
        parts.addAll(new ParquetFile(database, file, matcher, converter).listParts());
      } else if (text.isBlank()) {
        // A task without rows writes an empty file. Elsewhere, one is usually a failed export.
        if (!isTaskOutput(file.location())) {
          throw invalidArgument(file + " is empty");
        }
      } else if (name.matches(".*\\.(jsonl?|ndjson)")
          || (!isCsvName(name) && text.readStart().stripLeading().startsWith("{"))) {
        parts.add(new JsonFile(text, matcher, converter));
      } else {
        parts.add(new CsvFile(text, matcher, converter));
      }
    }
    if (parts.isEmpty()) {
      throw invalidArgument(paths.getFirst() + " is empty, as is every other file");
    }
    return new FileRows(parts, sharedMatcher);
  }

  /** Lists a Parquet file's columns, and refuses any of {@code copiedNames} that DuckDB changes. */
  public static List<String> listCopyableColumns(DataFile file, List<String> copiedNames) {
    ParquetFooter footer = new ParquetFooter(file);
    List<ParquetFooter.Column> copied =
        footer.getColumns().stream().filter(column -> copiedNames.contains(column.name())).toList();
    copied.forEach(footer::checkCopyable);
    footer.verifyChecksums(copied);
    return footer.getColumns().stream().map(ParquetFooter.Column::name).toList();
  }

  /** Returns a value that differs once any of the files has been rewritten or replaced. */
  public List<String> readVersions() {
    List<String> versions = new ArrayList<>();
    for (DataLocation file : listPlainFiles()) {
      try {
        FileEntry entry = file.findEntry();
        versions.add(entry == null ? "deleted" : entry.version());
      } catch (IOException e) {
        throw invalidArgument(file + " cannot be read: " + e);
      }
    }
    return versions;
  }

  private List<DataLocation> listPlainFiles() {
    return paths.stream().filter(path -> !tablesByPath.containsKey(path)).toList();
  }

  private static boolean isParquet(DataFile file) {
    String name = getUncompressedName(file);
    return name.endsWith(".parquet")
        || (!isCsvName(name) && new TextFile(file).readStart().startsWith("PAR1"));
  }

  static boolean isTaskOutput(DataLocation file) {
    return TASK_OUTPUT_NAME.matcher(getLowerCaseName(file)).matches();
  }

  static String getLowerCaseName(DataLocation file) {
    return file.getName().toLowerCase(Locale.ROOT);
  }

  private static String getUncompressedName(DataFile file) {
    return getLowerCaseName(file.location()).replaceFirst("\\.gz$", "");
  }

  private static boolean isCsvName(String name) {
    return name.matches(".*\\.(csv|tsv)");
  }
}
