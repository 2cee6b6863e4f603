package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.AmbiguousRecordException;
import dev.genlock.ingest.format.UnknownSchemaException;
import dev.genlock.ingest.kafka.ParallelDecoder.PreparedRecord;
import dev.genlock.ingest.kafka.RecordStopException.Progress;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the outcome of each record: it is written, skipped or rejected, or the ingester stops.
 * Not thread-safe.
 */
final class RecordProcessor {
  private static final Logger LOG = LoggerFactory.getLogger(RecordProcessor.class);

  private final IngestSettings settings;
  private final SourceGeneration source;
  private final IngestContext context;
  private final RecordPositioner positioner;
  private final BlockPipeline pipeline;
  private final IntervalTracker interval;
  private final List<PartitionCursor> cursors;
  private final RejectedRecords rejectedRecords;
  private final DeferredKeyTracker deferredKeys = new DeferredKeyTracker();
  private long consecutiveRejectionCount;

  RecordProcessor(
      IngestContext context,
      RecordPositioner positioner,
      BlockPipeline pipeline,
      IntervalTracker interval,
      List<PartitionCursor> cursors,
      RejectedRecords rejectedRecords) {
    this.rejectedRecords = rejectedRecords;
    this.cursors = cursors;
    this.context = context;
    this.positioner = positioner;
    this.pipeline = pipeline;
    this.interval = interval;
    settings = context.settings();
    source = context.source();
  }

  boolean isAfterRejection() {
    return consecutiveRejectionCount > 0;
  }

  /**
   * Takes the next record of {@code cursor}'s partition, or an earlier one that was rejected.
   * Throws {@link RecordStopException}.
   */
  void processRecord(PreparedRecord prepared, PartitionCursor cursor) {
    ConsumerRecord<byte[], byte[]> record = prepared.record();
    Set<StopOverrides.RecordId> skippedRecords = settings.overrides().skippedRecords();
    if (!skippedRecords.isEmpty()
        && skippedRecords.contains(
            new StopOverrides.RecordId(record.partition(), record.offset()))) {
      interval.recordLoss(record.partition(), "--skip-offset names offset " + record.offset());
      return;
    }
    boolean isRetry = record.offset() < cursor.getNextOffset();
    DecodedRow row;
    byte[] bytes;
    try {
      row = decodeRecord(prepared);
      if (row == null) {
        return;
      }
      bytes = positioner.positionRow(record, row, cursor.computeEpochTie(record));
    } catch (AmbiguousRecordException error) {
      String problem =
          RecordStopException.addSkipHint(
              String.valueOf(error.getMessage()), record.partition(), record.offset());
      throw createStop(record, problem, Progress.UP_TO_RECORD);
    } catch (GenlockException error) {
      // A retried record was counted when it was first rejected.
      if (!isRetry && error instanceof MissingColumnException missing) {
        handleMissingColumn(record, cursor, missing);
      } else if (!isRetry) {
        rejectRecord(record, cursor, error);
      }
      return;
    }
    if (positioner.needsFixedPartitions()
        && context.decoder().hasForeignRecordKeys()
        && !context.sink().isTieOrderDeclared()) {
      throw createStop(
          record,
          ("the topic's record keys are not its entity keys, so an entity may have records in two"
                  + " partitions. Add a line to source %s and apply it: \"tie_order: offset\" if each"
                  + " entity stays in one partition, and otherwise \"tie_order: timestamp\".")
              .formatted(settings.source().name()),
          Progress.UP_TO_RECORD);
    }
    if (row.change() != null && row.change().startsSnapshot() && followsEarlierRecord(record)) {
      interval.recordLoss(
          record.partition(),
          "the connector began another snapshot at offset %d, which omits the deletes since its last change"
              .formatted(record.offset()));
    }
    consecutiveRejectionCount = 0;
    if (isRetry) {
      rejectedRecords.removeRecord(record.partition(), record.offset());
    }
    if (row.orderMicros() != null && deferredKeys.observeChange(row)) {
      interval.recordLoss(
          record.partition(),
          ("the delete at offset %d follows the row that took over its key, so the table's key is"
                  + " deferrable and other such deletes may have removed live rows; make the key NOT DEFERRABLE")
              .formatted(record.offset()));
      return;
    }
    pipeline.addRecord(cursor.observeRow(record, row, bytes));
  }

  /** Takes a record that an earlier process has saved, which the consumer has fetched again. */
  void observeSavedRecord(PreparedRecord prepared) {
    if (prepared.row() != null && prepared.row().orderMicros() != null) {
      deferredKeys.observeChange(prepared.row());
    }
  }

  /** Returns whether the topic had a record before the change {@code record}, whoever saved it. */
  private boolean followsEarlierRecord(ConsumerRecord<byte[], byte[]> record) {
    return record.offset() > 0
        || (record.timestampType() == TimestampType.CREATE_TIME
            && cursors.stream().anyMatch(cursor -> cursor.endsBefore(record.timestamp())));
  }

  private @Nullable DecodedRow decodeRecord(PreparedRecord prepared) {
    DecodedRow row = context.decoder().decodeRecord(prepared);
    if (row == null) {
      return null;
    }
    if (row.refutesEarlierDeletes()) {
      interval.recordLoss(
          prepared.record().partition(),
          "the deletes before the first row named no entity, as the record key of that row shows");
    }
    long timeMicros = Math.max(row.getEventMicros(), row.getOrderMicros());
    long clusterMicros = context.clock().awaitClusterMicros(timeMicros);
    if (timeMicros <= RecordClock.computeMaxTimeMicros(clusterMicros)) {
      return row;
    }
    String problem = "too far in the future; cluster time is " + Timestamps.format(clusterMicros);
    String field = "field " + source.definition().timestampField();
    // After a rejection the key would keep a row that its source has deleted or replaced.
    if (row.orderMicros() != null && timeMicros > row.getOrderMicros()) {
      throw new AmbiguousRecordException(
          ("%s is %s. A time without a zone is read as UTC. Correct the table, or declare"
                  + " \"timestamp_field: commit_time\".")
              .formatted(field, problem));
    } else if (row.isDelete() || row.orderMicros() != null) {
      throw new AmbiguousRecordException(
          "the record is dated %s. Start the node again once that time has come."
              .formatted(problem));
    }
    throw GenlockException.invalidArgument("it is " + problem).withContext(field);
  }

  /** The node of an added column expects a backlog of records from before the column. */
  private void handleMissingColumn(
      ConsumerRecord<byte[], byte[]> record, PartitionCursor cursor, MissingColumnException error) {
    if (source.projectionIds().isEmpty() || !cursor.isInBacklog(record.offset())) {
      rejectRecord(record, cursor, error);
      if (error.mayFitOlderGeneration()) {
        interval.recordLoss(record.partition(), "a record lacks an added column");
      }
      return;
    }
    context.metrics().recordsBeforeStart().increment();
    if (cursor.hasRow()) {
      // A saved row may be outdated now, which the time of the first start would not show.
      interval.recordLoss(
          record.partition(), "a record without an added column follows one with it");
    } else {
      interval.recordSkippedBacklog();
    }
  }

  private void rejectRecord(
      ConsumerRecord<byte[], byte[]> record, PartitionCursor cursor, GenlockException error) {
    String reason = error.getMessage().replaceAll("\\p{Cntrl}", " ");
    reason = reason.substring(0, Math.min(reason.length(), Names.MAX_TEXT_LENGTH));
    if (++consecutiveRejectionCount > settings.maxConsecutiveRejections()) {
      throw createStop(
          record,
          ("%d consecutive records are undecodable, the last because of: %s. Correct the options, or"
                  + " raise --max-consecutive-rejections to continue without these records.")
              .formatted(consecutiveRejectionCount, reason),
          Progress.BEFORE_REJECTIONS);
    }
    String position =
        RecordStopException.formatPosition(record.topic(), record.partition(), record.offset());
    LOG.warn("Rejected the record at {}: {}", position, reason);
    context.metrics().rejectedRecords().increment();
    rejectedRecords.addRecord(record.partition(), record.offset());
    context
        .sink()
        .recordRejection(
            position + ": " + RecordDecoder.getContext(error) + "see the ingester's log");
    // A timestamp in the future would keep its hour open.
    long timestampMillis = Math.min(record.timestamp(), context.getClusterMicros() / 1000);
    if (cursor.addRejection(record.offset(), timestampMillis)) {
      interval.recordLoss(
          record.partition(), "more than " + RejectionCounts.MAX_COUNT + " records were rejected");
    } else if (error instanceof UnknownSchemaException) {
      interval.recordLoss(record.partition(), error.getMessage());
    }
  }

  private static RecordStopException createStop(
      ConsumerRecord<byte[], byte[]> record, String problem, Progress progress) {
    return new RecordStopException(
        record.topic(), record.partition(), record.offset(), problem, progress);
  }
}
