package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.RecordSource.LogRange;
import dev.genlock.protocol.admin.LogTruncation;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The mutable form of a {@link KafkaResumeState.Partition}, and its check against the broker's log.
 *
 * <p>Offsets are not consecutive in compacted and transactional topics, so a missing offset is a
 * certain loss only if it is outside the log.
 */
final class PartitionCursor {
  /**
   * The offsets before a position that are fetched again after a seek. They give the consumer the
   * leader epoch with which it detects a truncation, and show one that occurred before the seek.
   */
  private static final int REREAD_OFFSET_COUNT = 1000;

  private static final long NO_OFFSET = -1;

  private long nextOffset;
  private long startOffset;
  private long backlogEndOffset;
  private long watermarkOffset;
  private int leaderEpoch;
  private boolean hasRow;
  private long maxTimestampMillis;
  private @Nullable RejectionCounts rejections;
  private long maxRecordMillis;
  private @Nullable LogTruncation truncation;
  private boolean needsSeek = true;
  private boolean isTruncated;
  private long refusedOffset = NO_OFFSET;

  PartitionCursor(KafkaResumeState.Partition state) {
    nextOffset = state.nextOffset();
    startOffset = state.startOffset();
    backlogEndOffset = state.backlogEndOffset();
    watermarkOffset = state.watermarkOffset();
    leaderEpoch = state.leaderEpoch();
    hasRow = state.hasRow();
    maxTimestampMillis = state.maxTimestampMillis();
    rejections = state.rejections();
    maxRecordMillis = state.maxRecordMillis();
    truncation = state.truncation();
  }

  KafkaResumeState.Partition captureState() {
    return new KafkaResumeState.Partition(
        nextOffset,
        startOffset,
        backlogEndOffset,
        watermarkOffset,
        leaderEpoch,
        hasRow,
        maxTimestampMillis,
        rejections,
        maxRecordMillis,
        truncation);
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Moves past offsets without a record. */
  void advanceTo(long offset) {
    nextOffset = Math.max(nextOffset, offset);
  }

  void advancePastRecord(long offset, int recordEpoch) {
    nextOffset = offset + 1;
    leaderEpoch = recordEpoch;
  }

  void setWatermarkOffset(long offset) {
    watermarkOffset = offset;
  }

  /** Returns to the end of the log at the time of the watermark, as far as the log allows. */
  void rewindToWatermark(LogRange range) {
    nextOffset = Math.min(nextOffset, Math.max(watermarkOffset, range.startOffset()));
    maxRecordMillis = 0;
    needsSeek = true;
  }

  boolean isInBacklog(long offset) {
    return offset < backlogEndOffset;
  }

  boolean hasRow() {
    return hasRow;
  }

  /** Takes the next record that is written. {@code bytes} are {@code row} with its position. */
  PositionedRecord observeRow(ConsumerRecord<?, ?> record, DecodedRow row, byte[] bytes) {
    hasRow |= !row.isDelete();
    maxRecordMillis = Math.max(maxRecordMillis, record.timestamp());
    if (row.isOrderedByTimestamp()) {
      maxTimestampMillis = Math.max(maxTimestampMillis, row.getOrderMicros() / 1000);
    }
    return new PositionedRecord(
        record.partition(),
        record.offset(),
        computeEpochTie(record),
        record.timestamp(),
        row,
        bytes,
        maxTimestampMillis,
        maxRecordMillis);
  }

  /** Returns whether the written records all have timestamps before {@code millis}, and exist. */
  boolean endsBefore(long millis) {
    return maxRecordMillis > 0 && maxRecordMillis < millis;
  }

  /** Returns false if a truncation has reused offsets, and leader epochs do not tell which. */
  boolean hasOrderedOffsets() {
    return truncation == null || truncation.leaderEpoch() != RecordSource.UNKNOWN_EPOCH;
  }

  /**
   * Returns the tie value of {@code record} under offset order: its leader epoch if it follows a
   * truncation, so that it supersedes the lost records with greater offsets, and otherwise 0.
   */
  int computeEpochTie(ConsumerRecord<?, ?> record) {
    int epoch = record.leaderEpoch().orElse(RecordSource.UNKNOWN_EPOCH);
    return truncation != null && epoch > truncation.leaderEpoch() ? epoch : 0;
  }

  void addTruncation(LogTruncation added) {
    truncation = truncation == null ? added : truncation.merge(added);
  }

  /** Returns whether the rejections, with the one at {@code offset}, exceed their limit. */
  boolean addRejection(long offset, long timestampMillis) {
    rejections = RejectionCounts.addRejection(rejections, offset, timestampMillis);
    return rejections.exceedsLimit();
  }

  /** Returns false if a record of {@code recordEpoch} replaced one before the next offset. */
  boolean checkRereadRecord(int recordEpoch, long timestampMillis) {
    maxRecordMillis = Math.max(maxRecordMillis, timestampMillis);
    isTruncated |= leaderEpoch != RecordSource.UNKNOWN_EPOCH && recordEpoch > leaderEpoch;
    return !isTruncated;
  }

  /** Notes that the broker has refused to fetch from {@code offset}. */
  void markRefused(long offset, boolean isKnownTruncation) {
    refusedOffset = offset;
    isTruncated |= isKnownTruncation;
    needsSeek = true;
  }

  void requestSeek() {
    needsSeek = true;
  }

  boolean isTruncated() {
    return isTruncated;
  }

  /** Returns whether the consumer's position is invalid. A seek discards its leader epoch. */
  boolean needsSeek() {
    return needsSeek || isTruncated;
  }

  /** Returns the cause of a loss, or null if the position already was in {@code range}. */
  @Nullable String moveIntoRange(LogRange range, boolean isPositioned, long clusterMicros) {
    needsSeek |= !isPositioned;
    // A truncated log may have grown past the refused offset again.
    if (isTruncated || nextOffset > range.endOffset() || refusedOffset >= range.startOffset()) {
      addTruncation(new LogTruncation(clusterMicros, findTruncatedEpoch(range)));
      maxRecordMillis = 0;
      startOffset = Math.clamp(startOffset, range.startOffset(), range.endOffset());
      nextOffset = Math.clamp(nextOffset, range.startOffset(), startOffset);
      backlogEndOffset = Math.min(backlogEndOffset, range.endOffset());
      watermarkOffset = nextOffset;
      leaderEpoch = RecordSource.UNKNOWN_EPOCH;
      rejections = null;
      needsSeek = true;
      return "the broker truncated its log";
    } else if (needsSeek && nextOffset < range.startOffset()) {
      // Without a need to seek, the consumer may have fetched these records before their deletion.
      String cause =
          "the broker deleted offsets %d to %d".formatted(nextOffset, range.startOffset());
      nextOffset = range.startOffset();
      return cause;
    }
    return null;
  }

  /** Returns {@link LogTruncation#leaderEpoch} for a log that now has {@code range}. */
  private int findTruncatedEpoch(LogRange range) {
    if (range.leaderEpoch() <= leaderEpoch) {
      return RecordSource.UNKNOWN_EPOCH;
    }
    // A writer that has read no record yet has saved no offset that a new record could reuse.
    return leaderEpoch == RecordSource.UNKNOWN_EPOCH
        ? Math.max(0, range.leaderEpoch() - 1)
        : leaderEpoch;
  }

  /** Returns the offset to which the consumer must seek. It must follow {@link #moveIntoRange}. */
  long beginSeek(LogRange range) {
    needsSeek = false;
    isTruncated = false;
    refusedOffset = NO_OFFSET;
    return Math.max(
        Math.clamp(startOffset, range.startOffset(), nextOffset), nextOffset - REREAD_OFFSET_COUNT);
  }
}
