package dev.genlock.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.admin.LogTruncation;
import dev.genlock.protocol.codec.MessageCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All that the next process needs to continue at one point of a topic. The registry stores it as
 * bytes, so the names and order of these components are a stored format. No row's position depends
 * on it.
 *
 * @param topicId see {@link RecordSource.Topic}
 * @param partitions by partition number
 * @param startFromMicros the {@code --start-from} of the first start, or null
 * @param tieOrder that of the rows that were written last
 * @param decoderState see {@link RecordDecoder#getState}
 * @param decodingOptions see {@link IngestSettings#describeDecodingOptions}; null in release 0.4.0
 * @param rejectedRecords see {@link RejectedRecords}; null in release 0.4.0
 */
@Copyable
record KafkaResumeState(
    String topicId,
    List<Partition> partitions,
    Interval interval,
    @Nullable Long startFromMicros,
    TieOrder tieOrder,
    int decoderState,
    @Nullable String decodingOptions,
    @Nullable List<StopOverrides.RecordId> rejectedRecords)
    implements KafkaResumeStateBuilder.With {
  private static final byte FORMAT = 1;

  /**
   * The state of one partition.
   *
   * @param startOffset where the writer began
   * @param backlogEndOffset the end of the log at that time
   * @param watermarkOffset the end of the log at the time of the watermark
   * @param leaderEpoch that of the last record before {@code nextOffset}
   * @param hasRow whether a row that is no delete was written
   * @param maxTimestampMillis the greatest timestamp of the records that it orders; see {@link
   *     DecodedRow#isOrderedByTimestamp}
   * @param maxRecordMillis the greatest timestamp of all written records, or 0 if it is unknown
   * @param truncation null unless a writer has noticed one
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Partition(
      long nextOffset,
      long startOffset,
      long backlogEndOffset,
      long watermarkOffset,
      int leaderEpoch,
      boolean hasRow,
      long maxTimestampMillis,
      @Nullable RejectionCounts rejections,
      long maxRecordMillis,
      @Nullable LogTruncation truncation) {
    /** A skipped record without a value may have any timestamp up to {@code nowMicros}. */
    static Partition createFirst(
        long startOffset, long backlogEndOffset, boolean hasRow, long nowMicros) {
      return new Partition(
          startOffset,
          startOffset,
          backlogEndOffset,
          startOffset,
          RecordSource.UNKNOWN_EPOCH,
          hasRow,
          startOffset == 0 ? Long.MIN_VALUE : nowMicros / 1000,
          null,
          0,
          null);
    }
  }

  /**
   * The period whose records are all saved. {@link Long#MIN_VALUE} stands for no time.
   *
   * @param firstStartMicros when the writer began; every record of its backlog is older
   * @param removedUntilMicros no record that the broker had removed from the backlog is newer
   * @param lostUntilMicros no other record that was lost or skipped is newer
   * @param lossCause that of the latest such record, or null
   * @param watermarkMicros every record that the topic held at this time was read
   */
  record Interval(
      long firstStartMicros,
      long removedUntilMicros,
      long lostUntilMicros,
      @Nullable String lossCause,
      long watermarkMicros) {
    long getSinceMicros() {
      return Math.max(removedUntilMicros, lostUntilMicros);
    }

    /**
     * Returns the interval with a first start at or before {@code checkpointMicros}, the registry's
     * time of a checkpoint that contains it. The node's estimate of cluster time can be ahead.
     */
    Interval limitFirstStart(long checkpointMicros) {
      LongUnaryOperator limit =
          micros -> micros <= firstStartMicros ? Math.min(micros, checkpointMicros) : micros;
      return new Interval(
          limit.applyAsLong(firstStartMicros),
          limit.applyAsLong(removedUntilMicros),
          limit.applyAsLong(lostUntilMicros),
          lossCause,
          watermarkMicros);
    }

    /** Returns why records before {@link #getSinceMicros} may be missing, for a refusal. */
    @Nullable String describeStart() {
      return removedUntilMicros > lostUntilMicros
          ? "the broker may have removed records or deletes before the ingest node first started (if none"
              + " is newer than TIME, restart the node with --complete-since TIME)"
          : lossCause;
    }
  }

  static KafkaResumeState decode(byte[] bytes) {
    return MessageCodec.decodeVersioned(FORMAT, bytes, KafkaResumeState.class);
  }

  byte[] encode() {
    return MessageCodec.encodeVersioned(FORMAT, this);
  }

  /** Returns the name that the positions of a checkpoint give to {@code partition}. */
  static String formatPartitionName(String topicId, int partition) {
    return topicId + "/" + partition;
  }

  /** Returns the next offset of each partition, by name. */
  Map<String, Long> listPositions() {
    Map<String, Long> positions = new HashMap<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      positions.put(
          formatPartitionName(topicId, partition), partitions.get(partition).nextOffset());
    }
    return positions;
  }

  /** Returns the truncation of each partition that has one, by name. */
  Map<String, LogTruncation> listTruncations() {
    Map<String, LogTruncation> truncations = new HashMap<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      LogTruncation truncation = partitions.get(partition).truncation();
      if (truncation != null) {
        truncations.put(formatPartitionName(topicId, partition), truncation);
      }
    }
    return truncations;
  }
}
