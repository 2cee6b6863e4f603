package dev.genlock.training.join;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.StringJoiner;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Creates a DuckDB table with the columns {@code c0, c1, ...}, and appends rows in order. */
final class TableWriter implements AutoCloseable {
  private final DuckDBConnection connection;
  private final DuckDBAppender appender;

  TableWriter(DuckDatabase database, String table, List<ValueType> types) throws SQLException {
    StringJoiner columns = new StringJoiner(", ");
    for (int index = 0; index < types.size(); index++) {
      columns.add("c" + index + " " + getSqlType(types.get(index)));
    }
    connection = database.openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE %s (%s)".formatted(table, columns));
    }
    appender = connection.createAppender(DuckDBConnection.DEFAULT_SCHEMA, table);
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
      for (Object value : values) {
        appendValue(value);
      }
      appender.endRow();
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
  }

  private void appendValue(@Nullable Object value) throws SQLException {
    switch (value) {
      case null -> appender.appendNull();
      case Boolean flag -> appender.append(flag);
      case Integer number -> appender.append(number);
      case Long number -> appender.append(number);
      case Float number -> appender.append(number);
      case Double number -> appender.append(number);
      case String text -> appender.append(text);
      case byte[] bytes -> appender.append(bytes);
      case Instant time -> appender.appendEpochMicros(Timestamps.toMicros(time));
      case List<?> elements ->
          appender.append(
              elements.stream()
                  .map(
                      element ->
                          element instanceof Instant time ? time.atOffset(ZoneOffset.UTC) : element)
                  .toList());
      default -> throw new IllegalArgumentException("unexpected value of " + value.getClass());
    }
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
