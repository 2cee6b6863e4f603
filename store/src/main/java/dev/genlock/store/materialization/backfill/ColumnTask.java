package dev.genlock.store.materialization.backfill;

import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.materialization.write.BackfillPacer;
import dev.genlock.store.materialization.write.BackgroundTask;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.state.VersionScan;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a source's served and staged records that adds or removes derived columns. Writes
 * keep all other records right, also those of a version that is staged later.
 */
public abstract sealed class ColumnTask extends BackgroundTask permits Backfill, ColumnRemoval {
  public final int sourceId;
  public final Set<Long> columnIds;
  final DerivedColumnWriter record = new DerivedColumnWriter();
  private final TableCommand.Kind completionKind;
  private final ArrayDeque<VersionScan> scans = new ArrayDeque<>();
  private long scannedRowCount;

  ColumnTask(
      ShardContext shard,
      int sourceId,
      Set<Long> columnIds,
      TableCommand.Kind completionKind,
      @Nullable BackfillPacer workerPacer) {
    super(shard, workerPacer);
    this.sourceId = sourceId;
    this.columnIds = columnIds;
    this.completionKind = completionKind;
    ShardTable source = Objects.requireNonNull(shard.state().findTable(sourceId));
    scans.add(new VersionScan(shard.state(), sourceId, source.getVersionId()));
    if (source.getStagedVersionId() != 0) {
      scans.add(new VersionScan(shard.state(), sourceId, source.getStagedVersionId()));
    }
  }

  public final long getScannedRowCount() {
    return scannedRowCount;
  }

  /** Adds the commands that record its end to the entry. Requires {@link #isFinished}. */
  public final void addCompletion() {
    for (long columnId : columnIds) {
      shard.node().entry.addCommand(new TableCommand(completionKind, sourceId, columnId));
    }
  }

  @Override
  public final boolean hasReadAllPages() {
    return scans.isEmpty();
  }

  /** Returns the next records, whose table id is that of their data version. */
  final RowBlockWriter scanPage(int pageBytes) {
    RowBlockWriter page = shard.node().clearScannedRows();
    VersionScan scan = scans.getFirst();
    // A rollback computes the columns of archived rows.
    boolean isArchived = TableIds.isArchive(scan.getTableId());
    if (!isArchived) {
      scan.readPage(pageBytes, scan.getVersionId(), page);
      scannedRowCount += page.getRowCount();
    }
    if (isArchived || scan.isFinished()) {
      scans.removeFirst();
    }
    return page;
  }

  /** Returns the {@link TableIds id} under which entries hold the records of a version now. */
  final int getTableId(int versionId) {
    return new VersionScan(shard.state(), sourceId, versionId).getTableId();
  }
}
