package dev.genlock.ingest.kafka;

import dev.genlock.core.row.Timestamps;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives the watermark from samples of the broker's end offsets. Once the positions have reached a
 * sample, every record that the topic held at the sample's time has been read. No timestamp of a
 * producer is trusted, and the watermark stands still without an answer from the broker.
 */
final class WatermarkTracker {
  private static final int MAX_SAMPLE_COUNT = 256;

  private record Sample(long clusterMicros, Map<String, Long> endOffsets) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private @Nullable Instant watermark;

  /** {@code watermark} is the previous session's, or null. */
  WatermarkTracker(@Nullable Instant watermark) {
    this.watermark = watermark;
  }

  /** Adds end offsets that were requested after {@code clusterMicros}. */
  void addSample(long clusterMicros, Map<String, Long> endOffsets) {
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeLast();
    }
    samples.add(new Sample(clusterMicros, endOffsets));
  }

  /** A new writer's backlog starts at {@code time}, so it lags until it reaches a sample. */
  void initializeWatermark(Instant time) {
    watermark = time;
  }

  /** Returns a time at which {@code partition} did not hold {@code offset} yet. */
  long findMinAppendMicros(String partition, long offset) {
    for (Sample sample : samples.reversed()) {
      if (sample.endOffsets().getOrDefault(partition, Long.MAX_VALUE) <= offset) {
        return sample.clusterMicros();
      }
    }
    return watermark == null ? 0 : Timestamps.toMicros(watermark);
  }

  /** Returns the watermark at {@code positions}, or null if there is none yet. */
  @Nullable Instant computeWatermark(Map<String, Long> positions) {
    for (Sample sample : samples.reversed()) {
      if (sample.endOffsets().entrySet().stream()
          .allMatch(end -> positions.getOrDefault(end.getKey(), -1L) >= end.getValue())) {
        watermark = Timestamps.toInstant(sample.clusterMicros());
        samples.removeIf(other -> other.clusterMicros() <= sample.clusterMicros());
        break;
      }
    }
    return watermark;
  }
}
