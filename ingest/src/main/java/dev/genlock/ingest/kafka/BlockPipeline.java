package dev.genlock.ingest.kafka;

import dev.genlock.client.WriteResult;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowPosition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Writes positioned rows in blocks, several at a time. Their order does not matter. Not
 * thread-safe.
 *
 * <p>The pipeline stops at a {@link SuspectRow} that an earlier record supersedes, before any
 * checkpoint passes it. It asks the store only if a row of the suspect's block was superseded, or
 * if that earlier record may be unacknowledged and arrive later.
 */
final class BlockPipeline {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int MAX_PENDING_BLOCK_COUNT = 8;

  /** What must be known of a block until its write is checked. */
  private static final class Block {
    final Set<ByteBuffer> keysOrderedByTimestamp = new HashSet<>();
    final List<SuspectRow> suspectRows = new ArrayList<>();
    final List<SuspectRow> rowsAfterPendingRecord = new ArrayList<>();
    long maxOrderMicros = Long.MIN_VALUE;
  }

  private record PendingWrite(Block block, CompletableFuture<WriteResult> result) {}

  private final IngestSettings settings;
  private final int sourceId;
  private final int blockBytes;
  private final RowSink sink;
  private final IngestMetrics metrics;
  private final RowBlockWriter rows = new RowBlockWriter();
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private Block block = new Block();

  BlockPipeline(
      IngestSettings settings, SourceGeneration source, RowSink sink, IngestMetrics metrics) {
    this.settings = settings;
    sourceId = source.id();
    // The client buffers a copy of each block for each grouping.
    blockBytes = BLOCK_BYTES / source.definition().countGroupings();
    this.sink = sink;
    this.metrics = metrics;
  }

  /**
   * Adds {@code bytes}, which are {@code row} with its position.
   *
   * @param maxTimestampMillis see {@link KafkaResumeState.Partition}
   */
  void addRow(int partition, DecodedRow row, byte[] bytes, long maxTimestampMillis) {
    byte[] key = row.key();
    SuspectRow.Kind kind = SuspectRow.findKind(row, maxTimestampMillis, settings.overrides());
    if (kind != null) {
      SuspectRow suspect =
          new SuspectRow(
              partition, key, RowPosition.read(bytes, 0, bytes.length), kind, maxTimestampMillis);
      block.suspectRows.add(suspect);
      if (kind == SuspectRow.Kind.DELETE
          ? hasPendingRowAfter(row.getOrderMicros())
          : hasPendingRecord(ByteBuffer.wrap(key))) {
        block.rowsAfterPendingRecord.add(suspect);
      }
    }
    block.maxOrderMicros = Math.max(block.maxOrderMicros, row.getOrderMicros());
    if (row.isOrderedByTimestamp()) {
      block.keysOrderedByTimestamp.add(ByteBuffer.wrap(key));
    }
    rows.append(sourceId, key, 0, key.length, bytes, 0, bytes.length);
    if (rows.size() >= blockBytes) {
      submitBlock();
    }
  }

  /** Starts to write the rows that were added. */
  void submitBlock() {
    if (rows.size() == 0) {
      return;
    }
    if (pendingWrites.size() == MAX_PENDING_BLOCK_COUNT) {
      finishOldestWrite();
    }
    pendingWrites.add(
        new PendingWrite(block, sink.writeBlock(rows.toByteArray()).thenApply(this::countRows)));
    rows.clear();
    block = new Block();
  }

  /** Returns once all rows that were added are saved. */
  void flush() {
    submitBlock();
    while (!pendingWrites.isEmpty()) {
      finishOldestWrite();
    }
  }

  private boolean hasPendingRecord(ByteBuffer key) {
    return block.keysOrderedByTimestamp.contains(key)
        || pendingWrites.stream()
            .anyMatch(write -> write.block().keysOrderedByTimestamp.contains(key));
  }

  private boolean hasPendingRowAfter(long orderMicros) {
    return pendingWrites.stream().anyMatch(write -> write.block().maxOrderMicros > orderMicros);
  }

  private WriteResult countRows(WriteResult result) {
    metrics.savedRows().increment((double) result.rowCount());
    metrics.supersededRows().increment((double) result.supersededRowCount());
    return result;
  }

  /** Throws the store's own error, such as that for an entity in two partitions. */
  private static WriteResult awaitResult(PendingWrite write) {
    try {
      return write.result().join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof GenlockException cause ? cause : error;
    }
  }

  private void finishOldestWrite() {
    PendingWrite write = pendingWrites.removeFirst();
    List<SuspectRow> suspects =
        awaitResult(write).supersededRowCount() > 0
            ? write.block().suspectRows
            : write.block().rowsAfterPendingRecord;
    if (suspects.isEmpty()) {
      return;
    }
    List<RowPosition> stored = sink.readPositions(suspects.stream().map(SuspectRow::key).toList());
    for (int index = 0; index < suspects.size(); index++) {
      SuspectRow suspect = suspects.get(index);
      if (suspect.isSupersededByEarlierRecord(stored.get(index))) {
        throw new RecordStopException(
            settings.topic(),
            suspect.partition(),
            suspect.position().recordOffset(),
            RecordStopException.addSkipHint(
                suspect.describeProblem(stored.get(index)),
                suspect.partition(),
                suspect.position().recordOffset()),
            RecordStopException.Progress.NONE);
      }
    }
  }
}
