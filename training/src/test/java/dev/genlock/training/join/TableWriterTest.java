package dev.genlock.training.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ValueType;
import dev.genlock.ingest.file.DuckDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class TableWriterTest {
  private static final int COLUMN_COUNT = 100;
  private static final int ROW_COUNT = 100_000;

  /** The width and the memory limit are a sixteenth of those of 800 features. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void wideTableIsNotSpilledRepeatedly() throws Exception {
    Random random = new Random(1);
    Object[] values = new Object[COLUMN_COUNT];
    try (DuckDatabase database = new DuckDatabase()) {
      database.executeStatement("SET memory_limit = '128MiB'");
      long startByteCount = readWrittenByteCount();
      try (TableWriter writer =
          new TableWriter(database, "wide", Collections.nCopies(COLUMN_COUNT, ValueType.FLOAT64))) {
        for (int row = 0; row < ROW_COUNT; row++) {
          Arrays.setAll(values, _ -> random.nextDouble());
          writer.appendRow(values);
        }
      }
      assertThat(readWrittenByteCount() - startByteCount)
          .isLessThan(3L * ROW_COUNT * COLUMN_COUNT * Double.BYTES);
    }
  }

  private static long readWrittenByteCount() throws IOException {
    return Long.parseLong(
        Files.readString(Path.of("/proc/self/io")).replaceFirst("(?s).*wchar: (\\d+).*", "$1"));
  }
}
