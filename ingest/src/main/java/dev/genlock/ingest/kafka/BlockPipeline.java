package dev.genlock.ingest.kafka;

import dev.genlock.client.WriteResult;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowPosition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Writes positioned rows in blocks, several at a time. Their order does not matter. Not
 * thread-safe.
 *
 * <p>The pipeline stops at a record that fails its {@link OrderCheck}, before any checkpoint passes
 * it. Records that need their check before the write are deferred, with the later ones of their
 * keys. They are checked in order once all other rows are saved, and no other write overlaps
 * theirs. If another node's write does, the primary contests the record, and it is checked again.
 */
final class BlockPipeline {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int MAX_PENDING_BLOCK_COUNT = 8;

  /**
   * @param suspects they are checked if any row of the write was superseded
   * @param contestableRecords those that a primary may contest
   */
  private record PendingWrite(
      List<PositionedRecord> suspects,
      List<PositionedRecord> contestableRecords,
      CompletableFuture<WriteResult> result) {}

  private final int sourceId;
  private final int blockBytes;
  private final boolean hasSeveralGroupings;
  private final ContestedEvents contestedEvents;
  private final RowSink sink;
  private final IngestMetrics metrics;
  private final OrderCheck orderCheck;
  private final RowBlockWriter rows = new RowBlockWriter();
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final Map<ByteBuffer, List<PositionedRecord>> deferredRecords = new LinkedHashMap<>();
  private int deferredBytes;
  private List<PositionedRecord> suspects = new ArrayList<>();
  private List<PositionedRecord> contestableRecords = new ArrayList<>();

  BlockPipeline(IngestContext context, OrderCheck orderCheck, ContestedEvents contestedEvents) {
    this.contestedEvents = contestedEvents;
    hasSeveralGroupings = context.source().definition().countGroupings() > 1;
    this.orderCheck = orderCheck;
    sourceId = context.source().id();
    // The client buffers a copy of each block for each grouping.
    blockBytes = BLOCK_BYTES / context.source().definition().countGroupings();
    sink = context.sink();
    metrics = context.metrics();
  }

  void addRecord(PositionedRecord record) {
    byte[] key = record.row().key();
    if (orderCheck.needsCheckBeforeWrite(record)
        || (!deferredRecords.isEmpty() && deferredRecords.containsKey(ByteBuffer.wrap(key)))) {
      deferRecord(record);
      if (deferredBytes >= blockBytes) {
        flush();
      }
      return;
    }
    if (orderCheck.needsCheckIfSuperseded(record)) {
      suspects.add(record);
    }
    appendRecord(record, hasSeveralGroupings);
    if (rows.size() >= blockBytes) {
      startWrite();
    }
  }

  private void deferRecord(PositionedRecord record) {
    byte[] key = record.row().key();
    deferredRecords.computeIfAbsent(ByteBuffer.wrap(key), _ -> new ArrayList<>(1)).add(record);
    deferredBytes += key.length + record.bytes().length;
  }

  /** Starts to write the rows that were added. It waits for them if any is deferred. */
  void submitBlock() {
    if (deferredRecords.isEmpty()) {
      startWrite();
    } else {
      flush();
    }
  }

  /** Returns once all rows that were added are saved, or among the {@link ContestedEvents}. */
  void flush() {
    finishWrites();
    writeDeferredRecords(/* isFirstAttempt= */ true);
    // The second lookup has seen the row that contested a record.
    writeDeferredRecords(/* isFirstAttempt= */ false);
  }

  /** Writes the {@link ContestedEvents} again. It must follow {@link #flush}. */
  void retryContestedEvents() {
    contestedEvents.retryRecords(this::rewriteEvents);
  }

  /** Returns those of {@code records} that are contested again. */
  private List<PositionedRecord> rewriteEvents(List<PositionedRecord> records) {
    Set<ByteBuffer> contestedIds = new HashSet<>();
    for (Iterator<PositionedRecord> remaining = records.iterator(); remaining.hasNext(); ) {
      appendRecord(remaining.next(), /* isContestable= */ false);
      if (rows.size() >= blockBytes || !remaining.hasNext()) {
        contestedIds.addAll(awaitResult(sink.writeBlock(rows.toByteArray())).contestedRowIds());
        rows.clear();
      }
    }
    return selectRecords(records, contestedIds);
  }

  private static List<PositionedRecord> selectRecords(
      List<PositionedRecord> records, Set<ByteBuffer> contestedIds) {
    return records.stream()
        .filter(record -> contestedIds.contains(record.encodeContestedId()))
        .toList();
  }

  private void writeDeferredRecords(boolean isFirstAttempt) {
    if (deferredRecords.isEmpty()) {
      return;
    }
    Iterator<RowPosition> positions =
        sink.readPositions(deferredRecords.keySet().stream().map(ByteBuffer::array).toList())
            .iterator();
    RecordStopException firstStop = null;
    for (List<PositionedRecord> records : deferredRecords.values()) {
      try {
        appendCheckedRows(records, positions.next(), isFirstAttempt);
      } catch (RecordStopException stop) {
        firstStop = firstStop == null ? stop : firstStop;
      }
    }
    deferredRecords.clear();
    deferredBytes = 0;
    // The correction that ends a stop must find the earlier records of its key, to supersede them.
    finishWrites();
    if (firstStop != null) {
      throw firstStop;
    }
  }

  /** {@code records} have one key, whose position is {@code stored} before them. */
  private void appendCheckedRows(
      List<PositionedRecord> records, RowPosition stored, boolean isFirstAttempt) {
    for (PositionedRecord record : records) {
      if (orderCheck.checkRecord(record, stored)) {
        if (isFirstAttempt && orderCheck.mayRaceWithOtherWriter(record)) {
          appendRecord(record.markChecked(), /* isContestable= */ true);
        } else {
          appendRecord(record, hasSeveralGroupings);
        }
        RowPosition position = record.readPosition();
        stored = position.compareTo(stored) > 0 ? position : stored;
      } else {
        countRows(new WriteResult(1, 1));
      }
    }
  }

  private void appendRecord(PositionedRecord record, boolean isContestable) {
    if (isContestable) {
      contestableRecords.add(record);
    }
    byte[] key = record.row().key();
    rows.append(sourceId, key, 0, key.length, record.bytes(), 0, record.bytes().length);
  }

  private void startWrite() {
    if (rows.size() == 0) {
      return;
    }
    if (pendingWrites.size() == MAX_PENDING_BLOCK_COUNT) {
      finishOldestWrite();
    }
    pendingWrites.add(
        new PendingWrite(
            suspects,
            contestableRecords,
            sink.writeBlock(rows.toByteArray()).thenApply(this::countRows)));
    rows.clear();
    suspects = new ArrayList<>();
    contestableRecords = new ArrayList<>();
  }

  private void finishWrites() {
    startWrite();
    while (!pendingWrites.isEmpty()) {
      finishOldestWrite();
    }
  }

  private WriteResult countRows(WriteResult result) {
    metrics.savedRows().increment((double) result.rowCount());
    metrics.supersededRows().increment((double) result.supersededRowCount());
    return result;
  }

  /** Throws the store's own error, such as that for an entity in two partitions. */
  private static WriteResult awaitResult(CompletableFuture<WriteResult> result) {
    try {
      return result.join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof GenlockException cause ? cause : error;
    }
  }

  private void finishOldestWrite() {
    PendingWrite write = pendingWrites.removeFirst();
    WriteResult result = awaitResult(write.result());
    if (!result.contestedRowIds().isEmpty()) {
      List<PositionedRecord> records =
          selectRecords(write.contestableRecords(), result.contestedRowIds());
      if (hasSeveralGroupings) {
        contestedEvents.addRecords(records);
      } else {
        records.forEach(record -> deferRecord(record.clearMark()));
      }
    }
    if (result.supersededRowCount() == 0 || write.suspects().isEmpty()) {
      return;
    }
    Iterator<RowPosition> positions =
        sink.readPositions(write.suspects().stream().map(record -> record.row().key()).toList())
            .iterator();
    write.suspects().forEach(record -> orderCheck.checkRecord(record, positions.next()));
  }
}
