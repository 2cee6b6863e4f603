package dev.genlock.ingest.kafka;

import dev.genlock.client.WriteResult;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowPosition;
import dev.genlock.protocol.admin.LogTruncation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One input of a source generation. */
interface RowSink {
  /**
   * What the registry holds of the input. Times are microseconds.
   *
   * @param positions the next offset of each partition, by name
   * @param sinceMicros every record that was produced from this time up to {@code untilMicros} is
   *     saved; {@link Long#MIN_VALUE} is the beginning
   * @param untilMicros less than {@code sinceMicros} if there is no such period
   * @param resumeState null before the first checkpoint of an ingest node of release 0.4.0 or later
   */
  record Checkpoint(
      Map<String, Long> positions,
      long sinceMicros,
      long untilMicros,
      @Nullable KafkaResumeState resumeState) {}

  /** Returns the last checkpoint of the previous session. */
  Checkpoint getResumeCheckpoint();

  /** Returns the registry's time of that checkpoint, or {@link Long#MIN_VALUE}. */
  long getResumeCheckpointMicros();

  /**
   * Returns the names of the partitions that any writer has checkpointed in the generations that
   * this input updates.
   */
  Set<String> getKnownPartitions();

  /**
   * Updates {@link #getKnownPartitions} and the resume checkpoint. It would fence a replacement, so
   * it must directly follow a checkpoint, and precede all rows.
   */
  void refreshKnownPartitions();

  /** Returns how far releases before 0.4.0 had read each partition into those generations. */
  Map<String, Long> getLegacyPositions();

  /** Returns those of {@link #getKnownPartitions} that were read under {@code offset} order. */
  Set<String> getOffsetOrderedPartitions();

  /** Returns the truncations that any writer has noticed in those partitions, by name. */
  Map<String, LogTruncation> getTruncations();

  /** Returns the source's current {@code tie_order}. */
  TieOrder getTieOrder();

  /** Returns whether the last result of {@link #getTieOrder} is declared, and not the default. */
  boolean isTieOrderDeclared();

  CompletableFuture<WriteResult> writeBlock(byte[] rowBlock);

  /** Returns the greatest position that each of {@code keys} has in those generations. */
  List<RowPosition> readPositions(List<byte[]> keys);

  /** Reports with the next checkpoint that the topic had a record at {@code timestampMillis}. */
  void observeRecordTime(long timestampMillis);

  /** Reports an invalid record with the next checkpoint. */
  void recordRejection(String reason);

  /**
   * Saves {@code state} and states its interval, after all earlier checkpoints. It fails with
   * {@link GenlockException}.
   */
  CompletableFuture<Void> saveCheckpoint(KafkaResumeState state);
}
