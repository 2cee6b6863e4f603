package dev.genlock.store.materialization.row;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.LegacyTrailer;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a write may still take effect, and passes its expanded rows to the {@link
 * DataVersionRouter}. It records in the write which of them were superseded.
 */
public final class RowMerger {
  private final GenerationIndex generations;
  private final DataVersionRouter router;
  private final EntryBuilder entry;
  private final RowSlice storedRow = new RowSlice();

  public RowMerger(GenerationIndex generations, DataVersionRouter router, EntryBuilder entry) {
    this.generations = generations;
    this.router = router;
    this.entry = entry;
  }

  /** {@code nowMicros} must not be below the time of any entry of the shard. */
  public void addRows(ShardState state, Write write, RowBlockWriter expandedRows, long nowMicros) {
    if (write.kind == Write.Kind.SNAPSHOT) {
      WriteValidator.checkLoad(generations, write.argument);
    } else if (write.kind == Write.Kind.CORRECTION) {
      WriteValidator.checkCorrection(generations, expandedRows.createReader(), write.argument);
    } else if (write.kind == Write.Kind.RESTORE) {
      WriteValidator.checkRestore(generations, write.readRemainingRows());
    }
    if (write.session != null) {
      WriteValidator.checkSession(generations, write.readRemainingRows(), write.session);
    }
    if (!write.isCopy()) {
      checkSources(expandedRows);
    }
    boolean isDirectWrite =
        switch (write.kind) {
          case PUSH, MERGE, CORRECTION, SNAPSHOT -> true;
          case RESTORE, COPY, IMPORT, BACKFILL -> false;
        };
    prefetchRows(state, write, expandedRows);
    for (RowBlockReader next = expandedRows.createReader(); next.next(); ) {
      int id = RowExpander.getTableId(next.getTableId());

      // A copied or fed generation may have been retired since the row was expanded.
      IndexedSource source = findSource(write, id);
      DataVersionRouter.Result result =
          source == null || next.getRowLength() == 0 || refuseConflict(state, write, source, next)
              ? DataVersionRouter.Result.SAVED
              : router.addRow(state, write.kind, source, next, nowMicros);
      if (result == DataVersionRouter.Result.COLLIDED && source != null && write.refusal == null) {
        write.refusal = source.collisions().createRefusal();
      }
      if (!RowExpander.isProjection(next.getTableId())) {
        if (result == DataVersionRouter.Result.TIED) {
          write.tiedRows.set(write.rowIndex);
        } else if (result == DataVersionRouter.Result.CONTESTED
            || result == DataVersionRouter.Result.CONTESTED_LOSER) {
          write.contestedRows.set(write.rowIndex);
        }
        write.supersededRows.set(
            write.rowIndex++,
            result != DataVersionRouter.Result.SAVED
                && result != DataVersionRouter.Result.CONTESTED);
        if (source != null && isDirectWrite) {
          entry.addDirectWrite(id);
        }
      } else if (result == DataVersionRouter.Result.CONTESTED) {
        // A fed generation may be ahead, so a row that loses there contradicts nothing.
        write.contestedRows.set(write.rowIndex - 1);
        write.supersededRows.clear(write.rowIndex - 1);
      }
    }
  }

  /**
   * Returns whether {@code row} has no order against a stored row of its key, in which case {@code
   * write} fails. The stored row stays, so each replay of {@code row} fails too.
   */
  private boolean refuseConflict(
      ShardState state, Write write, IndexedSource source, RowBlockReader row) {
    if (StreamOrigin.getPartitionTag(row.getBuffer(), row.getRowOffset()) == PartitionTags.NONE) {
      return false;
    }
    if (write.kind == Write.Kind.COPY) {
      checkCopiedRow(state, source, row);
    }
    if (write.kind != Write.Kind.MERGE && write.kind != Write.Kind.PUSH) {
      return false;
    }
    GenlockException conflict = findConflict(state, source, source.getId(), row);
    if (conflict == null && source.staged() != null) {
      conflict = findConflict(state, source, TableIds.toStaged(source.getId()), row);
    }
    if (write.refusal == null) {
      write.refusal = conflict;
    }
    return conflict != null;
  }

  /**
   * Throws if {@code row} ties with a staged record of another partition. An archive takes such
   * records without comparing them, if the served version hides both.
   */
  private void checkCopiedRow(ShardState state, IndexedSource source, RowBlockReader row) {
    GenlockException conflict = findConflict(state, source, TableIds.toStaged(source.getId()), row);
    if (conflict != null
        && new RowSlice().setRow(row).getOrderMicros() == storedRow.getOrderMicros()) {
      throw GenlockException.invalidArgument(
          conflict.getMessage()
              + " This data version cannot be served again; load its files with --mode replace.");
    }
  }

  private @Nullable GenlockException findConflict(
      ShardState state, IndexedSource source, int tableId, RowBlockReader row) {
    if (!entry.findCurrentRow(state, tableId, row.computeKeyHash(), row)) {
      return null;
    }
    entry.getCurrentRow(storedRow);
    return PartitionTags.findConflict(
        source.generation().definition().name(),
        row.getBuffer(),
        row.getRowOffset(),
        storedRow.bytes,
        storedRow.offset);
  }

  /**
   * Returns whether the table that an expanded row of {@code write} is meant for holds that row.
   * The stored record is then the entry's current row.
   */
  boolean findEqualRow(ShardState state, Write write, RowBlockReader expandedRow) {
    int id = RowExpander.getTableId(expandedRow.getTableId());
    IndexedSource source = findSource(write, id);
    if (source == null) {
      return false;
    }
    int tableId = DataVersionRouter.getOwnTableId(write.kind, source, id);
    return !TableIds.isArchive(tableId)
        && !LegacyTrailer.isPresent(expandedRow.getBuffer(), expandedRow.getRowOffset())
        && entry.findCurrentRow(state, tableId, expandedRow.computeKeyHash(), expandedRow)
        && new RowSlice().setRow(expandedRow).compareRow(entry.getCurrentRow(new RowSlice())) == 0;
  }

  /** Throws if a written generation was retired after the write arrived. */
  private void checkSources(RowBlockWriter expandedRows) {
    for (RowBlockReader next = expandedRows.createReader(); next.next(); ) {
      if (!RowExpander.isProjection(next.getTableId())) {
        WriteValidator.getSource(generations, next.getTableId());
      }
    }
  }

  private @Nullable IndexedSource findSource(Write write, int id) {
    return write.isCopy() ? generations.findSourceOfVersion(id) : generations.findSource(id);
  }

  private void prefetchRows(ShardState state, Write write, RowBlockWriter expandedRows) {
    for (RowBlockReader next = expandedRows.createReader(); next.next(); ) {
      int id = RowExpander.getTableId(next.getTableId());
      IndexedSource source = findSource(write, id);
      int tableId = source == null ? 0 : DataVersionRouter.getOwnTableId(write.kind, source, id);
      Table rows = source == null || TableIds.isArchive(tableId) ? null : state.findRows(tableId);
      if (rows != null
          && rows.mayContain(next.getBuffer(), next.getKeyOffset(), next.getKeyLength())) {
        state.getPrefetcher().addKey(rows, next.computeEntityKeyHash());
      }
    }
    state.getPrefetcher().flush();
  }
}
