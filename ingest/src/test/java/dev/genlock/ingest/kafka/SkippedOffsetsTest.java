package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.ingest.kafka.SkippedOffsets.Range;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SkippedOffsetsTest {
  @Test
  void eachOffsetIsReportedByTheFirstCheckpointThatPassesIt() {
    SkippedOffsets offsets = new SkippedOffsets();
    offsets.addRange("p", 3, 4, "cause");
    offsets.addRange("p", 7, 9, "cause");

    assertThat(offsets.drainRanges(Map.of("p", 3L))).isEmpty();
    assertThat(offsets.drainRanges(Map.of("p", 5L))).containsExactly(new Range("p", 3, 5, "cause"));
    assertThat(offsets.drainRanges(Map.of("p", 20L)))
        .containsExactly(new Range("p", 5, 9, "cause"));
    assertThat(offsets.drainRanges(Map.of("p", 20L))).isEmpty();
  }
}
