package dev.genlock.store.materialization.dataversion;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.row.LegacyCorrections;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.BackgroundTask;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.materialization.write.WriteQueue;
import dev.genlock.store.state.MergeInput;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import java.util.ArrayDeque;

/**
 * Copies the rows of a served table and of archives to the staged table, in a shard that a forced
 * recovery has taken back to before a switch. The staged version's rows were lost with the other
 * replicas, so the shard keeps its older ones, as for any lost write. It takes no other rows
 * meanwhile, and a new primary starts again.
 */
public final class MissedMerge {
  private final ShardState state;
  private final NodeContext node;
  private final IndexedSource source;
  private final ArrayDeque<MergeInput> archives = new ArrayDeque<>();

  /** Computes the derived columns, which archives lack. */
  private final WriteQueue archivedRows;

  private final MergeInput servedRows;

  MissedMerge(ShardContext shard, IndexedSource source, ShardTable table) {
    this.source = source;
    state = shard.state();
    node = shard.node();
    archivedRows =
        new WriteQueue(
            shard, BackgroundTask.MAX_PAGES_PER_ENTRY * node.limits.backfillBytes(), null);

    archives.addAll(
        MergeInput.listInputs(
            state, source.generation(), table.getVersionId(), table.getStagedVersionId()));
    servedRows = archives.removeFirst();
  }

  boolean isFinished() {
    return servedRows.scan().isFinished() && archives.isEmpty() && archivedRows.isEmpty();
  }

  /**
   * Adds the next page to the node's entry. Served records keep their derived columns.
   *
   * @param canCompute whether the shard's views are compiled, which archived rows wait for
   */
  public void addPage(int pageBytes, boolean canCompute) {
    if (!servedRows.scan().isFinished()) {
      addRows(readPage(servedRows, pageBytes));
      return;
    } else if (!canCompute) {
      return;
    }
    if (archivedRows.isEmpty()) {
      MergeInput input = archives.getFirst();
      RowBlockWriter rows = readPage(input, pageBytes);
      if (input.scan().isFinished()) {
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
          new WorkBudget(pageBytes, node.loop.getNanoTime() + WorkBudget.MAX_STEP_NANOS),
          (_, rows) -> addRows(rows));
    }
  }

  private RowBlockWriter readPage(MergeInput input, int pageBytes) {
    RowBlockWriter page = node.clearScannedRows();
    input.scan().readPage(pageBytes, source.served().tableId(), page);
    RowBlockWriter copiedRows = node.clearExpandedRows();
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      if (input.includesRow(row)) {
        copiedRows.append(row.getTableId(), row);
      } else if (input.equals(servedRows)) {
        LegacyCorrections.appendRevokedTimes(source, row, copiedRows);
      }
    }
    return copiedRows;
  }

  private void addRows(RowBlockWriter rows) {
    for (RowBlockReader row = rows.createReader(); row.next(); ) {
      node.router.addUnfilteredRow(state, source, row);
    }
  }
}
