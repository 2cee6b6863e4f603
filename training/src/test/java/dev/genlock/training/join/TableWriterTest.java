package dev.genlock.training.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.DuckDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class TableWriterTest {
  private static final int COLUMN_COUNT = 100;
  private static final int ROW_COUNT = 100_000;

  /** Spans several flushes, each of which reuses the buffers of the appender. */
  private static final int FLUSHED_ROW_COUNT = 5000;

  /** The width and the memory limit are a sixteenth of those of 800 features. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void wideTableIsNotSpilledRepeatedly() throws Exception {
    Random random = new Random(1);
    Object[] values = new Object[COLUMN_COUNT];
    try (DuckDatabase database = new DuckDatabase()) {
      database.executeStatement("SET memory_limit = '128MiB'");
      long startByteCount = readWrittenByteCount();
      List<ValueType> types = Collections.nCopies(COLUMN_COUNT, ValueType.FLOAT64);
      try (TableWriter writer =
          new TableWriter(database, TableWriter.Schema.create("wide", types, COLUMN_COUNT))) {
        for (int row = 0; row < ROW_COUNT; row++) {
          Arrays.setAll(values, _ -> random.nextDouble());
          writer.appendRow(values);
        }
      }
      assertThat(readWrittenByteCount() - startByteCount)
          .isLessThan(3L * ROW_COUNT * COLUMN_COUNT * Double.BYTES);
    }
  }

  @Test
  void packedAndUnpackedTablesHoldEqualValues() throws SQLException {
    List<ValueType> types = new ArrayList<>();
    List<List<?>> candidates = new ArrayList<>();
    for (ValueType type : ValueType.values()) {
      List<?> scalars = listScalars(type.getElementType());
      types.add(type);
      candidates.add(type.isList() ? List.of(List.of(), scalars) : scalars);
    }
    try (DuckDatabase database = new DuckDatabase()) {
      List<String> packedRows =
          writeAndReadRows(database, new TableWriter.Schema("packed", types, true), candidates);
      assertThat(packedRows).hasSize(FLUSHED_ROW_COUNT);
      assertThat(
              writeAndReadRows(
                  database, new TableWriter.Schema("unpacked", types, false), candidates))
          .isEqualTo(packedRows);
    }
  }

  @Test
  void failureOfTheAppenderThreadReachesTheCaller() {
    TableWriter.Schema schema = TableWriter.Schema.create("numbers", List.of(ValueType.INT64), 1);
    // The first count fails in close, and the second in appendRow.
    for (int rowCount : new int[] {1, 2 * ROW_COUNT}) {
      try (DuckDatabase database = new DuckDatabase()) {
        assertThatThrownBy(
                () -> {
                  try (TableWriter writer = new TableWriter(database, schema)) {
                    for (int row = 0; row < rowCount; row++) {
                      writer.appendRow(new Object[] {"text"});
                    }
                  }
                })
            .isInstanceOf(GenlockException.class)
            .hasMessageStartingWith("DuckDB failed");
      }
    }
  }

  private static List<?> listScalars(ValueType type) {
    return switch (type) {
      case BOOL -> List.of(true, false);
      case INT32 -> List.of(Integer.MIN_VALUE, 0, Integer.MAX_VALUE);
      case INT64 -> List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE);
      case FLOAT32 -> List.of(0f, -0f, Float.NaN, Float.MIN_VALUE);
      case FLOAT64 -> List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY);
      case STRING -> List.of("", "é", "eleven char", "twelve chars", "longer than an inlined text");
      case BYTES -> List.of(new byte[0], new byte[] {-1, 0}, new byte[20]);
      default -> List.of(Timestamps.toInstant(Timestamps.MIN_MICROS), Instant.ofEpochMilli(-1));
    };
  }

  /** Returns, as text, rows of nulls and of each column's {@code candidates}. */
  private static List<String> writeAndReadRows(
      DuckDatabase database, TableWriter.Schema schema, List<List<?>> candidates)
      throws SQLException {
    Random random = new Random(1);
    try (TableWriter writer = new TableWriter(database, schema)) {
      for (int row = 0; row < FLUSHED_ROW_COUNT; row++) {
        writer.appendRow(
            candidates.stream()
                .map(
                    values ->
                        random.nextInt(4) == 0 ? null : values.get(random.nextInt(values.size())))
                .toArray());
      }
    }
    List<String> rows = new ArrayList<>();
    database.runQuery(
        "SELECT row(%s)::VARCHAR FROM %s"
            .formatted(String.join(", ", schema.listExpressions()), schema.table()),
        row -> rows.add(row.getString(1)));
    return rows;
  }

  private static long readWrittenByteCount() throws IOException {
    return Long.parseLong(
        Files.readString(Path.of("/proc/self/io")).replaceFirst("(?s).*wchar: (\\d+).*", "$1"));
  }
}
