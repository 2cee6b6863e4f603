package dev.genlock.training.join;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * Creates a DuckDB table, and appends rows in order. The values of each type share one list column,
 * because DuckDB keeps blocks for every column, and spills a wide table again with each append.
 */
final class TableWriter implements AutoCloseable {
  /** The appender would otherwise buffer about 200,000 rows. */
  private static final int FLUSH_ROW_COUNT = 2048;

  private final DuckDBConnection connection;
  private final DuckDBAppender appender;
  private final Map<ValueType, List<Integer>> indexesByType;
  private long rowCount;

  TableWriter(DuckDatabase database, String table, List<ValueType> types) throws SQLException {
    indexesByType = groupIndexes(types);
    StringJoiner columns = new StringJoiner(", ");
    for (ValueType type : indexesByType.keySet()) {
      columns.add("c" + type.ordinal() + " " + getSqlType(type) + "[]");
    }
    connection = database.openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE %s (%s)".formatted(table, columns));
    }
    appender = connection.createAppender(DuckDBConnection.DEFAULT_SCHEMA, table);
  }

  /** Returns the SQL expression of each value of a row. */
  static List<String> listExpressions(String table, List<ValueType> types) {
    String[] expressions = new String[types.size()];
    groupIndexes(types)
        .forEach(
            (type, indexes) -> {
              for (int position = 0; position < indexes.size(); position++) {
                expressions[indexes.get(position)] =
                    "%s.c%s[%s]".formatted(table, type.ordinal(), position + 1);
              }
            });
    return List.of(expressions);
  }

  private static Map<ValueType, List<Integer>> groupIndexes(List<ValueType> types) {
    return IntStream.range(0, types.size())
        .boxed()
        .collect(Collectors.groupingBy(types::get, TreeMap::new, Collectors.toList()));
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

  /** Appends values in the form that {@link RowLayout#getValue} returns. */
  void appendRow(@Nullable Object[] values) {
    try {
      appender.beginRow();
      for (List<Integer> indexes : indexesByType.values()) {
        appender.append(indexes.stream().map(index -> convertValue(values[index])).toList());
      }
      appender.endRow();
      if (++rowCount % FLUSH_ROW_COUNT == 0) {
        appender.flush();
      }
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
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
        appender) {
      // Unlike close, flush reports its errors.
      appender.flush();
    }
  }
}
