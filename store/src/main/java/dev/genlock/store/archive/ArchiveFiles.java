package dev.genlock.store.archive;

import java.util.function.Consumer;

/**
 * The scratch files that hold the blocks of a node's archives. They do not outlive the process.
 *
 * <p>All methods are called on the protocol loop, and only {@link #awaitWrites} blocks. Operations
 * take effect in submission order. Callbacks run on the same loop, never inline. After an I/O error
 * no further callback runs, and the owner of the files is told.
 */
public interface ArchiveFiles {
  /**
   * The address of a block.
   *
   * @param index the number of earlier blocks in the file
   * @param offset their total length
   */
  record Block(long fileId, int index, long offset, int length) {
    long getEndOffset() {
      return offset + length;
    }
  }

  /** Appends or overwrites a block. Neither side modifies {@code rows} afterwards. */
  void writeBlock(Block block, byte[] rows);

  /** Passes a new array with the block's rows to {@code onRead}. */
  void readBlock(Block block, Consumer<byte[]> onRead);

  void deleteFile(long fileId);

  /** Reports once no power loss can restore what earlier calls overwrote or deleted. */
  void sync(Runnable onDurable);

  /** Returns the size of the blocks that wait to be written. */
  long getQueuedBytes();

  /** Blocks until no block waits to be written. */
  void awaitWrites();
}
