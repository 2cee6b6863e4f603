package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A Parquet file, divided at row groups into parts that are read in parallel. */
final class ParquetFile {
  private static final long MIN_PART_ROW_COUNT = 500_000;
  private static final String ROW_NUMBER_COLUMN = "file_row_number";

  private final DuckDatabase database;
  private final Path path;
  private final FieldMatcher matcher;
  private final String table;
  private final List<String> columnNames = new ArrayList<>();
  private final StringJoiner selectList = new StringJoiner(", ");
  private final boolean[] temporalFields;

  ParquetFile(DuckDatabase database, Path path, FieldMatcher matcher) {
    this.database = database;
    this.path = path;
    this.matcher = matcher;
    table = "read_parquet(" + DuckDatabase.quotePath(path) + ", hive_partitioning = false)";
    List<String> columnTypes = new ArrayList<>();
    runQuery(
        "DESCRIBE FROM " + table,
        FilePart.UNKNOWN_ROW_COUNT,
        row -> {
          columnNames.add(row.getString(1));
          columnTypes.add(row.getString(2));
        });
    int[] columns = matcher.matchColumns(path, columnNames);
    temporalFields = new boolean[columns.length];
    for (int field = 0; field < columns.length; field++) {
      int column = columns[field];
      String type = column < 0 ? "" : columnTypes.get(column);
      temporalFields[field] = type.startsWith("TIMESTAMP") || type.startsWith("DATE");
      selectList.add(
          column < 0 ? "NULL" : selectColumn(columnNames.get(column), type, temporalFields[field]));
    }
  }

  List<FilePart> listParts() {
    List<Long> groupSizes = new ArrayList<>();
    runQuery(
        "SELECT any_value(row_group_num_rows) FROM parquet_metadata(%s) GROUP BY row_group_id ORDER BY row_group_id"
            .formatted(DuckDatabase.quotePath(path)),
        FilePart.UNKNOWN_ROW_COUNT,
        row -> groupSizes.add(row.getLong(1)));
    // A real column of this name hides DuckDB's virtual one.
    boolean divisible = columnNames.stream().noneMatch(ROW_NUMBER_COLUMN::equalsIgnoreCase);
    List<FilePart> parts = new ArrayList<>();
    long firstRow = 0;
    long endRow = 0;
    for (long groupSize : groupSizes) {
      if (divisible && endRow - firstRow >= MIN_PART_ROW_COUNT) {
        parts.add(new RowRange(firstRow, endRow, true));
        firstRow = endRow;
      }
      endRow += groupSize;
    }
    parts.add(new RowRange(firstRow, endRow, firstRow > 0));
    return parts;
  }

  /** Selects times as microseconds, because the JDBC types depend on the JVM's time zone. */
  private static String selectColumn(String name, String type, boolean temporal) {
    String column = DuckDatabase.quoteIdentifier(name);
    String micros =
        "CASE WHEN NOT isfinite(%1$s) THEN " + Long.MAX_VALUE + " ELSE epoch_us(%1$s) END";
    if (temporal) {
      return type.endsWith("]")
          ? "list_transform(" + column + ", lambda x: " + micros.formatted("x") + ")"
          : micros.formatted(column);
    }
    return type.equals("UUID") || type.equals("JSON") ? column + "::VARCHAR" : column;
  }

  private static @Nullable Object unwrapValue(@Nullable Object value, boolean temporal)
      throws SQLException {
    if (temporal && value instanceof Long micros) {
      return Timestamps.toInstant(micros);
    } else if (value instanceof Number || value instanceof String) {
      return value;
    } else if (value instanceof Blob blob) {
      return blob.getBytes(1, (int) blob.length());
    } else if (value instanceof Array array) {
      List<@Nullable Object> elements = new ArrayList<>();
      for (Object element : (Object[]) array.getArray()) {
        elements.add(unwrapValue(element, temporal));
      }
      return elements;
    }
    return value;
  }

  private void runQuery(String sql, long expectedRowCount, DuckDatabase.ResultVisitor visitor) {
    try {
      database.runQuery(sql, expectedRowCount, visitor);
    } catch (SQLException e) {
      throw DuckDatabase.createFileError(path, e);
    }
  }

  private final class RowRange implements FilePart {
    private final long firstRow;
    private final long endRow;
    private final boolean filtered;

    RowRange(long firstRow, long endRow, boolean filtered) {
      this.firstRow = firstRow;
      this.endRow = endRow;
      this.filtered = filtered;
    }

    @Override
    public long getDeclaredRowCount() {
      return endRow - firstRow;
    }

    @Override
    public Set<String> readRows(RowConsumer consumer) {
      String filter =
          " WHERE %1$s >= %2$d AND %1$s < %3$d".formatted(ROW_NUMBER_COLUMN, firstRow, endRow);
      @Nullable Object[] values = new Object[temporalFields.length];
      long[] rowNumber = {firstRow};
      runQuery(
          "SELECT " + selectList + " FROM " + table + (filtered ? filter : ""),
          getDeclaredRowCount(),
          row -> {
            rowNumber[0]++;
            try {
              readValues(row, values);
              consumer.acceptRow(values);
            } catch (GenlockException e) {
              throw DataFiles.isInputError(e) ? e.withContext(path + ", row " + rowNumber[0]) : e;
            }
          });
      if (rowNumber[0] != endRow) {
        throw invalidArgument(
            "%s is damaged: its rows end at %d, but its metadata says %d"
                .formatted(path, rowNumber[0], endRow));
      }
      return matcher.listUnmatchedColumns(columnNames);
    }

    private void readValues(ResultSet row, @Nullable Object[] values) throws SQLException {
      List<Field> fields = matcher.getFields();
      for (int field = 0; field < values.length; field++) {
        Object value = unwrapValue(row.getObject(field + 1), temporalFields[field]);
        values[field] = FieldValues.convertValue(fields.get(field), value);
      }
    }
  }
}
