package dev.genlock.store.file;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop's access to the row files of a node. A file is temporary until it is committed.
 * Temporary files do not outlive the process.
 *
 * <p>Operations take effect in submission order, except that later ones can overtake a commit of
 * several files. They block only where stated. Callbacks run on the calling loop, never inline.
 * After an I/O error no further callback runs, and the owner of the files is told.
 */
public interface RowFileIo {
  /**
   * The address of a row block.
   *
   * @param index the number of earlier blocks in the file
   * @param offset their total length
   */
  record Block(long fileId, int index, long offset, int length) {}

  /** The pauses of the scrub after each block, and after each pass over all files. */
  record ScrubPace(long blockNanos, long passNanos) {
    /** Reads 5 MB/s of full blocks. */
    static final ScrubPace DEFAULT = new ScrubPace(50_000_000, TimeUnit.HOURS.toNanos(6));
  }

  /**
   * Adds the block at {@code offset} of {@code bytes}, which nobody modifies. Block 0 creates a
   * temporary file.
   */
  void appendBlock(Block block, byte[] bytes, int offset);

  /** Passes a new array with the block's rows to {@code onRead}, or null if it is damaged. */
  void readBlock(Block block, Consumer<byte @Nullable []> onRead);

  /**
   * Passes a new array for each block to {@code consumer}. Blocks, and throws if one is damaged.
   */
  void readBlocks(List<Block> blocks, Consumer<byte[]> consumer);

  /** Reports once these temporary files, and all earlier deletions, survive a power loss. */
  void commitFiles(List<Long> fileIds, Runnable onDurable);

  /** Reports once the blocks that were added after the file's commit survive a power loss. */
  void syncFile(long fileId, Runnable onDurable);

  void deleteFile(long fileId);

  /**
   * Cuts off each committed file of the node after its block in {@code lastBlocks}, and deletes the
   * other files, after every loop has recovered. Blocks.
   */
  void deleteOtherBlocks(Collection<Block> lastBlocks);

  /** Returns the size of the blocks that wait to be written. */
  long getQueuedBytes();

  /** Blocks until no block waits to be written. */
  void awaitWrites();

  default ScrubPace getScrubPace() {
    return ScrubPace.DEFAULT;
  }
}
