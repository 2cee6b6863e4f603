package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.file.ParquetFooter.Column;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Array;
import java.sql.Blob;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Parquet file, divided at row groups into parts that are read in parallel. */
final class ParquetFile {
  private static final long MIN_PART_ROW_COUNT = 200_000;
  private static final long INFINITE_TIME = Long.MAX_VALUE;
  private static final String ROW_NUMBER_COLUMN = "file_row_number";

  private final DuckDatabase database;
  private final DataFile path;
  private final List<Field> fields;
  private final FieldConverter converter;
  private final List<Long> groupSizes;
  private final String table;
  private final boolean hasOnlyChunkTypes;
  private final List<String> columnNames;
  private final @Nullable Object[] absentValues;
  private final int[] columnsByField;

  /** The fields whose columns DuckDB reads with their own types. */
  private final BitSet exactFields = new BitSet();

  private final StringJoiner selectList = new StringJoiner(", ");
  private final List<UnaryOperator<Object>> scalarDecoders = new ArrayList<>();

  ParquetFile(
      DuckDatabase database, DataFile path, FieldMatcher matcher, FieldConverter converter) {
    this.database = database;
    this.path = path;
    this.converter = converter;
    fields = matcher.getFields();
    ParquetFooter footer = new ParquetFooter(path);
    groupSizes = footer.listRowGroupSizes();
    List<Column> columns = footer.getColumns();
    columnNames = columns.stream().map(Column::name).toList();
    columnsByField = matcher.matchColumns(path, columnNames);
    absentValues = matcher.convertAbsentColumns(path, columnsByField, converter);
    List<Column> selected =
        Arrays.stream(columnsByField).filter(index -> index >= 0).mapToObj(columns::get).toList();
    selected.forEach(footer::checkNotDuration);
    footer.verifyChecksums(selected);
    table =
        "read_parquet(%s, hive_partitioning = false)"
            .formatted(
                DuckDatabase.quotePath(
                    footer.prepareExactFile(database, path.localPath(), selected)));
    List<String> sqlNames = new ArrayList<>();
    List<String> sqlTypes = new ArrayList<>();
    runQuery(
        "DESCRIBE FROM " + table,
        columns.size(),
        row -> {
          sqlNames.add(DuckDatabase.quoteIdentifier(row.getString(1)));
          sqlTypes.add(row.getString(2));
        });
    hasOnlyChunkTypes =
        Arrays.stream(columnsByField)
            .allMatch(index -> index < 0 || isSelectedAsChunkType(sqlTypes.get(index)));
    for (int field = 0; field < fields.size(); field++) {
      int index = columnsByField[field];
      exactFields.set(
          field,
          index >= 0
              && fields.get(field).type() == DuckDatabase.CHUNK_TYPES.get(sqlTypes.get(index)));
      selectList.add(
          index < 0 ? "NULL::INTEGER" : selectColumn(sqlNames.get(index), sqlTypes.get(index)));
      scalarDecoders.add(
          index < 0 ? value -> value : createDecoder(columns.get(index), sqlTypes.get(index)));
    }
  }

  List<FilePart> listParts() {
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

  /** Selects times as integers, because the JDBC types depend on the JVM's time zone. */
  private static String selectColumn(String column, String type) {
    String scalar = "%s";
    if (isTemporal(type)) {
      scalar =
          "CASE WHEN isfinite(%1$s) THEN "
              + (type.startsWith("TIMESTAMP_NS") ? "epoch_ns" : "epoch_us")
              + "(%1$s) WHEN %1$s = '-infinity' THEN "
              + -INFINITE_TIME
              + " WHEN %1$s IS NOT NULL THEN "
              + INFINITE_TIME
              + " END";
    } else if (type.startsWith("UUID") || type.startsWith("JSON")) {
      scalar = "%s::VARCHAR";
    }
    return type.endsWith("]") && !scalar.equals("%s")
        ? "list_transform(%s, lambda x: %s)".formatted(column, scalar.formatted("x"))
        : scalar.formatted(column);
  }

  private static boolean isSelectedAsChunkType(String type) {
    return DuckDatabase.CHUNK_TYPES.containsKey(type) || (isTemporal(type) && !type.endsWith("]"));
  }

  private static boolean isTemporal(String type) {
    return type.startsWith("TIMESTAMP") || type.startsWith("DATE");
  }

  private static UnaryOperator<Object> createDecoder(Column column, String type) {
    if (column.isWideDecimal() && type.startsWith("BLOB")) {
      return value -> new BigDecimal(new BigInteger((byte[]) value), column.leaf().getScale());
    } else if (type.startsWith("TIMESTAMP_NS")) {
      // DuckDB takes the bounds of this type for infinity, but pandas writes them as real times.
      return value -> Instant.EPOCH.plusNanos((Long) value);
    } else if (isTemporal(type)) {
      return value ->
          Math.abs((Long) value) == INFINITE_TIME
              ? Instant.MAX
              : Instant.EPOCH.plus((Long) value, ChronoUnit.MICROS);
    }
    return value -> value;
  }

  private static @Nullable Object unwrapValue(
      @Nullable Object value, UnaryOperator<Object> scalarDecoder) throws SQLException {
    if (value instanceof Number || value instanceof String) {
      return scalarDecoder.apply(value);
    } else if (value instanceof Blob blob) {
      return scalarDecoder.apply(blob.getBytes(1, (int) blob.length()));
    } else if (value instanceof Array array) {
      List<@Nullable Object> elements = new ArrayList<>();
      for (Object element : (Object[]) array.getArray()) {
        elements.add(unwrapValue(element, scalarDecoder));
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

  private void scanRows(
      String sql,
      long expectedRowCount,
      DuckDatabase.ChunkRow chunkRow,
      DuckDatabase.RowVisitor visitor) {
    try {
      if (hasOnlyChunkTypes) {
        database.runChunkedQuery(sql, expectedRowCount, chunkRow, visitor);
      } else {
        database.runQuery(
            sql, expectedRowCount, row -> visitor.visitRow(column -> row.getObject(column + 1)));
      }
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
    public DataFile getPath() {
      return path;
    }

    @Override
    public long getDeclaredRowCount() {
      return endRow - firstRow;
    }

    @Override
    public Collection<String> readRows(RowConsumer consumer) {
      String filter =
          " WHERE %1$s >= %2$s AND %1$s < %3$s".formatted(ROW_NUMBER_COLUMN, firstRow, endRow);
      @Nullable Object[] values = absentValues.clone();
      DuckDatabase.ChunkRow chunkRow = new DuckDatabase.ChunkRow();
      for (int field : exactFields.stream().toArray()) {

        if (hasOnlyChunkTypes && consumer.acceptsCursor(field)) {
          values[field] = new VectorCursor(chunkRow, field, fields.get(field).type());
        }
      }
      int[] convertedFields =
          IntStream.range(0, values.length)
              .filter(
                  field -> columnsByField[field] >= 0 && !(values[field] instanceof VectorCursor))
              .toArray();
      long[] rowNumber = {firstRow};
      scanRows(
          "SELECT " + selectList + " FROM " + table + (filtered ? filter : ""),
          getDeclaredRowCount(),
          chunkRow,
          row -> {
            rowNumber[0]++;
            try {
              readValues(row, convertedFields, values);
              consumer.acceptRow(values);
            } catch (GenlockException e) {
              throw FilePart.locateError(e, path + ", row " + rowNumber[0]);
            }
          });
      if (rowNumber[0] != endRow) {
        throw invalidArgument(
            "%s is damaged: its rows end at %d, but its metadata says %d"
                .formatted(path, rowNumber[0], endRow));
      }
      return columnNames;
    }

    private void readValues(DuckDatabase.Row row, int[] convertedFields, @Nullable Object[] values)
        throws SQLException {
      for (int field : convertedFields) {
        Object value = unwrapValue(row.getValue(field), scalarDecoders.get(field));
        values[field] = converter.convertValue(fields.get(field), value);
      }
    }
  }
}
