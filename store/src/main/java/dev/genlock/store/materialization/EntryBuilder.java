package dev.genlock.store.materialization;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Collects the content of one log entry. The shard has no uncommitted entry, so its tables hold the
 * current source rows, apart from those that this entry writes.
 *
 * <p>Rows of one table take effect in the order of their addition, except that the backfill rows of
 * a served view come first. Callers therefore add backfill rows before any others.
 */
final class EntryBuilder {
  private static final int MAX_RETAINED_BLOCK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 512 << 10, 4 << 20);

  private final List<TableCommand> commands = new ArrayList<>();
  private final BitSet advancedSourceIds = new BitSet();
  private final WrittenRows writtenRows = new WrittenRows();
  private RowBlockWriter backfillRows = new RowBlockWriter();
  private RowBlockWriter viewRows = new RowBlockWriter();
  private RowBlockWriter sourceRows = new RowBlockWriter();
  private byte[] storedRow = new byte[256];

  /** The result of {@link #findCurrentRow}. */
  byte[] currentRow = storedRow;

  int currentOffset;
  int currentLength;

  /** Returns {@code block} emptied, or a new one if a large row has made it grow. */
  static RowBlockWriter clearBlock(RowBlockWriter block) {
    block.clear();
    return block.getBuffer().length > MAX_RETAINED_BLOCK_BYTES ? new RowBlockWriter() : block;
  }

  void begin() {
    backfillRows = clearBlock(backfillRows);
    viewRows = clearBlock(viewRows);
    sourceRows = clearBlock(sourceRows);
    commands.clear();
    advancedSourceIds.clear();
    writtenRows.clear();
  }

  /** Returns the entry's content, which is valid until the next {@link #begin}. */
  LogEntry.Content finish(long timeMicros) {
    return new LogEntry.Content(timeMicros, commands, backfillRows, viewRows, sourceRows);
  }

  int getRowBytes() {
    return backfillRows.size() + viewRows.size() + sourceRows.size();
  }

  void addCommand(TableCommand command) {
    commands.add(command);
  }

  void addProgress(IndexedSource source) {
    if (!advancedSourceIds.get(source.getId())) {
      advancedSourceIds.set(source.getId());
      commands.add(
          new TableCommand(TableCommand.Kind.PROGRESS, source.getId(), source.maxLagMicros()));
    }
  }

  /** Looks up the key's row in a served or staged source table, and returns whether it has one. */
  boolean findCurrentRow(ShardState state, int tableId, long keyHash, RowBlockReader key) {
    currentRow = sourceRows.getBuffer();
    int slot = writtenRows.findSlot(tableId, keyHash, key, currentRow);
    currentOffset = writtenRows.getRowOffset(slot);
    currentLength = writtenRows.getRowLength(slot);
    Table rows = currentLength < 0 ? state.findRows(tableId) : null;
    if (rows != null) {
      currentLength = copyStoredRow(rows, keyHash, key);
      currentRow = storedRow;
      currentOffset = 0;
    }
    return currentLength > 0;
  }

  /** Adds a row of a served or staged source table. An empty one removes the key. */
  void addSourceRow(
      int tableId, long keyHash, RowBlockReader key, byte[] row, int offset, int length) {
    int slot = writtenRows.findSlot(tableId, keyHash, key, sourceRows.getBuffer());
    sourceRows.append(tableId, key, row, offset, length);
    writtenRows.put(slot, tableId, keyHash, key.getKeyLength(), sourceRows.size() - length, length);
  }

  void addArchivedRow(int versionId, RowBlockReader key, byte[] row, int offset, int length) {
    sourceRows.append(TableIds.toArchive(versionId), key, row, offset, length);
  }

  /** Adds the row at the reader's position to a view, as the effect of a write. */
  void addViewRow(int viewId, boolean isStaged, RowBlockReader row) {
    addViewRow(viewId, isStaged, row, row.getRowLength());
  }

  void addBackfillRow(int tableId, RowBlockReader row) {
    backfillRows.append(tableId, row);
  }

  /**
   * Removes the row at the reader's position from a source table or archive, and from its views.
   */
  void removeRow(ShardState state, int tableId, RowBlockReader row) {
    int baseId = TableIds.getBaseId(tableId);
    if (TableIds.isArchive(tableId)) {
      sourceRows.append(
          TableIds.toArchiveRemoval(baseId),
          row,
          row.getBuffer(),
          row.getRowOffset(),
          RowHeader.SOURCE_HEADER_SIZE);
      return;
    }
    addSourceRow(tableId, row.computeKeyHash(), row, row.getBuffer(), 0, 0);
    ShardTable.Source source = (ShardTable.Source) Objects.requireNonNull(state.findTable(baseId));
    for (ShardTable.View view : source.getViews()) {
      addViewRow(view.getId(), TableIds.isStaged(tableId), row, 0);
    }
  }

  private void addViewRow(int viewId, boolean isStaged, RowBlockReader row, int length) {
    RowBlockWriter block = isStaged ? backfillRows : viewRows;
    block.append(
        isStaged ? TableIds.toStaged(viewId) : viewId,
        row,
        row.getBuffer(),
        row.getRowOffset(),
        length);
  }

  private int copyStoredRow(Table rows, long keyHash, RowBlockReader key) {
    int length =
        rows.copyRow(
            keyHash, key.getBuffer(), key.getKeyOffset(), key.getKeyLength(), storedRow, 0);
    if (length <= storedRow.length) {
      return length;
    }
    storedRow = new byte[2 * length];
    return copyStoredRow(rows, keyHash, key);
  }
}
