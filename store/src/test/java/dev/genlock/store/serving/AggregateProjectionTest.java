package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Watermark;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AggregateProjectionTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final SourceDefinition SOURCE =
      new SourceDefinition(
              "orders",
              List.of(),
              "time",
              null,
              List.of(ColumnDefinition.of("id", ValueType.INT64)),
              InitialLoad.NONE,
              null,
              null,
              null)
          .withRetention(Duration.ofHours(2));

  @Test
  void eventsThatExpiredBeforeTheClockSteppedBackAreNotComplete() {
    Watermark watermark = new Watermark(1, Long.MIN_VALUE, 42);
    long shardMicros = 10 * HOUR_MICROS + LeaseTimes.FENCE_NANOS / 1000;

    assertThat(AggregateProjection.excludeExpiredEvents(watermark, SOURCE, shardMicros))
        .isEqualTo(new Watermark(1, 8 * HOUR_MICROS, 42));
  }
}
