package dev.genlock.store.node;

import static dev.genlock.protocol.control.SourceComparison.TOLERANCE_MICROS;
import static dev.genlock.protocol.control.SourceComparison.isAhead;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Proves in one shard that a target generation holds every row of another one, or finds the oldest
 * and the newest row that it has missed.
 *
 * <p>One scan compares all keys, and every write to either table compares its key again. A row that
 * the target lacks waits in a queue, because a producer that writes both generations has rows in
 * flight, and is missed if the tolerance passes first. Only the newest missed row is kept. The scan
 * is repeated when the target receives that row, when a table is replaced, and when the queue had
 * no room for a row.
 *
 * <p>A stored row does not say whether the initial load wrote it. So the first scan collects the
 * old keys that only the other generation holds, and any that appear later are required. A
 * session's backlog may precede the request that announces it, so that request repeats the
 * collection.
 */
final class TableComparison {
  private static final long NONE = Long.MIN_VALUE;
  private static final int SCAN_PAGE_ROW_COUNT = 512;
  private static final int MAX_SCAN_PAGE_BYTES = 1 << 20;
  private static final long QUEUED_ROW_OVERHEAD_BYTES = 96;
  private static final long MAX_FILTER_BYTES = 16 << 20;

  /** The memory and buffers that the comparisons of one node share. */
  static final class Resources {
    private final long maxQueuedBytes;
    private final StoredRow.Finder finder = new StoredRow.Finder();
    private final RowBlockWriter page = new RowBlockWriter();
    private final KeyFilter.Budget filterBudget = new KeyFilter.Budget(MAX_FILTER_BYTES);
    private long queuedBytes;

    Resources(long maxQueuedBytes) {
      this.maxQueuedBytes = maxQueuedBytes;
    }
  }

  /** A row of the other generation that the target has lacked since {@code foundMicros}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record LackedRow(byte[] key, StoredRow row, long foundMicros, boolean scanned) {
    long getByteCount() {
      return key.length + QUEUED_ROW_OVERHEAD_BYTES;
    }
  }

  private enum ScanPhase {
    OTHER_TABLE,
    /** Finds the keys that a replace load has deleted from the other table. */
    TARGET_TABLE,
    FINISHED
  }

  private final ShardState state;
  private final Resources resources;
  private final ArrayDeque<LackedRow> queue = new ArrayDeque<>();
  private final KeyFilter historyKeys;
  private boolean scanCollectsHistory = true;
  private boolean hasUndecidedHistory;
  private boolean hasUncollectedKeys;
  private GenerationComparison target;
  private GenerationComparison other;
  private @Nullable Table targetRows;
  private @Nullable Table otherRows;
  private ScanPhase phase = ScanPhase.OTHER_TABLE;
  private long cursor;
  private int queuedScannedRowCount;
  private long newestQueuedMicros = NONE;
  private long overflowMicros = NONE;
  private @Nullable LackedRow newestMissed;
  private long oldestMissedMicros = Long.MAX_VALUE;
  private long matchedMicros = NONE;

  TableComparison(
      ShardState state,
      Resources resources,
      GenerationComparison target,
      GenerationComparison other) {
    this.state = state;
    this.resources = resources;
    this.target = target;
    this.other = other;
    historyKeys = new KeyFilter(resources.filterBudget);
  }

  /** Takes the parameters of a later request. */
  void updateRequest(GenerationComparison newTarget, GenerationComparison newOther) {
    boolean changesRequiredRows =
        newTarget.replacedMicros() != target.replacedMicros()
            || newTarget.olderFloorMicros() != target.olderFloorMicros()
            || newTarget.loadNumber() != target.loadNumber()
            || newOther.loadNumber() != other.loadNumber()
            || newOther.replacedMicros() != other.replacedMicros()
            || newOther.initialLoadMicros() != other.initialLoadMicros()
            || newOther.historyMicros() != other.historyMicros()
            || newOther.deletionMicros() != other.deletionMicros();
    boolean decidesHistory =
        hasUndecidedHistory && newTarget.missedFromMicros() > target.missedFromMicros();
    hasUndecidedHistory &= !decidesHistory;
    boolean collectsBacklog = hasUncollectedKeys && newOther.backlogToken() != other.backlogToken();
    hasUncollectedKeys &= !collectsBacklog;
    scanCollectsHistory |=
        decidesHistory
            || collectsBacklog
            || newOther.historyMicros() != other.historyMicros()
            || newTarget.loadNumber() != target.loadNumber()
            || (other.receivesHistory() && (changesRequiredRows || phase == ScanPhase.OTHER_TABLE));
    target = newTarget;
    other = newOther;
    if (changesRequiredRows || decidesHistory || collectsBacklog) {
      reset();
    }
  }

  /** Forgets all results, and releases the memory of the queue. */
  void reset() {
    while (!queue.isEmpty()) {
      removeFirstRow();
    }
    newestMissed = null;
    oldestMissedMicros = Long.MAX_VALUE;
    overflowMicros = NONE;
    restartScan();
  }

  /** Ends the comparison. */
  void releaseMemory() {
    reset();
    historyKeys.releaseMemory();
  }

  /** Compares a key that was written to either table. */
  void compareWrittenKey(byte[] key, long nowMicros) {
    refreshTables();
    compareKey(key, nowMicros, false);
  }

  /** Removes the queued rows that have arrived or are missed, and returns their count. */
  int resolveQueuedRows(int maxRowCount, long nowMicros) {
    refreshTables();
    if (newestMissed != null && !isStillLacked(newestMissed)) {
      newestMissed = null;
      oldestMissedMicros = Long.MAX_VALUE;
      restartScan();
    }
    int rowCount = 0;
    for (; rowCount < maxRowCount && !queue.isEmpty(); rowCount++) {
      LackedRow lacked = queue.getFirst();
      if (isStillLacked(lacked)) {
        if (!isAhead(nowMicros, lacked.foundMicros)) {
          break;
        }
        oldestMissedMicros = Math.min(oldestMissedMicros, lacked.row.eventMicros());
        if (!isCoveredByMissedRow(lacked.row)) {
          newestMissed = lacked;
        }
      }
      removeFirstRow();
    }
    return rowCount;
  }

  /** Compares the next page of the scan, if it can advance, and returns the count of its rows. */
  int scanPage(long nowMicros) {
    refreshTables();
    if (overflowMicros != NONE && isAhead(nowMicros, overflowMicros)) {
      overflowMicros = NONE;
    }
    if (overflowMicros != NONE || queuedScannedRowCount >= SCAN_PAGE_ROW_COUNT || !hasRoom(2)) {
      return 0;
    }
    RowBlockWriter page = resources.page;
    page.clear();
    while (phase != ScanPhase.FINISHED && page.size() == 0) {
      Table table = phase == ScanPhase.OTHER_TABLE ? otherRows : targetRows;
      cursor = table == null ? Table.SCAN_END : table.scan(cursor, getPageBytes(table), 0, page);
      if (cursor == Table.SCAN_END) {
        cursor = 0;

        phase =
            phase == ScanPhase.OTHER_TABLE && other.deletionMicros() != NONE
                ? ScanPhase.TARGET_TABLE
                : ScanPhase.FINISHED;
      }
    }
    for (RowBlockReader rows = page.createReader(); rows.next(); ) {
      compareKey(copyKey(rows), nowMicros, true);
    }
    scanCollectsHistory &= phase == ScanPhase.OTHER_TABLE;
    return page.getRowCount();
  }

  boolean hasWork() {
    return phase != ScanPhase.FINISHED || !queue.isEmpty();
  }

  GenerationComparison.Difference getDifference() {
    refreshTables();
    long missedMicros = newestMissed == null ? NONE : newestMissed.row.eventMicros();
    return new GenerationComparison.Difference(
        other.sourceId(),
        raiseAboveSnapshot(oldestMissedMicros),
        raiseAboveSnapshot(missedMicros),
        raiseAboveSnapshot(Math.max(missedMicros, newestQueuedMicros)),
        matchedMicros,
        phase == ScanPhase.FINISHED && queuedScannedRowCount == 0);
  }

  long getInFlightSinceMicros() {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.getFirst().foundMicros;
  }

  static byte[] copyKey(RowBlockReader row) {
    int offset = row.getKeyOffset();
    return Arrays.copyOfRange(row.getBuffer(), offset, offset + row.getKeyLength());
  }

  private static int getPageBytes(Table table) {
    return (int)
        Math.min(MAX_SCAN_PAGE_BYTES, SCAN_PAGE_ROW_COUNT * SamplingTasks.getMeanRowBytes(table));
  }

  /** A switch of data versions or a snapshot replaces a table without a write. */
  @SuppressWarnings("ReferenceEquality")
  private void refreshTables() {
    Table newTargetRows = state.findRows(target.sourceId());
    Table newOtherRows = state.findRows(other.sourceId());
    boolean isReplaced =
        (targetRows != null && targetRows != newTargetRows)
            || (otherRows != null && otherRows != newOtherRows);
    boolean isCreated = targetRows != newTargetRows || otherRows != newOtherRows;
    scanCollectsHistory |= targetRows != null && targetRows != newTargetRows;
    targetRows = newTargetRows;
    otherRows = newOtherRows;
    if (isReplaced) {
      reset();
    } else if (isCreated) {
      restartScan();
    }
  }

  private void restartScan() {
    phase = ScanPhase.OTHER_TABLE;
    cursor = 0;
  }

  private void compareKey(byte[] key, long nowMicros, boolean scanned) {
    StoredRow targetRow = findTargetRow(key);
    StoredRow otherRow = findOtherRow(key, targetRow);
    if (targetRow.isProduced() && otherRow.isPresent()) {
      matchedMicros = Math.max(matchedMicros, targetRow.eventMicros());
    }
    if (scanCollectsHistory || other.receivesHistory()) {
      collectHistoryKey(key, targetRow, otherRow);
    } else if (otherRow.isPresent()
        && mayBeHistory(targetRow, otherRow)
        && !historyKeys.mayContainKey(key)) {
      hasUncollectedKeys = true;
    }
    boolean isLacked =
        isAhead(otherRow.eventMicros(), targetRow.eventMicros())
            || (raiseAboveSnapshot(otherRow.eventMicros()) >= target.missedFromMicros()
                && !replacesRow(targetRow, otherRow));
    if (!isLacked || !isRequired(key, targetRow, otherRow)) {
      return;
    }
    if (isCoveredByMissedRow(otherRow)) {
      oldestMissedMicros = Math.min(oldestMissedMicros, otherRow.eventMicros());
    } else if (scanned || hasRoom(newestMissed == null ? 1 : 4)) {
      LackedRow lacked = new LackedRow(key, otherRow, nowMicros, scanned);
      queue.add(lacked);
      newestQueuedMicros = Math.max(newestQueuedMicros, otherRow.eventMicros());
      resources.queuedBytes += lacked.getByteCount();
      queuedScannedRowCount += scanned ? 1 : 0;
    } else {
      overflowMicros = nowMicros;
      restartScan();
    }
  }

  /**
   * Returns whether the node's queues hold less than the limit over {@code divisor}. Targets that
   * have missed rows already get the least, so that abandoned generations leave room for others.
   */
  private boolean hasRoom(int divisor) {
    return resources.queuedBytes < resources.maxQueuedBytes / divisor;
  }

  private boolean isCoveredByMissedRow(StoredRow row) {
    return newestMissed != null && row.eventMicros() <= newestMissed.row.eventMicros();
  }

  private void removeFirstRow() {
    LackedRow lacked = queue.removeFirst();
    resources.queuedBytes -= lacked.getByteCount();
    queuedScannedRowCount -= lacked.scanned ? 1 : 0;
    newestQueuedMicros = queue.isEmpty() ? NONE : newestQueuedMicros;
  }

  /** A row that has expired in the other generation stays lacked while the target holds its key. */
  private boolean isStillLacked(LackedRow lacked) {
    StoredRow targetRow = findTargetRow(lacked.key);
    StoredRow otherRow = findOtherRow(lacked.key, targetRow);
    if (!otherRow.isPresent() && targetRow.isPresent()) {
      otherRow = lacked.row;
    }
    return !replacesRow(targetRow, lacked.row) && isRequired(lacked.key, targetRow, otherRow);
  }

  private static boolean replacesRow(StoredRow targetRow, StoredRow otherRow) {
    return !isAhead(otherRow.eventMicros(), targetRow.eventMicros())
        && (targetRow.isProduced() || (targetRow.deleted() && otherRow.deleted()));
  }

  private boolean isRequired(byte[] key, StoredRow targetRow, StoredRow otherRow) {
    long eventMicros = otherRow.eventMicros();
    return !(targetRow.deleted() && otherRow.deleted())
        && !(targetRow.corrected()
            && otherRow.corrected()
            && !isAhead(otherRow.statedEventMicros(), targetRow.statedEventMicros()))
        && eventMicros > target.expiredMicros()
        && (eventMicros > target.replacedMicros()
            || (isOtherLoadLater() && eventMicros <= other.replacedMicros()))
        && (other.sourceId() < target.sourceId()
            ? eventMicros > target.olderFloorMicros()
            : !mayBeHistory(targetRow, otherRow) || !historyKeys.mayContainKey(key));
  }

  private boolean mayBeHistory(StoredRow targetRow, StoredRow otherRow) {
    return other.sourceId() > target.sourceId()
        && !targetRow.isPresent()
        && otherRow.eventMicros() <= other.historyMicros()
        // Each snapshot creates its rows again, so their created times say nothing.
        && (otherRow.eventMicros() <= other.replacedMicros()
            || otherRow.createdMicros() <= other.initialLoadMicros());
  }

  /** A key is undecided while the registry's record of missed rows may refer to it. */
  private void collectHistoryKey(byte[] key, StoredRow targetRow, StoredRow otherRow) {
    if (other.sourceId() > target.sourceId()
        && !targetRow.isPresent()
        && otherRow.isPresent()
        && otherRow.eventMicros() <= other.historyMicros()) {
      if (raiseAboveSnapshot(otherRow.eventMicros()) < target.missedFromMicros()) {
        historyKeys.addKey(key);
      } else {
        hasUndecidedHistory = true;
      }
    }
  }

  private boolean isOtherLoadLater() {
    return other.loadNumber() > target.loadNumber()
        || other.replacedMicros() > target.replacedMicros();
  }

  /**
   * Dates a backdated row of a later load after the target's snapshot, because the registry counts
   * every earlier row as decided by that snapshot.
   */
  private long raiseAboveSnapshot(long eventMicros) {
    return eventMicros == NONE ? NONE : Math.max(eventMicros, target.replacedMicros() + 1);
  }

  private StoredRow findTargetRow(byte[] key) {
    return resources.finder.findRow(targetRows, key);
  }

  /**
   * A replace load deletes a key without a tombstone, so this returns one in its place. An export
   * that only drops keys has no later as-of time, so it also deletes the rows of an earlier load.
   */
  private StoredRow findOtherRow(byte[] key, StoredRow targetRow) {
    StoredRow row = resources.finder.findRow(otherRows, key);
    long targetMicros = targetRow.eventMicros();
    long deletionMicros = other.deletionMicros();
    if (!row.deleted()
        || row.eventMicros() > deletionMicros
        || deletionMicros == NONE
        || targetMicros < other.expiredMicros()) {
      return row;
    }
    if (targetMicros <= target.replacedMicros() && target.loadNumber() < other.loadNumber()) {
      long afterLoadMicros = Math.max(target.replacedMicros(), targetMicros + TOLERANCE_MICROS) + 1;
      return StoredRow.createTombstone(Math.max(deletionMicros, afterLoadMicros));
    }
    return targetMicros <= deletionMicros ? StoredRow.createTombstone(deletionMicros) : row;
  }
}
