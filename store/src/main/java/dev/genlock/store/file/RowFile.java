package dev.genlock.store.file;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.file.RowFileIo.Block;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of row blocks on disk, to which only its creator appends. A block never changes. The
 * file has no index: its holders keep the block lengths, and checkpoints and log records save them.
 *
 * <p>Each holder has a reference, and the file is deleted with the last one. Only the loop of its
 * {@link RowFileSet} calls it.
 */
public final class RowFile {
  final long id;
  final List<Block> blocks = new ArrayList<>();
  boolean isCommitted;

  private final RowFileSet set;
  private long length;
  private long rowCount;
  private int referenceCount = 1;
  private boolean isDamaged;
  private boolean hasUnusedRows;

  /** The first {@code blockCount} blocks of {@code file}, which have {@code rowCount} rows. */
  public record Prefix(RowFile file, int blockCount, long rowCount) {
    /** Returns the bytes from which {@link RowFileSet#openFile} restores these blocks. */
    public byte[] encodeDescriptor() {
      ByteBuffer output = ByteBuffer.allocate(2 * Long.BYTES + blockCount * Integer.BYTES);
      output.putLong(file.id).putLong(rowCount);
      file.blocks.subList(0, blockCount).forEach(block -> output.putInt(block.length()));
      return output.array();
    }
  }

  RowFile(RowFileSet set, long id) {
    this.set = set;
    this.id = id;
  }

  /** Adds a row block, which may be empty and which nobody modifies afterwards. */
  public void appendBlock(byte[] rows, int blockRowCount) {
    appendBlock(rows, 0, rows.length, blockRowCount);
  }

  /** As {@link #appendBlock(byte[], int)}, for a range of {@code bytes}. Returns its address. */
  public Block appendBlock(byte[] bytes, int offset, int blockLength, int blockRowCount) {
    if (isDeleted()) {
      throw new IllegalStateException("row file " + id + " is deleted");
    }
    rowCount += blockRowCount;
    set.io.appendBlock(addBlock(blockLength), bytes, offset);
    return blocks.getLast();
  }

  /**
   * Adds a block to which a recovered log record refers, and returns false if the file has it
   * already. A checkpoint may have replaced the records of the earlier blocks, which then stay
   * unknown.
   */
  public boolean recoverBlock(Block block, int blockRowCount) {
    if (block.offset() < length) {
      return false;
    }
    hasUnusedRows |= block.offset() > length;
    blocks.add(block);
    set.recordGrowth(block.offset() + block.length() - length);
    length = block.offset() + block.length();
    rowCount += blockRowCount;
    return true;
  }

  /** Returns all present blocks. */
  public Prefix getPrefix() {
    return new Prefix(this, blocks.size(), rowCount);
  }

  /** Records that no table will take some of the rows, so that no erasure would remove them. */
  public void markUnusedRows() {
    hasUnusedRows = true;
  }

  public boolean hasUnusedRows() {
    return hasUnusedRows;
  }

  public long getId() {
    return id;
  }

  public int getBlockCount() {
    return blocks.size();
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the total length of the blocks. */
  public long getLength() {
    return length;
  }

  /** Returns the total length of the keys and rows. */
  public long getByteCount() {
    return length - rowCount * RowBlockWriter.ENTRY_HEADER_SIZE;
  }

  /** Returns whether a read has found a block damaged or missing. */
  public boolean isDamaged() {
    return isDamaged;
  }

  /** Returns a block's rows, or null until they have been read. It reads the next blocks ahead. */
  public byte @Nullable [] findBlock(int index) {
    return set.cache.findRows(blocks, index);
  }

  /** Frees the memory of a block that {@link #findBlock} has returned. */
  public void evictBlock(int index) {
    set.cache.removeBlock(blocks.get(index));
  }

  /** Passes a new array with a block's rows to {@code onRead}, or null if it is damaged. */
  public void readBlock(int index, Consumer<byte @Nullable []> onRead) {
    set.readBlock(blocks.get(index), onRead);
  }

  /** See {@link RowFileIo#readBlocks}. */
  public void readAllBlocks(Consumer<byte[]> consumer) {
    set.io.readBlocks(blocks, consumer);
  }

  /** Adds a reference, and returns this file. */
  public RowFile retain() {
    if (isDeleted()) {
      throw new IllegalStateException("row file " + id + " is deleted");
    }
    referenceCount++;
    return this;
  }

  public void release() {
    if (--referenceCount == 0) {
      set.deleteFile(this);
    }
  }

  static RowFile decodeDescriptor(RowFileSet set, ByteBuffer descriptor) {
    RowFile file = new RowFile(set, descriptor.getLong());
    file.rowCount = descriptor.getLong();
    while (descriptor.hasRemaining()) {
      file.addBlock(descriptor.getInt());
    }
    file.isCommitted = true;
    return file;
  }

  boolean isDeleted() {
    return referenceCount <= 0;
  }

  void markDamaged() {
    isDamaged = true;
  }

  private Block addBlock(int blockLength) {
    blocks.add(new Block(id, blocks.size(), length, blockLength));
    length += blockLength;
    set.recordGrowth(blockLength);
    return blocks.getLast();
  }
}
