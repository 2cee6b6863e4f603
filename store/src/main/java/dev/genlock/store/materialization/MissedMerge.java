package dev.genlock.store.materialization;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowOrder;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.state.VersionScan;
import java.util.ArrayDeque;

/**
 * Copies the rows of a served table and of archives to the staged table, in a shard that a forced
 * recovery has taken back to before a switch. The staged version's rows were lost with the other
 * replicas, so the shard keeps its older ones, as for any lost write. It takes no other rows
 * meanwhile, and a new primary starts again.
 */
final class MissedMerge {
  private final ShardState state;
  private final NodeContext node;
  private final IndexedSource source;
  private final ArrayDeque<ArchiveInput> archives = new ArrayDeque<>();

  /** Computes the derived columns, which archives lack. */
  private final WriteQueue archivedRows;

  private final long stagedMicros;
  private final VersionScan scan;
  private final int stagedTableId;
  private final long afterMicros;

  /** The rows of {@code scan} that are ordered after {@code afterMicros} are copied. */
  private record ArchiveInput(VersionScan scan, long afterMicros) {}

  MissedMerge(ShardContext shard, IndexedSource source, ShardTable table) {
    this.source = source;
    state = shard.state();
    node = shard.node();
    archivedRows =
        new WriteQueue(
            shard, BackgroundTask.MAX_PAGES_PER_ENTRY * node.limits.backfillBytes(), null);
    scan = new VersionScan(state, source.getId(), table.getVersionId());
    stagedTableId = TableIds.toStaged(source.getId());
    long servedMicros = findAsOfMicros(source, table.getVersionId());
    stagedMicros = findAsOfMicros(source, table.getStagedVersionId());
    boolean restoresArchive = false;
    for (DataVersion version : source.generation().dataVersions()) {
      if (version.tableId() == table.getStagedVersionId()) {
        restoresArchive = state.findArchive(version.restoredTableId()) != null;
        addArchive(version.restoredTableId(), Long.MIN_VALUE);
      } else if (servedMicros > stagedMicros) {
        long writtenAfterMicros = Math.max(version.asOfMicros(), stagedMicros);
        addArchive(version.tableId(), writtenAfterMicros);
        addArchive(version.restoredTableId(), writtenAfterMicros);
      }
    }
    // Such a switch undoes a load, whose rows would pass for written ones or replace restored ones.
    afterMicros =
        restoresArchive || servedMicros > stagedMicros
            ? Math.max(servedMicros, stagedMicros)
            : Long.MIN_VALUE;
  }

  /** Omits the rows whose successors an earlier retention may have expired. */
  private void addArchive(int versionId, long writtenAfterMicros) {
    Long floorMicros = source.generation().expiredBeforeMicros();
    long copiedAfterMicros =
        floorMicros == null || floorMicros <= writtenAfterMicros
            ? writtenAfterMicros
            : floorMicros - 1;
    if (state.findArchive(versionId) != null) {
      archives.add(new ArchiveInput(new VersionScan(state, 0, versionId), copiedAfterMicros));
    }
  }

  /** Returns {@code Long.MIN_VALUE} for a version that has expired. */
  private static long findAsOfMicros(IndexedSource source, int versionId) {
    return source.generation().dataVersions().stream()
        .filter(version -> version.tableId() == versionId)
        .mapToLong(DataVersion::asOfMicros)
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  boolean isFinished() {
    return scan.isFinished() && archives.isEmpty() && archivedRows.isEmpty();
  }

  /**
   * Adds the next page to the node's entry. Served records keep their derived columns.
   *
   * @param canCompute whether the shard's views are compiled, which archived rows wait for
   */
  void addPage(int pageBytes, boolean canCompute) {
    if (!scan.isFinished()) {
      addRows(readPage(scan, afterMicros, pageBytes));
      return;
    } else if (!canCompute) {
      return;
    }
    if (archivedRows.isEmpty()) {
      ArchiveInput input = archives.getFirst();
      RowBlockWriter rows = readPage(input.scan, input.afterMicros, pageBytes);
      if (input.scan.isFinished()) {
        archives.removeFirst();
      }
      if (rows.size() > 0) {
        archivedRows.add(
            Write.createCopy(
                rows.toByteArray(), Write.Kind.COPY, node.generations, 0, (_, _) -> {}));
      }
    }
    if (archivedRows.isReady()) {
      archivedRows.addSlice(
          new WorkBudget(pageBytes, node.loop.getNanoTime() + EntryProducer.MAX_STEP_NANOS),
          (_, rows) -> addRows(rows));
    }
  }

  private RowBlockWriter readPage(VersionScan input, long copiedAfterMicros, int pageBytes) {
    RowBlockWriter page = node.clearScannedRows();
    input.readPage(pageBytes, source.served().tableId(), page);
    RowBlockWriter copiedRows = node.clearExpandedRows();
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      if (RowTrailer.getOrderMicros(row.getBuffer(), row.getRowOffset(), row.getRowLength())
          > copiedAfterMicros) {
        copiedRows.append(row.getTableId(), row);
      }
    }
    return copiedRows;
  }

  private void addRows(RowBlockWriter rows) {
    EntryBuilder entry = node.entry;
    for (RowBlockReader row = rows.createReader(); row.next(); ) {
      byte[] buffer = row.getBuffer();
      int offset = row.getRowOffset();
      int length = row.getRowLength();
      long keyHash = row.computeKeyHash();
      boolean isRevoked =
          RowTrailer.getOrderMicros(buffer, offset, length) > stagedMicros
              && entry.findCurrentRow(state, source.getId(), keyHash, row)
              && RowOrder.isRevoked(
                  buffer,
                  offset,
                  length,
                  entry.currentRow,
                  entry.currentOffset,
                  entry.currentLength);
      if (!isRevoked
          && (!entry.findCurrentRow(state, stagedTableId, keyHash, row)
              || RowOrder.compare(
                      buffer,
                      offset,
                      length,
                      entry.currentRow,
                      entry.currentOffset,
                      entry.currentLength)
                  > 0)) {
        entry.addSourceRow(stagedTableId, keyHash, row, buffer, offset, length);
      }
    }
  }
}
