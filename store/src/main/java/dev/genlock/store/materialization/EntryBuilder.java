package dev.genlock.store.materialization;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowOrder;
import dev.genlock.core.row.RowProjector;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.table.RowPrefetcher;
import dev.genlock.store.table.RowTable;
import dev.genlock.transform.TransformEvaluator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Computes the rows of one log entry. The shard has no uncommitted entry, so its tables hold the
 * current source rows, apart from those that this entry writes.
 */
final class EntryBuilder {
  private final GenerationIndex generations;
  private final RowBlockWriter backfillRows = new RowBlockWriter();
  private final RowBlockWriter viewRows = new RowBlockWriter();
  private final RowBlockWriter sourceRows = new RowBlockWriter();
  private final RowBlockWriter scannedRows = new RowBlockWriter();
  private final List<TableCommand> commands = new ArrayList<>();
  private final BitSet advancedSourceIds = new BitSet();
  private final WrittenRows writtenRows = new WrittenRows();
  private byte[] storedRow = new byte[256];

  private final RowPrefetcher prefetcher = new RowPrefetcher();

  EntryBuilder(GenerationIndex generations) {
    this.generations = generations;
  }

  void begin() {
    backfillRows.clear();
    viewRows.clear();
    sourceRows.clear();
    commands.clear();
    advancedSourceIds.clear();
    writtenRows.clear();
  }

  /** Returns the entry's content, which is valid until the next {@link #begin}. */
  LogEntry.Content finish(long timeMicros) {
    return new LogEntry.Content(timeMicros, commands, backfillRows, viewRows, sourceRows);
  }

  void addCommand(TableCommand command) {
    commands.add(command);
  }

  /** Adds the validated source rows that are newer than the current ones. */
  void addWrite(ShardState state, byte[] block, boolean provesProgress) {
    prefetchRows(state, block);
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      GenerationIndex.Source source = generations.findSource(rows.getTableId());
      if (source == null) {
        // The source was retired after the write arrived, and its rows are being dropped.
        continue;
      }
      addSourceRow(
          state, source, rows, block, rows.getRowOffset(), rows.getRowLength(), provesProgress);
      for (GenerationIndex.Projection projection : source.projections()) {
        GenerationIndex.Source older = generations.findSource(projection.sourceId());
        if (older != null) {
          RowProjector projector = projection.projector();
          int length = projector.apply(block, rows.getRowOffset(), rows.getRowLength());
          addSourceRow(state, older, rows, projector.getOutput(), 0, length, provesProgress);
        }
      }
    }
  }

  /** Adds the view's missing rows for one page of its source, and returns the next cursor. */
  long addBackfill(ShardTable.Source source, ShardTable.View view, long cursor, int maxBytes) {
    scannedRows.clear();
    long nextCursor = source.getRows().scan(cursor, maxBytes, source.getId(), scannedRows);
    byte[] block = scannedRows.getBuffer();
    TransformEvaluator evaluator = getEvaluator(view);
    for (RowBlockReader rows = new RowBlockReader(block, 0, scannedRows.size()); rows.next(); ) {
      prefetcher.addKey(view.getRows(), computeKeyHash(rows));
    }
    prefetcher.flush();
    for (RowBlockReader rows = new RowBlockReader(block, 0, scannedRows.size()); rows.next(); ) {
      if (!view.getRows()
          .contains(computeKeyHash(rows), block, rows.getKeyOffset(), rows.getKeyLength())) {
        int length = evaluator.apply(block, rows.getRowOffset(), rows.getRowLength());
        appendRow(backfillRows, view.getId(), rows, evaluator.getOutput(), 0, length);
      }
    }
    return nextCursor;
  }

  private void prefetchRows(ShardState state, byte[] block) {
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      ShardTable table = state.findTable(rows.getTableId());
      if (table != null) {
        prefetcher.addKey(table.getRows(), computeKeyHash(rows));
      }
    }
    prefetcher.flush();
  }

  /** {@code key} is positioned on the row's key. */
  private void addSourceRow(
      ShardState state,
      GenerationIndex.Source source,
      RowBlockReader key,
      byte[] row,
      int offset,
      int length,
      boolean provesProgress) {
    int sourceId = source.generation().id();
    long keyHash = computeKeyHash(key);
    ShardTable.Source table = (ShardTable.Source) state.findTable(sourceId);
    int slot = writtenRows.findSlot(sourceId, keyHash, key, sourceRows.getBuffer());
    byte[] current = sourceRows.getBuffer();
    int currentOffset = writtenRows.getRowOffset(slot);
    int currentLength = writtenRows.getRowLength(slot);
    if (currentLength < 0 && table != null) {
      currentLength = copyStoredRow(table.getRows(), keyHash, key);
      current = storedRow;
      currentOffset = 0;
    }
    if (currentLength >= 0
        && RowOrder.compare(row, offset, length, current, currentOffset, currentLength) <= 0) {
      return;
    }
    if (provesProgress
        && !RowHeader.isTombstone(row, offset)
        && !advancedSourceIds.get(sourceId)
        && (currentLength < 0
            || RowHeader.getEventTimeMicros(row, offset)
                > RowHeader.getEventTimeMicros(current, currentOffset))) {
      advancedSourceIds.set(sourceId);
      commands.add(
          new TableCommand(TableCommand.Kind.PROGRESS, sourceId, 0, source.maxLagMicros()));
    }
    appendRow(sourceRows, sourceId, key, row, offset, length);
    writtenRows.put(
        slot, sourceId, keyHash, key.getKeyLength(), sourceRows.size() - length, length);
    if (table != null) {
      for (ShardTable.View view : table.getViews()) {
        TransformEvaluator evaluator = getEvaluator(view);
        int viewLength = evaluator.apply(row, offset, length);
        appendRow(viewRows, view.getId(), key, evaluator.getOutput(), 0, viewLength);
      }
    }
  }

  private int copyStoredRow(RowTable rows, long keyHash, RowBlockReader key) {
    int length =
        rows.copyRow(
            keyHash, key.getBuffer(), key.getKeyOffset(), key.getKeyLength(), storedRow, 0);
    if (length <= storedRow.length) {
      return length;
    }
    storedRow = new byte[2 * length];
    return copyStoredRow(rows, keyHash, key);
  }

  private TransformEvaluator getEvaluator(ShardTable.View view) {
    return Objects.requireNonNull(
        Objects.requireNonNull(generations.findView(view.getId())).evaluator);
  }

  private static long computeKeyHash(RowBlockReader rows) {
    return KeyHash.compute(rows.getBuffer(), rows.getKeyOffset(), rows.getKeyLength());
  }

  private static void appendRow(
      RowBlockWriter block, int tableId, RowBlockReader key, byte[] row, int offset, int length) {
    block.append(
        tableId, key.getBuffer(), key.getKeyOffset(), key.getKeyLength(), row, offset, length);
  }
}
