package dev.genlock.store.materialization.retention;

import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.row.EntryBuilder;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.state.VersionScan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Removes a shard's erased and expired rows, by scanning its source tables. {@code RowFilter}
 * admits no such row, so one scan that starts after an erasure completes it.
 */
public final class Sweeper {
  /**
   * An archive's removals take memory until it is purged, so each purge should finish most of those
   * that it reads.
   */
  private static final int MAX_CONCURRENT_ERASURE_SCAN_COUNT = 16;

  private static final long MAX_SCAN_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ShardContext shard;
  private final NodeContext node;
  private final ArrayDeque<VersionScan> erasureScans = new ArrayDeque<>();
  private final ArrayDeque<VersionScan> waitingErasureScans = new ArrayDeque<>();
  private final ArrayDeque<VersionScan> expiryScans = new ArrayDeque<>();

  /** When each source with a retention was last scanned. */
  private final Map<Integer, Long> scanStartNanosBySourceId = new TreeMap<>();

  /** The epoch that {@link #erasureScans} complete, or 0. */
  private long erasureEpoch;

  public Sweeper(ShardContext shard) {
    this.shard = shard;
    node = shard.node();
  }

  /** Makes the rows of {@code sources} expire, and no others. */
  public void updateSources(List<IndexedSource> sources, long nowNanos) {
    Map<Integer, Long> previous = Map.copyOf(scanStartNanosBySourceId);
    scanStartNanosBySourceId.clear();
    for (IndexedSource source : sources) {
      if (source.generation().definition().retention() != null) {
        scanStartNanosBySourceId.put(
            source.getId(),
            previous.getOrDefault(source.getId(), nowNanos - MAX_SCAN_INTERVAL_NANOS));
      }
    }
    if (scanStartNanosBySourceId.isEmpty()) {
      expiryScans.clear();
    }
  }

  /** Starts the expiry scans that are due. */
  public void tick(long nowNanos) {
    for (Map.Entry<Integer, Long> last : scanStartNanosBySourceId.entrySet()) {
      IndexedSource source = node.generations.findSource(last.getKey());
      Duration retention = source == null ? null : source.generation().definition().retention();
      if (source != null
          && retention != null
          && nowNanos - last.getValue()
              >= source.generation().definition().computeExpiryScanIntervalNanos()
          && expiryScans.stream()
              .noneMatch(scan -> scan.getVersionId() == source.served().tableId())) {
        last.setValue(nowNanos);
        expiryScans.add(new VersionScan(shard.state(), source.getId(), source.served().tableId()));
      }
    }
  }

  public boolean hasExecutedAllErasures() {
    return shard.state().getErasedEpoch() >= node.erasures.getNewestEpoch();
  }

  public boolean hasWork() {
    return !expiryScans.isEmpty() || !hasExecutedAllErasures();
  }

  /** Adds the removals of a few pages to the entry, which must not write any source row yet. */
  public void addRemovals(int pageBytes, WorkBudget budget, long nowMicros) {
    if (erasureEpoch == 0 && !hasExecutedAllErasures()) {
      startErasure();
    }
    // Only erasure scans read archives. One that waits for the disk must not delay the others by a
    // round, so the step ends when all of them have waited in succession.
    int waitingScanCount = 0;
    while ((waitingScanCount < erasureScans.size() || !expiryScans.isEmpty())
        && !budget.isExhausted()
        && node.sweepPacer.tryBeginPage(node.loop.getNanoTime())) {
      sweepPage(expiryScans, pageBytes, budget, nowMicros);
      waitingScanCount =
          sweepPage(erasureScans, pageBytes, budget, nowMicros) ? 0 : waitingScanCount + 1;
      admitErasureScans();
      long nowNanos = node.loop.getNanoTime();
      node.sweepPacer.endPage(nowNanos);
      budget.checkTime(nowNanos);
    }
    if (erasureEpoch != 0 && erasureScans.isEmpty()) {
      node.entry.addCommand(new TableCommand(TableCommand.Kind.COMPLETE_ERASURES, 0, erasureEpoch));
      erasureEpoch = 0;
    }
  }

  /** The rows of a source that the image lacks leave with its table, which must precede the end. */
  private void startErasure() {
    erasureEpoch = node.erasures.getNewestEpoch();
    for (VersionScan scan : VersionScan.listAll(shard.state())) {
      IndexedSource source = node.generations.findSourceOfVersion(scan.getVersionId());
      if (source == null
          || node.erasures.hasErasuresAfter(
              source.generation().definition(), shard.state().getErasedEpoch())) {
        waitingErasureScans.add(scan);
      }
    }
    admitErasureScans();
  }

  private void admitErasureScans() {
    while (erasureScans.size() < MAX_CONCURRENT_ERASURE_SCAN_COUNT
        && !waitingErasureScans.isEmpty()) {
      erasureScans.add(waitingErasureScans.remove());
    }
  }

  /** Sweeps one page of the scan whose turn it is, and returns false if that must wait. */
  @SuppressWarnings("ReferenceEquality")
  private boolean sweepPage(
      ArrayDeque<VersionScan> scans, int pageBytes, WorkBudget budget, long nowMicros) {
    VersionScan scan = scans.pollFirst();
    if (scan == null) {
      return true;
    }
    int tableId = scan.getTableId();
    IndexedSource source = node.generations.findSourceOfVersion(scan.getVersionId());
    boolean isErasure = scans == erasureScans;
    if (source == null) {
      boolean awaitsDrop = isErasure && !TableIds.isArchive(tableId);
      if (awaitsDrop) {
        scans.add(scan);
      }
      return !awaitsDrop;
    }
    if (!isErasure && TableIds.isArchive(tableId)) {
      // An archive is deleted whole, and a rollback skips its expired rows.
      return true;
    }
    RowBlockWriter page = node.clearScannedRows();
    boolean hasRows = scan.readPage(pageBytes, tableId, page);
    if (!scan.isFinished()) {
      scans.add(scan);
    }
    budget.spend(page.size(), 0);
    long floorMicros =
        isErasure
            ? Long.MIN_VALUE
            : source
                .generation()
                .getRemovalFloorMicros(node.limitRemovalTime.applyAsLong(nowMicros));
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      Erasure erasure = isErasure ? source.findErasure(node.erasures, row) : null;
      if (isRemoved(
          row.getBuffer(), row.getRowOffset(), row.getRowLength(), erasure, floorMicros)) {
        int bytesBefore = node.entry.getRowBytes();
        removeRow(
            tableId,
            row,
            ErasureIndex.findPlaceholder(
                erasure, row.getBuffer(), row.getRowOffset(), row.getRowLength()));
        if (tableId == source.getId()) {
          removeStagedRow(source, row, erasure, floorMicros);
        }
        budget.spend(0, node.entry.getRowBytes() - bytesBefore);
      } else if (isErasure && !source.otherEntities().isEmpty()) {
        int bytesBefore = node.entry.getRowBytes();
        eraseKeyColumns(source, tableId, row);
        if (tableId == source.getId()) {
          eraseKeyColumns(source, TableIds.toStaged(tableId), row);
        }
        budget.spend(0, node.entry.getRowBytes() - bytesBefore);
      }
    }
    return hasRows;
  }

  /** Nulls the erased ids of other groupings in the event that has the key of {@code row}. */
  private void eraseKeyColumns(IndexedSource source, int tableId, RowBlockReader row) {
    EntryBuilder entry = node.entry;
    if (TableIds.isArchive(tableId)) {
      byte[] erased = node.keyColumnEraser.eraseKeyColumns(source, row, false);
      if (erased != null) {
        // The two rows differ in their null bitmaps, which precede the first slot.
        entry.removeArchivedRow(tableId, row, source.layout().getSlotOffset(0));
        entry.addArchivedRow(TableIds.getBaseId(tableId), row, erased, 0, erased.length);
      }
    } else if (entry.findCurrentRow(shard.state(), tableId, row.computeKeyHash(), row)) {
      // An expiry in this entry may have removed the scanned row.
      RowBlockWriter block = new RowBlockWriter();
      block.append(tableId, row, entry.currentRow, entry.currentOffset, entry.currentLength);
      RowBlockReader current = block.createReader();
      current.next();
      byte[] erased = node.keyColumnEraser.eraseKeyColumns(source, current, true);
      if (erased != null) {
        entry.addSourceRow(tableId, row.computeKeyHash(), row, erased, 0, erased.length);
      }
    }
  }

  /** Keeps a switch from restoring a row that has just left the served version. */
  private void removeStagedRow(
      IndexedSource source, RowBlockReader key, @Nullable Erasure erasure, long floorMicros) {
    EntryBuilder entry = node.entry;
    int tableId = TableIds.toStaged(source.getId());
    if (entry.findCurrentRow(shard.state(), tableId, key.computeKeyHash(), key)
        && isRemoved(
            entry.currentRow, entry.currentOffset, entry.currentLength, erasure, floorMicros)) {
      removeRow(
          tableId,
          key,
          ErasureIndex.findPlaceholder(
              erasure, entry.currentRow, entry.currentOffset, entry.currentLength));
    }
  }

  private void removeRow(int tableId, RowBlockReader row, byte @Nullable [] placeholder) {
    if (placeholder == null) {
      node.entry.removeRow(tableId, row);
    } else if (TableIds.isArchive(tableId)) {
      node.entry.removeRow(tableId, row);
      node.entry.addArchivedRow(
          TableIds.getBaseId(tableId), row, placeholder, 0, placeholder.length);
    } else {
      node.entry.addSourceRow(
          tableId, row.computeKeyHash(), row, placeholder, 0, placeholder.length);
    }
  }

  private static boolean isRemoved(
      byte[] row, int offset, int length, @Nullable Erasure erasure, long floorMicros) {
    return RowTrailer.getExpiryMicros(row, offset, length) < floorMicros
        || (erasure != null && ErasureIndex.isErased(erasure, row, offset, length));
  }
}
