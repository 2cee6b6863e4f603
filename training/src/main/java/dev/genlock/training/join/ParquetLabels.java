package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.util.stream.Collectors.joining;

import dev.genlock.ingest.file.DataFile;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Copies the label columns of Parquet files to a table. A column whose type differs between files
 * gets one of those types that holds every value, which DuckDB's own common type need not.
 */
final class ParquetLabels {
  private record FileColumn(DataFile file, String identifier, String type) {}

  private final DuckDatabase database;
  private final Set<FileColumn> nullColumns = new HashSet<>();

  ParquetLabels(DuckDatabase database) {
    this.database = database;
  }

  Selection writeTable(String table, List<DataFile> files, List<String> names) throws SQLException {
    // Casts between zoned and unzoned times use this zone.
    database.executeStatement("SET GLOBAL TimeZone = 'UTC'");
    Map<DataFile, Map<String, FileColumn>> columnsByFile = new LinkedHashMap<>();
    for (DataFile file : files) {
      columnsByFile.put(file, describeFile(file, names));
    }
    List<Selection.Column> selected = new ArrayList<>();
    StringJoiner declarations = new StringJoiner(", ");
    for (String name : names) {
      List<FileColumn> columns =
          columnsByFile.values().stream()
              .map(file -> file.get(name))
              .filter(Objects::nonNull)
              .toList();
      declarations.add("NULL::" + chooseType(name, columns) + " AS c" + selected.size());
      selected.add(new Selection.Column(name, table + ".c" + selected.size()));
    }
    database.executeStatement(
        "CREATE TABLE %s AS SELECT %s LIMIT 0".formatted(table, declarations));
    for (Map.Entry<DataFile, Map<String, FileColumn>> file : columnsByFile.entrySet()) {
      String selectList =
          names.stream()
              .map(file.getValue()::get)
              .map(
                  column ->
                      column == null || nullColumns.contains(column) ? "NULL" : column.identifier())
              .collect(joining(", "));
      database.executeStatement(
          "INSERT INTO %s SELECT %s FROM %s"
              .formatted(table, selectList, formatScan(file.getKey())));
    }
    return new Selection(table, selected);
  }

  /** Matches columns by index, because DuckDB renames some. */
  private Map<String, FileColumn> describeFile(DataFile file, List<String> copiedNames)
      throws SQLException {
    Iterator<String> names = DataFiles.listCopyableColumns(file, copiedNames).iterator();
    Map<String, FileColumn> columns = new HashMap<>();
    database.runQuery(
        "DESCRIBE FROM " + formatScan(file),
        row ->
            columns.put(
                names.next(),
                new FileColumn(
                    file, DuckDatabase.quoteIdentifier(row.getString(1)), row.getString(2))));
    for (String name : copiedNames) {
      FileColumn column = columns.get(name);
      if (column != null && hasInfiniteNanoseconds(name, column)) {
        throw invalidArgument(
            "%s: column %s has the least or greatest time in nanoseconds, which cannot be copied; convert it to microseconds"
                .formatted(file, formatValue(name)));
      }
    }
    return columns;
  }

  /** DuckDB reads those times as infinity. The footer shows them only if it has statistics. */
  private boolean hasInfiniteNanoseconds(String name, FileColumn column) throws SQLException {
    if (!column.type().equals("TIMESTAMP WITH TIME ZONE")) {
      return false;
    }
    boolean[] hasNanoseconds = {false};
    database.runQuery(
        "SELECT count(*) > 0 FROM parquet_schema(%s) WHERE name = %s AND logical_type LIKE '%%NanoSeconds%%'"
            .formatted(
                DuckDatabase.quotePath(column.file().localPath()), DuckDatabase.quoteText(name)),
        row -> hasNanoseconds[0] = row.getBoolean(1));
    return hasNanoseconds[0] && hasRow(column, "isinf(" + column.identifier() + ")");
  }

  private String chooseType(String name, List<FileColumn> columns) throws SQLException {
    if (columns.stream().map(FileColumn::type).distinct().count() == 1) {
      return columns.getFirst().type();
    }
    List<FileColumn> nonNullColumns = new ArrayList<>();
    Map<String, DataFile> filesByType = new LinkedHashMap<>();
    for (FileColumn column : columns) {
      if (hasRow(column, column.identifier() + " IS NOT NULL")) {
        nonNullColumns.add(column);
        filesByType.putIfAbsent(column.type(), column.file());
      } else {
        nullColumns.add(column);
      }
    }
    if (nonNullColumns.isEmpty()) {
      return columns.getFirst().type();
    }
    for (String type : filesByType.keySet()) {
      if (nonNullColumns.stream().allMatch(column -> canConvertExactly(column, type))) {
        return type;
      }
    }
    throw invalidArgument(
        "column %s is %s, and none of these types holds all its values; write it with one type"
            .formatted(
                formatValue(name),
                filesByType.entrySet().stream()
                    .map(entry -> entry.getKey() + " in " + entry.getValue())
                    .collect(joining(" and "))));
  }

  private boolean canConvertExactly(FileColumn column, String type) {
    if (column.type().equals(type)) {
      return true;
    }
    // Casts between text and bytes add or resolve escapes, which a round trip does not show.
    if (column.type().contains("BLOB") || type.contains("BLOB")) {
      return false;
    }
    // Text that is parsed loses its type even if it can be formatted again.
    if (column.type().startsWith("VARCHAR")) {
      return false;
    }
    // A decimal's round trip rounds off the error of a FLOAT, which a cast to DOUBLE shows.
    String condition =
        "%1$s::%2$s::%3$s IS DISTINCT FROM %1$s"
            + (type.contains("FLOAT") ? " OR %1$s::%2$s::%4$s IS DISTINCT FROM %1$s::%4$s" : "");
    try {
      return !hasRow(
          column,
          condition.formatted(
              column.identifier(), type, column.type(), type.replace("FLOAT", "DOUBLE")));
    } catch (SQLException castError) {
      return false;
    }
  }

  private boolean hasRow(FileColumn column, String condition) throws SQLException {
    boolean[] found = {false};
    database.runQuery(
        "SELECT count(*) > 0 FROM %s WHERE %s".formatted(formatScan(column.file()), condition),
        row -> found[0] = row.getBoolean(1));
    return found[0];
  }

  private static String formatScan(DataFile file) {
    return "read_parquet(%s, hive_partitioning = false)"
        .formatted(DuckDatabase.quotePath(file.localPath()));
  }
}
