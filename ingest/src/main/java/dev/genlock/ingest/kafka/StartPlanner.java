package dev.genlock.ingest.kafka;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.kafka.KafkaResumeState.Interval;
import dev.genlock.ingest.kafka.KafkaResumeState.Partition;
import dev.genlock.ingest.kafka.RecordSource.LogRange;
import dev.genlock.ingest.kafka.RecordSource.Topic;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses the state from which a process begins to read. */
record StartPlanner(IngestContext context) {
  /** Returns that state. It may be of another topic or tie order than the current ones. */
  KafkaResumeState planStart(Topic topic) {
    RowSink.Checkpoint checkpoint = context.sink().getResumeCheckpoint();
    KafkaResumeState saved = checkpoint.resumeState();
    if (saved == null) {
      return checkpoint.positions().isEmpty()
          ? createFirstState(topic)
          : convertPositions(topic, checkpoint);
    }
    Long startFromMicros = getStartFromMicros();
    if (startFromMicros != null
        && !startFromMicros.equals(saved.startFromMicros())
        && saved.partitions().stream().noneMatch(Partition::hasRow)) {
      // A start that saved no row may be corrected.
      return createFirstState(topic);
    }
    return saved.withInterval(
        saved.interval().limitFirstStart(context.sink().getResumeCheckpointMicros()));
  }

  private KafkaResumeState createFirstState(Topic topic) {
    long nowMicros = context.getClusterMicros();
    Instant startTime = context.settings().startTime();
    List<Long> foundOffsets =
        startTime == null ? List.of() : context.records().fetchOffsetsAt(startTime);
    List<Partition> partitions = new ArrayList<>();
    long removedUntilMicros = Long.MIN_VALUE;
    long skippedUntilMicros = Long.MIN_VALUE;
    for (LogRange range : topic.ranges()) {
      int partition = partitions.size();
      long offset = range.startOffset();
      if (partition < foundOffsets.size()) {
        long found = foundOffsets.get(partition);
        offset = found < 0 ? range.endOffset() : Math.clamp(found, offset, range.endOffset());
      }
      if (range.startOffset() > 0) {
        // Neither the retention nor the remaining records date the removed ones.
        removedUntilMicros = nowMicros;
      }
      if (offset > range.startOffset()) {
        skippedUntilMicros = Math.min(nowMicros, Objects.requireNonNull(getStartFromMicros()));
        if (topic.deleteRetention() != null) {
          // A delete from after the start time may have preceded the first remaining record.
          long expiredMicros = nowMicros - TimeUnit.MICROSECONDS.convert(topic.deleteRetention());
          removedUntilMicros = Math.max(removedUntilMicros, expiredMicros);
        }
      }
      refuseOldOffset(topic, partition, offset);
      partitions.add(Partition.createFirst(offset, range.endOffset(), false, nowMicros));
    }
    return createState(
        topic.id(),
        partitions,
        new Interval(
            nowMicros,
            removedUntilMicros,
            skippedUntilMicros,
            skippedUntilMicros == Long.MIN_VALUE ? null : "the ingest node began at --start-from",
            Long.MIN_VALUE));
  }

  /**
   * Earlier releases let a push supersede a record of its millisecond. A replay would undo that.
   */
  private void refuseOldOffset(Topic topic, int partition, long offset) {
    String name = KafkaResumeState.formatPartitionName(topic.id(), partition);
    long legacyOffset = context.sink().getLegacyPositions().getOrDefault(name, 0L);
    if (offset < legacyOffset && !context.settings().overrides().replaysOldOffsets()) {
      throw GenlockException.invalidArgument(
          ("a release before 0.4.0 has saved partition %d of topic %s up to offset %d, and writer %s would"
                  + " start at offset %d. Each record that is read again supersedes the pushed and merged rows"
                  + " of its key and millisecond. Start a new --writer with --start-from and a time after the upgrade, or pass"
                  + " --replay-old-offsets to accept that.")
              .formatted(
                  partition,
                  context.settings().topic(),
                  legacyOffset,
                  context.settings().writerName(),
                  offset));
    }
  }

  /**
   * Converts the checkpoint of a release before 0.4.0. Its rows have no offsets, so only the
   * positions and the interval matter.
   */
  private KafkaResumeState convertPositions(Topic topic, RowSink.Checkpoint checkpoint) {
    long nowMicros = context.getClusterMicros();
    Map<String, Long> positions = checkpoint.positions();
    List<Partition> partitions = new ArrayList<>();
    int savedCount = 0;
    for (LogRange range : topic.ranges()) {
      int partition = partitions.size();
      Long saved = positions.get(KafkaResumeState.formatPartitionName(topic.id(), partition));
      long offset = saved == null ? 0 : saved;
      // EarlierOrders skips what another writer saved, but a fed generation's rows hide its own.
      if (!context.source().projectionIds().isEmpty()) {
        refuseOldOffset(topic, partition, offset);
      }
      partitions.add(Partition.createFirst(offset, range.endOffset(), saved != null, nowMicros));
      savedCount = saved == null ? savedCount : partitions.size();
    }
    // The others were added since the checkpoint.
    partitions = partitions.subList(0, savedCount);
    Interval interval =
        new Interval(
            nowMicros, Long.MIN_VALUE, checkpoint.sinceMicros(), null, checkpoint.untilMicros());
    return createState(topic.id(), partitions, interval);
  }

  private KafkaResumeState createState(
      String topicId, List<Partition> partitions, Interval interval) {
    return new KafkaResumeState(
        topicId,
        partitions,
        interval,
        getStartFromMicros(),
        context.sink().getTieOrder(),
        0,
        null,
        null);
  }

  private @Nullable Long getStartFromMicros() {
    Instant startTime = context.settings().startTime();
    return startTime == null ? null : Timestamps.toMicros(startTime);
  }
}
