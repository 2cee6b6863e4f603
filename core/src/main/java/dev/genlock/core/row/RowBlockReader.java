package dev.genlock.core.row;

import dev.genlock.core.error.GenlockException;
import java.util.Objects;

/**
 * A cursor over the entries of a {@link RowBlockWriter} block. It checks the framing but not the
 * contents of keys and rows. Offsets are indexes into the array. Not thread-safe.
 */
public final class RowBlockReader {
  private final byte[] block;
  private final int end;
  private int position;
  private int tableId;
  private int keyOffset;
  private int keyLength;
  private int rowLength;

  public RowBlockReader(byte[] block) {
    this(block, 0, block.length);
  }

  public RowBlockReader(byte[] block, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, block.length);
    this.block = block;
    this.position = offset;
    this.end = offset + length;
  }

  /**
   * Moves to the next entry, or returns false at the end of the block.
   *
   * @throws GenlockException if the entry is truncated or exceeds a size limit
   */
  public boolean next() {
    if (position == end) {
      return false;
    }
    if (end - position < RowBlockWriter.ENTRY_HEADER_SIZE) {
      throw createError("a truncated header");
    }
    tableId = LittleEndian.getInt(block, position);
    keyLength = LittleEndian.getUnsignedShort(block, position + RowBlockWriter.KEY_LENGTH_OFFSET);
    rowLength = LittleEndian.getInt(block, position + RowBlockWriter.ROW_LENGTH_OFFSET);
    keyOffset = position + RowBlockWriter.ENTRY_HEADER_SIZE;
    if (keyLength > KeyCodec.MAX_KEY_SIZE
        || rowLength < 0
        || rowLength > DerivedColumns.MAX_RECORD_SIZE + RowTrailer.MAX_SIZE
        || keyLength + rowLength > end - keyOffset) {
      throw createError("keyLength " + keyLength + " and rowLength " + rowLength);
    }
    position = keyOffset + keyLength + rowLength;
    return true;
  }

  public byte[] getBuffer() {
    return block;
  }

  public int getTableId() {
    return tableId;
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getRowOffset() {
    return keyOffset + keyLength;
  }

  public int getRowLength() {
    return rowLength;
  }

  /** Returns the offset at which the next entry starts. */
  public int getEndOffset() {
    return position;
  }

  public long computeKeyHash() {
    return KeyHash.compute(block, keyOffset, keyLength);
  }

  /** See {@link KeyHash#computeOfEntityKey}. */
  public long computeEntityKeyHash() {
    return KeyHash.computeOfEntityKey(block, keyOffset, keyLength);
  }

  private GenlockException createError(String defect) {
    return GenlockException.invalidArgument(
        "malformed row block: the entry at offset %d of %d has %s"
            .formatted(position, end, defect));
  }
}
