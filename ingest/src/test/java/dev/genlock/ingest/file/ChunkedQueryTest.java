package dev.genlock.ingest.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChunkedQueryTest {
  private static final List<String> EXPRESSIONS =
      List.of(
          "[true, false, NULL][i % 3 + 1]",
          "([-2147483648, 2147483647, NULL]::INTEGER[])[i % 3 + 1]",
          "CASE WHEN i % 67 > 0 THEN 9223372036854775807 - i END",
          "(['-0.0', '0.0', 'nan', '1e-45', NULL]::FLOAT[])[i % 5 + 1]",
          "(['-0.0', '0.0', 'nan', '-inf', NULL]::DOUBLE[])[i % 5 + 1]",
          "['', 'a' || chr(0) || 'b', chr(65279) || '😀', repeat('é' || chr(0), 20), NULL][i % 5 + 1]",
          "'constant'",
          "NULL::INTEGER");

  @Test
  void valuesEqualThoseOfAResultSet() throws SQLException {
    int rowCount = 5000;
    String sql =
        "SELECT %s FROM range(%d) t(i)".formatted(String.join(", ", EXPRESSIONS), rowCount);
    List<@Nullable Object> expected = new ArrayList<>();
    List<@Nullable Object> actual = new ArrayList<>();
    try (DuckDatabase database = new DuckDatabase()) {
      database.runQuery(
          sql,
          row -> {
            for (int column = 0; column < EXPRESSIONS.size(); column++) {
              expected.add(row.getObject(column + 1));
            }
          });
      database.runChunkedQuery(
          sql,
          rowCount,
          new DuckDatabase.ChunkRow(),
          row -> {
            for (int column = 0; column < EXPRESSIONS.size(); column++) {
              actual.add(row.getValue(column));
            }
          });
    }
    assertThat(actual).hasSize(rowCount * EXPRESSIONS.size()).isEqualTo(expected);
  }

  @Test
  void errorWhileStreamingIsReported() {
    String sql =
        "SELECT CASE WHEN i < 900000 THEN i ELSE error('late') END FROM range(1000000) t(i)";
    try (DuckDatabase database = new DuckDatabase()) {
      assertThatThrownBy(
              () -> database.runChunkedQuery(sql, 1_000_000, new DuckDatabase.ChunkRow(), _ -> {}))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("late");
    }
  }
}
