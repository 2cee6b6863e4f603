package dev.genlock.store.materialization;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.state.VersionScan;
import dev.genlock.store.table.Table;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows that a started view lacks, in the served or the staged data version. Writes and
 * removals keep all other rows current, so one scan of the source suffices.
 */
final class Backfill extends BackgroundTask {
  private final ShardTable.View view;
  private final int versionId;
  private final VersionScan scan;
  private final TransformPlan plan;

  Backfill(ShardContext shard, ShardTable.View view, int versionId) {
    super(shard, shard.node().backfillPacer);
    this.view = view;
    this.versionId = versionId;
    scan = new VersionScan(shard.state(), view.getSourceId(), versionId);
    plan = shard.node().generations.createBackfillPlan(view.getId());
  }

  /** Returns whether the view has a row for every row of its source, in both data versions. */
  static boolean isComplete(ShardState state, ShardTable.View view) {
    ShardTable source = Objects.requireNonNull(state.findTable(view.getSourceId()));
    return view.getRows().getRowCount() == source.getRows().getRowCount()
        && view.getStagedRowCount() == source.getStagedRowCount();
  }

  ShardTable.View getView() {
    return view;
  }

  int getVersionId() {
    return versionId;
  }

  @Override
  boolean isCostly() {
    return plan.isCostly();
  }

  @Override
  boolean hasReadAllPages() {
    return scan.isFinished();
  }

  @Override
  @Nullable Write readPage(int pageBytes, long nowMicros, Write.Callback callback) {
    NodeContext node = shard.node();
    RowBlockWriter page = node.clearScannedRows();
    scan.readPage(pageBytes, view.getSourceId(), page);
    Table viewRows = shard.state().findRows(getViewTableId());
    prefetchRows(viewRows, page);
    RowBlockWriter missingRows = node.clearExpandedRows();
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      if (!contains(viewRows, row)) {
        missingRows.append(row.getTableId(), row);
      }
    }
    if (missingRows.size() == 0) {
      return null;
    }
    return new Write(missingRows.toByteArray(), Write.Kind.BACKFILL, 0, _ -> plan, 0, callback);
  }

  /** A key that was written since the scan has its row, and one that was removed needs none. */
  @Override
  void addRows(Write write, RowBlockWriter expandedRows, long nowMicros) {
    int viewTableId = getViewTableId();
    Table sourceRows = shard.state().findRows(scan.getTableId());
    Table viewRows = shard.state().findRows(viewTableId);
    for (RowBlockReader row = expandedRows.createReader(); row.next(); ) {
      if (RowExpander.isViewRow(row.getTableId())
          && !contains(viewRows, row)
          && contains(sourceRows, row)) {
        shard.node().entry.addBackfillRow(viewTableId, row);
      }
    }
  }

  private int getViewTableId() {
    return TableIds.isStaged(scan.getTableId()) ? TableIds.toStaged(view.getId()) : view.getId();
  }

  private void prefetchRows(@Nullable Table rows, RowBlockWriter keys) {
    for (RowBlockReader key = keys.createReader(); rows != null && key.next(); ) {
      shard.state().getPrefetcher().addKey(rows, key.computeKeyHash());
    }
    shard.state().getPrefetcher().flush();
  }

  private static boolean contains(@Nullable Table rows, RowBlockReader key) {
    return rows != null
        && rows.contains(
            key.computeKeyHash(), key.getBuffer(), key.getKeyOffset(), key.getKeyLength());
  }
}
