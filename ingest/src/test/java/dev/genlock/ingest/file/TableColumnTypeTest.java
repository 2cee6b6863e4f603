package dev.genlock.ingest.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TableColumnTypeTest {
  static List<Arguments> listValues() {
    Instant time = Instant.parse("1969-12-31T23:59:59.000001Z");
    TableColumnType zoned = TableColumnType.of("TIMESTAMPTZ");
    return List.of(
        arguments(zoned, time, "TIMESTAMPTZ '1969-12-31 23:59:59.000001+00'"),
        arguments(zoned.toList(), List.of(time), "[TIMESTAMPTZ '1969-12-31 23:59:59.000001+00']"),
        arguments(TableColumnType.of("TIMESTAMP"), time, "TIMESTAMP '1969-12-31 23:59:59.000001'"),
        arguments(TableColumnType.of("DATE"), Instant.EPOCH, "DATE '1970-01-01'"),
        arguments(TableColumnType.of("FLOAT"), 0.1f, "0.1::FLOAT"),
        arguments(TableColumnType.of("DOUBLE"), Double.NaN, "'nan'::DOUBLE"),
        arguments(
            TableColumnType.of("DOUBLE").toList(),
            List.of(0.1 + 0.2, Double.NEGATIVE_INFINITY),
            "[0.1::DOUBLE + 0.2::DOUBLE, '-inf'::DOUBLE]"),
        arguments(
            TableColumnType.createDecimal(38, 20),
            new BigDecimal("123456789012345678.00000000000000000001"),
            "123456789012345678.00000000000000000001"),
        arguments(
            TableColumnType.createDecimal(12, 10),
            new BigDecimal("1.00E-8"),
            "0.00000001::DECIMAL(12, 10)"),
        arguments(
            TableColumnType.of("BLOB").toList(),
            List.of(new byte[] {0, -1}),
            "['\\x00\\xFF'::BLOB]"),
        arguments(
            TableColumnType.of("BIGINT").toList().toList(),
            Arrays.asList(List.of(Long.MAX_VALUE), List.of(), null),
            "[[9223372036854775807], [], NULL]"),
        arguments(
            TableColumnType.TEXT.toList(),
            Arrays.asList("a,\"b", "null", null),
            "['a,\"b', 'null', NULL]"));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void textConvertsBackToItsValueAndType(TableColumnType type, Object value, String expectedSql)
      throws SQLException {
    UntypedValue untyped =
        (UntypedValue)
            new FieldConverter(FileOptions.DEFAULT).convertValue(Field.createUntyped("x"), value);
    List<String> descriptions = new ArrayList<>();

    try (DuckDatabase database = new DuckDatabase()) {
      for (String sql :
          List.of(type.formatConversion(DuckDatabase.quoteText(untyped.text())), expectedSql)) {
        database.runQuery(
            "SELECT typeof(x) || ' ' || x::VARCHAR FROM (SELECT %s AS x)".formatted(sql),
            row -> descriptions.add(row.getString(1)));
      }
    }

    assertThat(descriptions.getFirst()).isEqualTo(descriptions.getLast());
  }
}
