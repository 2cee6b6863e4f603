package dev.genlock.store.materialization.row;

import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Collects the content of one log entry. The shard has no uncommitted entry, so its tables hold the
 * current source rows, apart from those that this entry writes.
 *
 * <p>Rows of one table take effect in the order of their addition, except that backfill rows come
 * first. Callers therefore add backfill rows before any others.
 */
public final class EntryBuilder {
  private static final int MAX_RETAINED_BLOCK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 512 << 10, 4 << 20);

  private final List<TableCommand> commands = new ArrayList<>();
  private final BitSet advancedSourceIds = new BitSet();
  private final BitSet writtenSourceIds = new BitSet();
  private final WrittenRows writtenRows = new WrittenRows();
  private final WrittenRows backfilledRows = new WrittenRows();
  private RowBlockWriter backfillRows = new RowBlockWriter();
  private RowBlockWriter sourceRows = new RowBlockWriter();
  private byte[] storedRow = new byte[256];

  /** The result of {@link #findCurrentRow}. */
  public byte[] currentRow = storedRow;

  public int currentOffset;
  public int currentLength;

  /** Returns {@code block} emptied, or a new one if a large row has made it grow. */
  public static RowBlockWriter clearBlock(RowBlockWriter block) {
    block.clear();
    return block.getBuffer().length > MAX_RETAINED_BLOCK_BYTES ? new RowBlockWriter() : block;
  }

  public void begin() {
    backfillRows = clearBlock(backfillRows);
    sourceRows = clearBlock(sourceRows);
    if (storedRow.length > MAX_RETAINED_BLOCK_BYTES) {
      storedRow = new byte[0];
      currentRow = storedRow;
    }
    commands.clear();
    advancedSourceIds.clear();
    writtenSourceIds.clear();
    writtenRows.clear();
    backfilledRows.clear();
  }

  /** Returns the entry's content, which is valid until the next {@link #begin}. */
  public LogEntry.Content finish(long timeMicros) {
    return new LogEntry.Content(timeMicros, commands, backfillRows, sourceRows);
  }

  public int getRowBytes() {
    return backfillRows.size() + sourceRows.size();
  }

  public void addCommand(TableCommand command) {
    commands.add(command);
  }

  void addDirectWrite(int sourceId) {
    if (!writtenSourceIds.get(sourceId)) {
      writtenSourceIds.set(sourceId);
      commands.add(new TableCommand(TableCommand.Kind.DIRECT_WRITE, sourceId, 0));
    }
  }

  void addProgress(IndexedSource source) {
    if (!advancedSourceIds.get(source.getId())) {
      advancedSourceIds.set(source.getId());
      commands.add(
          new TableCommand(TableCommand.Kind.PROGRESS, source.getId(), source.maxLagMicros()));
    }
  }

  /** Looks up the key's row in a served or staged source table, and returns whether it has one. */
  public boolean findCurrentRow(ShardState state, int tableId, long keyHash, RowBlockReader key) {
    if (!tryFindRow(writtenRows, sourceRows, tableId, keyHash, key)
        && !tryFindRow(backfilledRows, backfillRows, tableId, keyHash, key)) {
      Table rows = state.findRows(tableId);
      currentLength = rows == null ? -1 : copyStoredRow(rows, keyHash, key);
      currentRow = storedRow;
      currentOffset = 0;
    }
    return currentLength > 0;
  }

  /** Makes {@code slice} refer to the result of {@link #findCurrentRow}, and returns it. */
  RowSlice getCurrentRow(RowSlice slice) {
    return slice.setRow(currentRow, currentOffset, currentLength);
  }

  private boolean tryFindRow(
      WrittenRows index, RowBlockWriter block, int tableId, long keyHash, RowBlockReader key) {
    if (block.size() == 0) {
      return false;
    }
    currentRow = block.getBuffer();
    int slot = index.findSlot(tableId, keyHash, key, currentRow);
    currentOffset = index.getRowOffset(slot);
    currentLength = index.getRowLength(slot);
    return currentLength >= 0;
  }

  /** Adds a row of a served or staged source table. An empty one removes the key. */
  public void addSourceRow(
      int tableId, long keyHash, RowBlockReader key, byte[] row, int offset, int length) {
    addRow(writtenRows, sourceRows, tableId, keyHash, key, row, offset, length);
  }

  public void addArchivedRow(
      int versionId, RowBlockReader key, byte[] row, int offset, int length) {
    sourceRows.append(TableIds.toArchive(versionId), key, row, offset, length);
  }

  /** Replaces a record by one that differs only in derived columns that no read uses. */
  public void addBackfillRow(
      int tableId, long keyHash, RowBlockReader key, DerivedColumnWriter record) {
    int length = record.finish();
    addRow(backfilledRows, backfillRows, tableId, keyHash, key, record.getBuffer(), 0, length);
  }

  /** Removes the row at the reader's position from a source table or archive. */
  public void removeRow(int tableId, RowBlockReader row) {
    if (TableIds.isArchive(tableId)) {
      // The placeholders of a key differ only in their trailers.
      boolean isPlaceholder = RowTrailer.isPlaceholder(row.getBuffer(), row.getRowOffset());
      removeArchivedRow(
          tableId, row, isPlaceholder ? row.getRowLength() : RowHeader.SOURCE_HEADER_SIZE);
      return;
    }
    addSourceRow(tableId, row.computeKeyHash(), row, row.getBuffer(), 0, 0);
  }

  /**
   * Removes the archived rows of the key that begin with {@code prefixLength} bytes of this one.
   */
  public void removeArchivedRow(int tableId, RowBlockReader row, int prefixLength) {
    sourceRows.append(
        TableIds.toArchiveRemoval(TableIds.getBaseId(tableId)),
        row,
        row.getBuffer(),
        row.getRowOffset(),
        prefixLength);
  }

  private static void addRow(
      WrittenRows index,
      RowBlockWriter block,
      int tableId,
      long keyHash,
      RowBlockReader key,
      byte[] row,
      int offset,
      int length) {
    int slot = index.findSlot(tableId, keyHash, key, block.getBuffer());
    block.append(tableId, key, row, offset, length);
    index.put(slot, tableId, keyHash, key.getKeyLength(), block.size() - length, length);
  }

  private int copyStoredRow(Table rows, long keyHash, RowBlockReader key) {
    int length =
        rows.copyRow(
            keyHash, key.getBuffer(), key.getKeyOffset(), key.getKeyLength(), storedRow, 0);
    if (length <= storedRow.length) {
      return length;
    }
    storedRow = new byte[length + Math.min(length, MAX_RETAINED_BLOCK_BYTES / 4)];
    return copyStoredRow(rows, keyHash, key);
  }
}
