package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.kafka.KafkaResumeState.Partition;
import dev.genlock.ingest.kafka.ParallelDecoder.PreparedRecord;
import dev.genlock.ingest.kafka.RecordSource.LogRange;
import dev.genlock.ingest.kafka.RecordSource.Topic;
import dev.genlock.protocol.admin.LogTruncation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a topic from a {@link KafkaResumeState} for as long as its id, its partition count and the
 * tie order stay the same. A change of them is handled like a restart, by a new instance, and so is
 * a second read of {@link ContestedEvents}. Not thread-safe.
 */
final class TopicPass {
  private final IngestContext context;
  private final TieOrder tieOrder;
  private final @Nullable Long startFromMicros;
  private final @Nullable String earlierViolation;
  private final List<PartitionCursor> cursors = new ArrayList<>();
  private final IntervalTracker interval;
  private final RejectedRecords rejectedRecords;
  private final ContestedEvents contestedEvents;
  private final BlockPipeline pipeline;
  private final RecordProcessor processor;

  /** Only a partition's first timestamp dates the topic, because a later one may be a stray. */
  private final BitSet datedPartitions = new BitSet();

  private Topic topic;

  /**
   * Throws {@link GenlockException} if {@code tieOrder} cannot order {@code topic}.
   *
   * @param previous the pass that this process has ended at {@code state}, or null
   */
  TopicPass(
      IngestContext context,
      KafkaResumeState state,
      Topic topic,
      TieOrder tieOrder,
      @Nullable TopicPass previous) {
    this.context = context;
    this.topic = topic;
    this.tieOrder = tieOrder;
    startFromMicros = state.startFromMicros();
    earlierViolation = findViolation(state);
    List<Partition> saved = state.topicId().equals(topic.id()) ? state.partitions() : List.of();
    createCursors(saved, state);
    checkOtherWriters();
    rejectedRecords =
        new RejectedRecords(
            saved.isEmpty() || state.rejectedRecords() == null
                ? List.of()
                : state.rejectedRecords(),
            state.decodingOptions(),
            context.settings().describeDecodingOptions());
    Instant completeSince = context.settings().completeSince();
    interval =
        new IntervalTracker(
            state.interval(),
            completeSince == null ? Long.MAX_VALUE : Timestamps.toMicros(completeSince),
            context.source().definition().isEventSource(),
            context::getClusterMicros,
            context.metrics().losses());
    if (saved.isEmpty()) {
      interval.recordLoss(0, "the topic was replaced");
    }
    context.decoder().restoreState(state.decoderState());
    RecordPositioner positioner =
        new RecordPositioner(
            context.settings(), context.source().definition(), tieOrder, cursors.size());
    EarlierOrders earlierOrders =
        new EarlierOrders(context, tieOrder, topic, cursors, state.interval().firstStartMicros());
    contestedEvents =
        new ContestedEvents(context, previous == null ? null : previous.contestedEvents);
    pipeline =
        new BlockPipeline(
            context, new OrderCheck(context, tieOrder, earlierOrders), contestedEvents);
    processor =
        new RecordProcessor(context, positioner, pipeline, interval, cursors, rejectedRecords);
  }

  private void createCursors(List<Partition> saved, KafkaResumeState state) {
    for (LogRange range : topic.ranges()) {
      // An added partition starts at 0, so that its expired records are noticed.
      PartitionCursor cursor =
          new PartitionCursor(
              cursors.size() < saved.size()
                  ? saved.get(cursors.size())
                  : Partition.createFirst(0, 0, false, 0));
      if (state.tieOrder() == TieOrder.OFFSET && tieOrder == TieOrder.TIMESTAMP) {
        // A saved record from after the watermark may be newer than an unread one of its key.
        cursor.rewindToWatermark(range);
      }
      LogTruncation truncation =
          context
              .sink()
              .getTruncations()
              .get(KafkaResumeState.formatPartitionName(topic.id(), cursors.size()));
      if (truncation != null) {
        cursor.addTruncation(truncation);
      }
      cursors.add(cursor);
    }
  }

  private @Nullable String findViolation(KafkaResumeState state) {
    if (state.tieOrder() != TieOrder.OFFSET) {
      return "earlier records were saved under another tie_order";
    } else if (!state.topicId().equals(topic.id())) {
      return "topic %s replaces %s".formatted(topic.id(), state.topicId());
    } else if (!state.partitions().isEmpty() && state.partitions().size() < topic.ranges().size()) {
      return describeAddedPartitions(state.partitions().size());
    }
    return null;
  }

  private String describeAddedPartitions(int earlierCount) {
    return "topic %s has grown from %d to %d partitions"
        .formatted(context.settings().topic(), earlierCount, topic.ranges().size());
  }

  /** Throws if this topic cannot be ordered with, or told from, those that the source has read. */
  void checkOtherWriters() {
    checkOffsetOrder();
    if (context.settings().inputName() == null) {
      checkTopicNameIsUnique();
    }
  }

  /**
   * Throws if another topic with the same name already feeds the source. The intervals of one input
   * name are merged, so either topic would hide the other's lag or loss.
   */
  private void checkTopicNameIsUnique() {
    String name = context.settings().topic();
    Set<String> ownPartitions = context.sink().getResumeCheckpoint().positions().keySet();
    for (String partition : context.sink().getKnownPartitions()) {
      if (partition.startsWith(name + "/")
          && topic.isOtherTopicsPartition(partition)
          && !ownPartitions.contains(partition)) {
        throw GenlockException.invalidArgument(
            ("the source has rows of topic %s, which has the name of topic %s but is in another Kafka cluster or was deleted;"
                    + " pass --input NAME to the nodes of both, with one name for each topic; the default was %s")
                .formatted(partition.substring(0, partition.lastIndexOf('/')), topic.id(), name));
      }
    }
  }

  /** Throws if offsets are the tie order, and this writer's or another's are not comparable. */
  private void checkOffsetOrder() {
    String violation =
        earlierViolation == null
            ? findViolationByOthers(context.sink().getKnownPartitions())
            : earlierViolation;
    if (tieOrder == TieOrder.OFFSET && violation != null) {
      throw PartitionTags.createRefusal(context.settings().source().name(), violation);
    }
    GenlockException refusal = findTruncationRefusal();
    if (refusal != null) {
      throw refusal;
    }
  }

  /**
   * Returns the error if offsets are the tie order and a truncation has left them without an order,
   * or null.
   */
  @Nullable GenlockException findTruncationRefusal() {
    for (int partition = 0; partition < cursors.size(); partition++) {
      if (tieOrder == TieOrder.OFFSET && !cursors.get(partition).hasOrderedOffsets()) {
        return PartitionTags.createRefusal(
            context.settings().source().name(),
            "the broker truncated partition %d of topic %s without a new leader epoch"
                .formatted(partition, context.settings().topic()));
      }
    }
    return null;
  }

  private @Nullable String findViolationByOthers(Set<String> knownPartitions) {
    int ownCount = 0;
    for (String name : knownPartitions) {
      if (name.startsWith(topic.id() + "/")) {
        ownCount++;
      } else if (topic.isOtherTopicsPartition(name)) {
        return "the source has rows of topic %s besides those of %s"
            .formatted(name.substring(0, name.lastIndexOf('/')), topic.id());
      }
    }
    return ownCount > 0 && ownCount < topic.ranges().size()
        ? describeAddedPartitions(ownCount)
        : null;
  }

  boolean canContinue(Topic current, TieOrder currentOrder) {
    return current.id().equals(topic.id())
        && current.ranges().size() == cursors.size()
        && currentOrder == tieOrder
        && !contestedEvents.needsReread();
  }

  /** Takes the topic's state, requested after {@code clusterMicros}, and repairs the positions. */
  void updateTopic(Topic current, long clusterMicros) {
    topic = current;
    RecordSource records = context.records();
    long nowMicros = context.getClusterMicros();
    for (int partition = 0; partition < cursors.size(); partition++) {
      PartitionCursor cursor = cursors.get(partition);
      LogRange range = topic.ranges().get(partition);
      String lossCause = cursor.moveIntoRange(range, records.isPositioned(partition), nowMicros);
      if (lossCause != null) {
        interval.recordLoss(partition, lossCause);
      }
      rejectedRecords.markTriedBefore(partition, range.startOffset());
      if (cursor.needsSeek()) {
        records.seek(
            partition,
            Math.min(cursor.beginSeek(range), rejectedRecords.getFirstUntriedOffset(partition)));
      }
    }
    if (topic.isConfirmed()) {
      interval.addSample(clusterMicros, topic.listEndOffsets());
    }
  }

  long countUnreadOffsets() {
    return topic.ranges().stream().mapToLong(LogRange::endOffset).sum()
        - cursors.stream().mapToLong(PartitionCursor::getNextOffset).sum();
  }

  /** The outcome of {@link #pollRecords}. */
  enum PollResult {
    RECORDS,
    EMPTY,
    /** {@link #updateTopic} must precede the next poll. */
    INVALID_POSITION
  }

  /**
   * Processes the records that are available within {@code timeout}, up to the read-ahead limit.
   */
  PollResult pollRecords(Duration timeout) {
    PolledBatch batch = new PolledBatch(context, timeout);
    boolean isValid = true;
    for (PolledBatch.Poll poll : batch.getPolls()) {
      for (CompletableFuture<List<PreparedRecord>> records : poll.recordsByPartition()) {
        isValid &= readPartition(records.join());
      }
      // These also pass transaction markers, aborted records and compacted offsets.
      poll.nextOffsets().forEach((partition, next) -> skipTo(partition.partition(), next.offset()));
    }
    OffsetOutOfRangeException error = batch.getError();
    if (error != null) {
      error
          .offsetOutOfRangePartitions()
          .forEach(
              (partition, offset) ->
                  cursors
                      .get(partition.partition())
                      .markRefused(offset, error instanceof LogTruncationException));
    }
    if (!isValid || error != null) {
      return PollResult.INVALID_POSITION;
    }
    return batch.hasRecords() ? PollResult.RECORDS : PollResult.EMPTY;
  }

  /** Returns false if the log of the partition of {@code records} was truncated. */
  private boolean readPartition(List<PreparedRecord> records) {
    for (PreparedRecord prepared : records) {
      ConsumerRecord<byte[], byte[]> record = prepared.record();
      PartitionCursor cursor = cursors.get(record.partition());
      int leaderEpoch = record.leaderEpoch().orElse(RecordSource.UNKNOWN_EPOCH);
      if (record.offset() >= cursor.getNextOffset() && !cursor.isTruncated()) {
        if (!datedPartitions.get(record.partition()) && record.timestamp() > 0) {
          datedPartitions.set(record.partition());
          context.sink().observeRecordTime(record.timestamp());
        }
        skipTo(record.partition(), record.offset());
        processor.processRecord(prepared, cursor);
        cursor.advancePastRecord(record.offset(), leaderEpoch);
      } else if (cursor.checkRereadRecord(leaderEpoch, record.timestamp())) {
        rereadRecord(prepared, cursor);
      } else {
        return false;
      }
    }
    return true;
  }

  /** Takes a record before the position of {@code cursor}. */
  private void rereadRecord(PreparedRecord prepared, PartitionCursor cursor) {
    int partition = prepared.record().partition();
    long offset = prepared.record().offset();
    rejectedRecords.markTriedBefore(partition, offset);
    if (rejectedRecords.getFirstUntriedOffset(partition) != offset) {
      processor.observeSavedRecord(prepared);
      return;
    }
    processor.processRecord(prepared, cursor);
    rejectedRecords.markTriedBefore(partition, offset + 1);
    // The next one may be far ahead.
    cursor.requestSeek();
  }

  private void skipTo(int partition, long offset) {
    rejectedRecords.markTriedBefore(partition, offset);
    PartitionCursor cursor = cursors.get(partition);
    if (offset > cursor.getNextOffset() && !cursor.isTruncated()) {
      if (topic.deleteRetention() != null) {
        interval.recordMissingOffsets(partition, cursor, offset, topic.deleteRetention());
      }
      cursor.advanceTo(offset);
    }
  }

  /** Starts to write the rows that were read. */
  void submitRows() {
    pipeline.submitBlock();
  }

  boolean isAfterRejection() {
    return processor.isAfterRejection();
  }

  /** Returns the latest state before which the rows of all records are saved. */
  KafkaResumeState flushAndCaptureState() {
    pipeline.flush();
    pipeline.retryContestedEvents();
    KafkaResumeState.Interval captured = interval.captureInterval(cursors);
    return contestedEvents.selectSafeState(
        new KafkaResumeState(
            topic.id(),
            cursors.stream().map(PartitionCursor::captureState).toList(),
            captured,
            startFromMicros,
            tieOrder,
            context.decoder().getState(),
            rejectedRecords.getTriedOptions(),
            rejectedRecords.listRecords()));
  }
}
