package dev.genlock.training.join;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * Creates a DuckDB table, and appends rows in order. Another thread passes them to DuckDB, which
 * takes longer than computing them.
 */
final class TableWriter implements AutoCloseable {
  /** The rows of two batches are on the heap at once. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final int BYTES_PER_BOXED_VALUE = 24;

  /** Up to this many values in a row, one block per column is far below DuckDB's memory limit. */
  private static final int MAX_UNPACKED_VALUE_COUNT = 64;

  /**
   * The columns of a table.
   *
   * @param isPacked whether the values of each type share one list column. That is several times
   *     slower, but DuckDB keeps blocks for every column, and spills a wide table again with each
   *     append.
   */
  record Schema(String table, List<ValueType> types, boolean isPacked) {
    /** {@code totalValueCount} is the width of this table and of those that are read beside it. */
    static Schema create(String table, List<ValueType> types, int totalValueCount) {
      return new Schema(table, types, totalValueCount > MAX_UNPACKED_VALUE_COUNT);
    }

    /** Returns the SQL expression of each value of a row. */
    List<String> listExpressions() {
      String[] expressions = new String[types.size()];
      for (List<Integer> indexes : listValueIndexesByColumn()) {
        for (int position = 0; position < indexes.size(); position++) {
          expressions[indexes.get(position)] =
              table + ".c" + indexes.getFirst() + (isPacked ? "[" + (position + 1) + "]" : "");
        }
      }
      return List.of(expressions);
    }

    private List<List<Integer>> listValueIndexesByColumn() {
      return List.copyOf(
          IntStream.range(0, types.size())
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      index -> isPacked ? types.get(index).ordinal() : index,
                      TreeMap::new,
                      Collectors.toList()))
              .values());
    }
  }

  private final DuckDBConnection connection;
  private final DuckDBAppender appender;
  private final boolean isPacked;
  private final List<List<Integer>> valueIndexesByColumn;
  private final BackgroundThread appenderThread = new BackgroundThread();
  private List<@Nullable Object[]> batch = new ArrayList<>();
  private long batchBytes;
  private long submittedBytes;

  TableWriter(DuckDatabase database, Schema schema) throws SQLException {
    isPacked = schema.isPacked();
    valueIndexesByColumn = schema.listValueIndexesByColumn();
    StringJoiner columns = new StringJoiner(", ");
    for (List<Integer> indexes : valueIndexesByColumn) {
      String type = getSqlType(schema.types().get(indexes.getFirst()));
      columns.add("c" + indexes.getFirst() + " " + type + (isPacked ? "[]" : ""));
    }
    connection = database.openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE %s (%s)".formatted(schema.table(), columns));
      // Otherwise each flush of the appender commits.
      statement.execute("BEGIN");
    }
    appender = connection.createAppender(DuckDBConnection.DEFAULT_SCHEMA, schema.table());
    // BackgroundThread orders the calls of the two threads, so the returned lock is not needed.
    var _ = appender.unsafeBreakThreadConfinement();
  }

  private static String getSqlType(ValueType type) {
    return switch (type) {
      case BOOL -> "BOOLEAN";
      case INT32 -> "INTEGER";
      case INT64 -> "BIGINT";
      case FLOAT32 -> "FLOAT";
      case FLOAT64 -> "DOUBLE";
      case STRING -> "VARCHAR";
      case BYTES -> "BLOB";
      case TIMESTAMP -> "TIMESTAMPTZ";
      default -> getSqlType(type.getElementType()) + "[]";
    };
  }

  /**
   * Appends values in the form that {@link RowLayout#getValue} returns. The caller may reuse the
   * array, but not its elements.
   */
  void appendRow(@Nullable Object[] values) {
    batch.add(values.clone());
    for (Object value : values) {
      batchBytes += estimateHeapBytes(value);
    }
    if (batchBytes >= MAX_BATCH_BYTES) {
      submitBatch();
    }
  }

  /** Returns an estimate of the heap that all rows so far would take. */
  long getByteCount() {
    return submittedBytes + batchBytes;
  }

  private static long estimateHeapBytes(@Nullable Object value) {
    return BYTES_PER_BOXED_VALUE
        + switch (value) {
          case null -> 0;
          case Number _ -> 0;
          case String text -> text.length();
          case byte[] bytes -> bytes.length;
          case List<?> elements ->
              elements.stream().mapToLong(TableWriter::estimateHeapBytes).sum();
          default -> 0;
        };
  }

  private void submitBatch() {
    List<@Nullable Object[]> rows = batch;
    batch = new ArrayList<>();
    submittedBytes += batchBytes;
    batchBytes = 0;
    appenderThread.startTask(() -> rows.forEach(this::writeRow));
  }

  private void writeRow(@Nullable Object[] values) {
    try {
      appender.beginRow();
      if (isPacked) {
        for (List<Integer> indexes : valueIndexesByColumn) {
          appender.append(indexes.stream().map(index -> convertValue(values[index])).toList());
        }
      } else {
        for (Object value : values) {
          appendValue(value);
        }
      }
      appender.endRow();
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
  }

  private void appendValue(@Nullable Object value) throws SQLException {
    switch (value) {
      case null -> appender.appendNull();
      case Integer number -> appender.append(number.intValue());
      case Long number -> appender.append(number.longValue());
      case Double number -> appender.append(number.doubleValue());
      case Float number -> appender.append(number.floatValue());
      case Boolean flag -> appender.append(flag.booleanValue());
      case String text -> appender.append(text);
      case Instant time -> appender.appendEpochMicros(Timestamps.toMicros(time));
      case byte[] bytes -> appender.append(bytes);
      default ->
          appender.append(((List<?>) value).stream().map(TableWriter::convertValue).toList());
    }
  }

  private static @Nullable Object convertValue(@Nullable Object value) {
    return switch (value) {
      case Instant time -> Timestamps.toInstant(Timestamps.toMicros(time)).atOffset(ZoneOffset.UTC);
      case List<?> elements -> elements.stream().map(TableWriter::convertValue).toList();
      case null, default -> value;
    };
  }

  @Override
  public void close() throws SQLException {
    try (connection;
        Statement statement = connection.createStatement();
        appender;
        appenderThread) {
      submitBatch();
      appenderThread.awaitTask();
      // Unlike close, flush reports its errors.
      appender.flush();
      statement.execute("COMMIT");
    }
  }
}
