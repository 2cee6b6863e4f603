package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.KafkaResumeState.Interval;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the period whose records are all saved. No timestamp of a producer is trusted.
 *
 * <p>Its end is the watermark, which comes from samples of the broker's end offsets: once the
 * positions have reached a sample, every record that the topic held at the sample's time has been
 * read. A loss moves its start past the time at which the lost record may have been produced.
 */
final class IntervalTracker {
  private static final Logger LOG = LoggerFactory.getLogger(IntervalTracker.class);
  private static final int MAX_SAMPLE_COUNT = 256;

  private record Sample(long clusterMicros, List<Long> endOffsets) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final LongSupplier clusterClock;
  private final Counter lossCounter;
  private final long firstStartMicros;
  private final long completeSinceMicros;
  private long removedUntilMicros;
  private long lostUntilMicros;
  private @Nullable String lossCause;
  private long watermarkMicros;
  private boolean hasLossSinceCapture;

  /**
   * @param completeSinceMicros {@code --complete-since}, or {@link Long#MAX_VALUE}
   * @param hasEvents whether that time also applies to a topic that has all its records, because it
   *     dates the history of an event source
   */
  IntervalTracker(
      Interval interval,
      long completeSinceMicros,
      boolean hasEvents,
      LongSupplier clusterClock,
      Counter lossCounter) {
    this.completeSinceMicros = completeSinceMicros;
    this.clusterClock = clusterClock;
    this.lossCounter = lossCounter;
    firstStartMicros = interval.firstStartMicros();
    removedUntilMicros =
        hasEvents && completeSinceMicros != Long.MAX_VALUE
            ? completeSinceMicros
            : interval.removedUntilMicros();
    lostUntilMicros = interval.lostUntilMicros();
    lossCause = interval.lossCause();
    watermarkMicros = interval.watermarkMicros();
  }

  /** Returns the interval at {@code cursors}, and sets their watermark offsets. */
  Interval captureInterval(List<PartitionCursor> cursors) {
    for (Sample sample : samples.reversed()) {
      List<Long> endOffsets = sample.endOffsets();
      if (IntStream.range(0, endOffsets.size())
          .allMatch(index -> cursors.get(index).getNextOffset() >= endOffsets.get(index))) {
        for (int index = 0; index < endOffsets.size(); index++) {
          cursors.get(index).setWatermarkOffset(endOffsets.get(index));
        }
        watermarkMicros = Math.max(watermarkMicros, sample.clusterMicros());
        samples.removeIf(other -> other.clusterMicros() <= sample.clusterMicros());
        break;
      }
    }
    hasLossSinceCapture = false;
    return new Interval(
        firstStartMicros,
        Math.min(removedUntilMicros, completeSinceMicros),
        lostUntilMicros,
        lossCause,
        watermarkMicros);
  }

  /** Adds end offsets that were requested after {@code clusterMicros}. */
  void addSample(long clusterMicros, List<Long> endOffsets) {
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeLast();
    }
    samples.add(new Sample(clusterMicros, endOffsets));
  }

  /** Notes the loss of records that may have been produced up to the present. */
  void recordLoss(int partition, String cause) {
    recordLoss(partition, cause, clusterClock.getAsLong());
  }

  /** Notes that a record of the writer's first backlog is not saved, which is expected. */
  void recordSkippedBacklog() {
    if (firstStartMicros > lostUntilMicros) {
      lostUntilMicros = firstStartMicros;
      lossCause =
          "the ingest node skipped the records of its first backlog that lack an added column";
    }
  }

  /**
   * Notes that a compacted topic has no record from {@code cursor}'s next offset up to {@code
   * endOffset}. They may have been deletes, which compaction keeps only for {@code
   * deleteRetention}.
   */
  void recordMissingOffsets(
      int partition, PartitionCursor cursor, long endOffset, Duration deleteRetention) {
    long offset = cursor.getNextOffset();
    long expiredMicros = clusterClock.getAsLong() - TimeUnit.MICROSECONDS.convert(deleteRetention);
    if (findMinAppendMicros(partition, offset) >= expiredMicros) {
      return;
    }
    // The key of a delete that expired after the first start may have a row that this writer saved.
    boolean precedesWriter =
        expiredMicros <= firstStartMicros
            || (!cursor.hasRow() && cursor.isInBacklog(endOffset - 1));
    if (watermarkMicros == Long.MIN_VALUE && precedesWriter) {
      removedUntilMicros = Math.max(removedUntilMicros, Math.min(expiredMicros, firstStartMicros));
    } else {
      recordLoss(
          partition,
          "compaction may have removed a delete at offset %d, which stayed unread for longer than delete.retention.ms"
              .formatted(offset),
          expiredMicros);
    }
  }

  private void recordLoss(int partition, String cause, long maxProducedMicros) {
    // The registry would merge an interval that touches the one that it has.
    long untilMicros = Math.max(maxProducedMicros, watermarkMicros + 1);
    if (untilMicros >= lostUntilMicros) {
      lostUntilMicros = untilMicros;
      lossCause = "records of partition %d are lost, because %s".formatted(partition, cause);
    }
    if (!hasLossSinceCapture) {
      hasLossSinceCapture = true;
      lossCounter.increment();
      LOG.error("Records of partition {} are lost: {}", partition, cause);
    }
  }

  /** Returns a time at which {@code partition} did not hold {@code offset} yet. */
  private long findMinAppendMicros(int partition, long offset) {
    for (Sample sample : samples.reversed()) {
      if (partition >= sample.endOffsets().size() || sample.endOffsets().get(partition) <= offset) {
        return sample.clusterMicros();
      }
    }
    return watermarkMicros;
  }
}
