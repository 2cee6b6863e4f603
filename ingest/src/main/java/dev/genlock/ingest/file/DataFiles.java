package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** The entry point of this package: finds local data files and opens them as typed rows. */
public final class DataFiles {
  /** The limit for one CSV record or JSON object. */
  static final int MAX_RECORD_BYTES = 16 << 20;

  private DataFiles() {}

  /**
   * Returns the files that {@code patterns} name, each once. A pattern is a file, a glob, or a
   * directory, which stands for the files below it. Globs and directories skip names that start
   * with a dot or an underscore, such as {@code _SUCCESS} and {@code _temporary}.
   *
   * @throws GenlockException if a pattern matches no file
   */
  public static List<Path> findFiles(DuckDatabase database, List<String> patterns) {
    Map<Path, Path> filesByRealPath = new LinkedHashMap<>();
    for (String pattern : patterns) {
      try {
        for (Path file : expandPattern(database, pattern)) {
          filesByRealPath.putIfAbsent(file.toRealPath(), file);
        }
      } catch (IOException | SQLException e) {
        throw invalidArgument(pattern + " cannot be listed: " + e);
      }
    }
    return List.copyOf(filesByRealPath.values());
  }

  /**
   * Checks the file's columns and returns its parts in order. The format follows from the
   * extension, or else from the first bytes.
   *
   * @param nullTexts the CSV cells that mean null, besides an empty one
   */
  public static List<FilePart> openFile(
      DuckDatabase database, Path file, List<Field> fields, Set<String> nullTexts) {
    FieldMatcher matcher = new FieldMatcher(fields);
    TextFile text = new TextFile(file);
    String start = text.readStart();
    String name = getLowerCaseName(file).replaceFirst("\\.gz$", "");
    if (start.isEmpty()) {
      throw invalidArgument(file + " is empty");
    }
    boolean csv = isCsvName(name);
    if (isParquet(file)) {
      return new ParquetFile(database, file, matcher).listParts();
    }
    if (name.matches(".*\\.(jsonl?|ndjson)") || (!csv && start.stripLeading().startsWith("{"))) {
      return List.of(new JsonFile(database, text, matcher));
    }
    return List.of(new CsvFile(database, text, matcher, nullTexts));
  }

  /** Returns whether {@link #openFile} reads {@code file} as Parquet. */
  public static boolean isParquet(Path file) {
    String name = getLowerCaseName(file).replaceFirst("\\.gz$", "");
    return name.endsWith(".parquet")
        || (!isCsvName(name) && new TextFile(file).readStart().startsWith("PAR1"));
  }

  private static boolean isCsvName(String name) {
    return name.matches(".*\\.(csv|tsv)");
  }

  /**
   * Reads {@code parts} in parallel, and returns the names of the columns that match no field. Of
   * several errors, it throws the first in file order.
   *
   * @param stopped set after an error, so that {@code readPart} can throw instead of finishing
   */
  public static Set<String> readParts(
      List<FilePart> parts, AtomicBoolean stopped, Function<FilePart, Set<String>> readPart) {
    Set<String> unmatchedColumns = new LinkedHashSet<>();
    try (ExecutorService workers = Executors.newFixedThreadPool(DuckDatabase.getThreadCount())) {
      List<Future<Set<String>>> results =
          parts.stream().map(part -> workers.submit(() -> readPart.apply(part))).toList();
      try {
        for (Future<Set<String>> result : results) {
          unmatchedColumns.addAll(result.get());
        }
      } finally {
        stopped.set(true);
        results.forEach(result -> result.cancel(false));
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof GenlockException known
          ? known
          : new GenlockException(ErrorCode.INTERNAL, "reading failed: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new GenlockException(ErrorCode.UNAVAILABLE, "reading was interrupted", e);
    }
    return unmatchedColumns;
  }

  static String getLowerCaseName(Path file) {
    return String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
  }

  /** Returns whether a row caused {@code error}, so that its position belongs in the message. */
  static boolean isInputError(GenlockException error) {
    return error.getCode() == ErrorCode.INVALID_ARGUMENT
        || error.getCode() == ErrorCode.LIMIT_EXCEEDED;
  }

  private static List<Path> expandPattern(DuckDatabase database, String pattern)
      throws SQLException {
    Path path = Path.of(pattern);
    if (Files.isRegularFile(path)) {
      return List.of(path);
    }
    boolean directory = Files.isDirectory(path);
    if (!directory && Files.exists(path)) {
      throw invalidArgument(pattern + " is not a regular file; a pipe cannot be read twice");
    }
    Path absolutePath = path.toAbsolutePath();
    String glob =
        directory
            ? DuckDatabase.quotePath(path) + " || '/**'"
            : DuckDatabase.quoteText(absolutePath.toString());
    List<Path> files = new ArrayList<>();
    database.runQuery(
        "SELECT file FROM glob(" + glob + ") ORDER BY file",
        row -> files.add(Path.of(row.getString(1))));
    files.removeIf(file -> isHidden(file, absolutePath) || !Files.isRegularFile(file));
    if (files.isEmpty()) {
      throw invalidArgument(pattern + ": no such file");
    }
    return files;
  }

  /** Returns whether a name that {@code pattern} did not spell out is hidden. */
  private static boolean isHidden(Path file, Path pattern) {
    for (int index = 0; index < file.getNameCount(); index++) {
      boolean explicit = index < pattern.getNameCount() && isHiddenName(pattern.getName(index));
      if (!explicit && isHiddenName(file.getName(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isHiddenName(Path name) {
    return name.toString().startsWith(".") || name.toString().startsWith("_");
  }
}
