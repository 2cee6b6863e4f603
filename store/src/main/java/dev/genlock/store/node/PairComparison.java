package dev.genlock.store.node;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that one generation misses of another, in the shards that this node leads.
 *
 * <p>One scan compares all keys, and every write compares its key again. A missed row waits in a
 * queue until the target has it or a later one. The head of the queue thus shows up to when the
 * target has everything, however long its stream is behind. If memory is short, the comparison is
 * suspended: it keeps only that head, and scans again once the target has received it.
 */
final class PairComparison {
  private static final int SCAN_PAGE_ROW_COUNT = 512;
  private static final int MAX_SCAN_PAGE_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 112;
  private static final long MAX_EXPECTED_DELAY_MICROS =
      TimeUnit.MICROSECONDS.convert(AdminOptions.DEFAULT_TIMEOUT);
  private static final long SCANNED = Long.MIN_VALUE;

  /** The state that the comparisons of one node share. */
  static final class Context {
    private final StoredRow.Finder finder = new StoredRow.Finder();
    private final RowBlockWriter page = new RowBlockWriter();
    long queuedBytes;
    long nowMicros;

    /** The {@code sentMicros} of the last status request. */
    long requestMicros = SCANNED;
  }

  /**
   * A row of the other generation that the target missed at {@code foundMicros}.
   *
   * @param requestMicros that of the last request before the row was written, or {@link #SCANNED}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Entry(
      long shardSequence, byte[] key, StoredRow row, long requestMicros, long foundMicros) {}

  final GenerationComparison request;
  long lastRequestedMicros;
  private final Context context;
  private final NavigableMap<Long, ShardState> ledShards;
  private ArrayDeque<Entry> queue = new ArrayDeque<>(1);
  private MissedKeyRule rule;
  private int scannedEntryCount;
  private boolean isSuspended;
  private long scanSequence;
  private boolean isScanningTarget;
  private @Nullable Table scannedTable;
  private long cursor;

  /** The longest time for which the target missed a row that it then received. */
  private long maxDelayMicros;

  /** No key of the other generation that has been compared has a later time. */
  private long otherLatestMicros;

  /**
   * Starts a comparison of {@code ledShards}, which the caller updates. A shard that it adds must
   * have a higher key than all earlier ones.
   */
  PairComparison(
      GenerationComparison request, Context context, NavigableMap<Long, ShardState> ledShards) {
    this.request = request;
    this.context = context;
    this.ledShards = ledShards;
    rule = new MissedKeyRule(request, Long.MIN_VALUE, Long.MIN_VALUE);
    otherLatestMicros = request.other().asOfMicros();
  }

  /** Advances the times before which rows are stale, or have expired in the other generation. */
  void updateFloors(long otherExpiredBeforeMicros) {
    long stalenessMicros = request.maxStalenessMicros();
    rule =
        new MissedKeyRule(
            request,
            stalenessMicros == Long.MAX_VALUE
                ? Long.MIN_VALUE
                : context.nowMicros - stalenessMicros,
            otherExpiredBeforeMicros);
  }

  /** Compares the key of {@code row}, which a shard has just saved in either generation. */
  void compareWrittenRow(long shardSequence, ShardState shard, RowBlockReader row) {
    boolean isNewestInTarget =
        row.getTableId() == request.target().sourceId()
            && MissedKeyRule.toMillis(
                    RowTrailer.getOrderMicros(
                        row.getBuffer(), row.getRowOffset(), row.getRowLength()))
                > MissedKeyRule.toMillis(otherLatestMicros);
    if (!isSuspended && !isNewestInTarget) {
      compareKey(shardSequence, shard, row, context.requestMicros);
    }
  }

  /** Removes up to {@code maxCount} rows that the target has received, and returns their count. */
  int removeReceivedRows(int maxCount) {
    int count = 0;
    for (; count < maxCount && !queue.isEmpty() && !isStillMissed(queue.getFirst()); count++) {
      Entry received = queue.removeFirst();
      maxDelayMicros = Math.max(maxDelayMicros, context.nowMicros - received.foundMicros);
      releaseEntry(received);
      isSuspended = false;
    }
    return count;
  }

  boolean isScanning() {
    return !isSuspended && ledShards.ceilingKey(scanSequence) != null;
  }

  /** Compares the next page of the scan, and returns the count of its rows. */
  @SuppressWarnings("ReferenceEquality") // A cursor is valid only in its own table.
  int scanPage() {
    Map.Entry<Long, ShardState> shard = ledShards.ceilingEntry(scanSequence);
    if (shard == null || isSuspended) {
      return 0;
    }
    if (shard.getKey() != scanSequence) {
      moveScan(shard.getKey(), false);
    }
    Table table =
        shard
            .getValue()
            .findRows((isScanningTarget ? request.target() : request.other()).sourceId());
    cursor = table == scannedTable ? cursor : 0;
    scannedTable = table;
    RowBlockWriter page = context.page;
    page.clear();
    cursor = table == null ? Table.SCAN_END : table.scan(cursor, getPageBytes(table), 0, page);
    for (RowBlockReader rows = page.createReader(); rows.next(); ) {
      compareKey(scanSequence, shard.getValue(), rows, SCANNED);
    }
    if (cursor == Table.SCAN_END) {
      // Only a snapshot of the other generation can delete a key without a tombstone.
      boolean scansTarget = !isScanningTarget && request.other().asOfMicros() != Long.MIN_VALUE;
      moveScan(scansTarget ? scanSequence : scanSequence + 1, scansTarget);
    }
    return page.getRowCount();
  }

  boolean hasQueuedRows() {
    return !queue.isEmpty();
  }

  /** Returns when the head of the queue was found, or the maximum if {@link #suspend} is futile. */
  long getSuspensionRank() {
    return queue.size() > 1 ? queue.getFirst().foundMicros : Long.MAX_VALUE;
  }

  /** Releases every queued row but the first. */
  void suspend() {
    while (queue.size() > 1) {
      releaseEntry(queue.removeLast());
    }
    queue = new ArrayDeque<>(queue);
    isSuspended = true;
    moveScan(0, false);
  }

  void releaseMemory() {
    queue.forEach(this::releaseEntry);
    queue.clear();
  }

  GenerationComparison.Result getResult() {
    Entry first = queue.peekFirst();
    boolean isScanning = isScanning();
    long matchedUntilMicros = first == null ? Long.MAX_VALUE : first.requestMicros;
    return new GenerationComparison.Result(
        isScanning || isSuspended || scannedEntryCount > 0 ? Long.MIN_VALUE : matchedUntilMicros,
        isScanning,
        first == null
            ? null
            : new GenerationComparison.MissedRow(
                request.other().sourceId(),
                rule.getOtherMicros(first.row),
                context.nowMicros - first.foundMicros
                    >= Math.min(2 * maxDelayMicros, MAX_EXPECTED_DELAY_MICROS)));
  }

  private void moveScan(long shardSequence, boolean scansTarget) {
    scanSequence = shardSequence;
    isScanningTarget = scansTarget;
    scannedTable = null;
    cursor = 0;
  }

  private static int getPageBytes(Table table) {
    return (int)
        Math.min(MAX_SCAN_PAGE_BYTES, SCAN_PAGE_ROW_COUNT * SamplingTasks.getMeanRowBytes(table));
  }

  private void compareKey(
      long shardSequence, ShardState shard, RowBlockReader row, long requestMicros) {
    int offset = row.getKeyOffset();
    byte[] key = Arrays.copyOfRange(row.getBuffer(), offset, offset + row.getKeyLength());
    StoredRow otherRow = findRow(shard, request.other(), key);
    otherLatestMicros = Math.max(otherLatestMicros, otherRow.orderMicros());
    if (rule.isMissed(findRow(shard, request.target(), key), otherRow)) {
      queue.add(new Entry(shardSequence, key, otherRow, requestMicros, context.nowMicros));
      context.queuedBytes += key.length + ENTRY_OVERHEAD_BYTES;
      scannedEntryCount += requestMicros == SCANNED ? 1 : 0;
    }
  }

  /**
   * Returns true if the target generation misses both the queued row of {@code entry} and the other
   * generation's current row. The queued row may have been erased or corrected since.
   */
  private boolean isStillMissed(Entry entry) {
    ShardState shard = ledShards.get(entry.shardSequence);
    if (shard == null) {
      return false;
    }
    StoredRow targetRow = findRow(shard, request.target(), entry.key);
    return rule.isMissed(targetRow, entry.row)
        && rule.isMissed(targetRow, findRow(shard, request.other(), entry.key));
  }

  private void releaseEntry(Entry entry) {
    context.queuedBytes -= entry.key.length + ENTRY_OVERHEAD_BYTES;
    scannedEntryCount -= entry.requestMicros == SCANNED ? 1 : 0;
  }

  private StoredRow findRow(
      ShardState shard, GenerationComparison.Generation generation, byte[] key) {
    return context.finder.findRow(shard.findRows(generation.sourceId()), key);
  }
}
