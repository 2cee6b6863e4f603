package dev.genlock.store.file;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.file.RowFileIo.Block;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Owns the {@link RowFile}s of one loop, and scrubs them: it reads each, to find damage early. */
public final class RowFileSet {
  /** The limit on the write queue, in blocks. */
  public static final int MAX_QUEUED_BLOCK_COUNT = 32;

  private static final long MAX_CACHED_BYTES =
      Math.min(24 << 20, Runtime.getRuntime().maxMemory() / 32);

  final RowFileIo io;
  final BlockCache cache;

  private final EventLoop loop;
  private final int blockBytes;
  private final Map<Long, RowFile> filesById = new LinkedHashMap<>();

  private final AtomicLong totalLength = new AtomicLong();
  private int damagedFileCount;

  /** {@code blockBytes} is the size of a file access, and of one step on the loop. */
  public RowFileSet(EventLoop loop, RowFileIo io, int blockBytes) {
    this.loop = loop;
    this.io = io;
    this.blockBytes = blockBytes;
    cache = new BlockCache(loop, MAX_CACHED_BYTES, this::readBlock);
  }

  public int getBlockBytes() {
    return blockBytes;
  }

  /**
   * Returns an empty file with one reference. Its id is random, so no other loop or disk has it.
   */
  public RowFile createFile() {
    long id;
    do {
      id = loop.getRandom().nextLong();
    } while (filesById.containsKey(id));
    return addFile(new RowFile(this, id));
  }

  /**
   * Returns the committed file that {@code descriptor} from a checkpoint identifies, with a
   * reference count of 1. It performs no I/O.
   */
  public RowFile openFile(ByteBuffer descriptor) {
    return addFile(RowFile.decodeDescriptor(this, descriptor));
  }

  /** Returns the committed file to which a recovered log record refers, with a new reference. */
  public RowFile openFile(long fileId) {
    RowFile file = filesById.get(fileId);
    if (file != null) {
      return file.retain();
    }
    file = addFile(new RowFile(this, fileId));
    file.isCommitted = true;
    return file;
  }

  /** Returns the last block of each file. */
  public List<Block> listLastBlocks() {
    return filesById.values().stream()
        .filter(file -> !file.blocks.isEmpty())
        .map(file -> file.blocks.getLast())
        .toList();
  }

  /** See {@link RowFileIo#readBlocks}. */
  public void readBlocks(List<Block> blocks, Consumer<byte[]> consumer) {
    if (!blocks.isEmpty()) {
      io.readBlocks(blocks, consumer);
    }
  }

  /** Returns the size of the blocks that have reached the disk. Thread-safe. */
  public long getWrittenBytes() {
    return totalLength.get() - io.getQueuedBytes();
  }

  /** Spares periodic checks a search through all files. */
  public boolean hasDamagedFile() {
    return damagedFileCount > 0;
  }

  /** Returns whether the write queue has room. */
  public boolean canWrite() {
    return io.getQueuedBytes() < (long) MAX_QUEUED_BLOCK_COUNT * blockBytes;
  }

  /** Blocks if the write queue is full. */
  public void awaitQueueSpace() {
    if (!canWrite()) {
      io.awaitWrites();
    }
  }

  /** Reports once {@code files} and all earlier deletions survive a power loss. */
  public void commitFiles(Collection<RowFile> files, Runnable onDurable) {
    List<Long> temporaryIds = new ArrayList<>();
    for (RowFile file : files) {
      if (!file.isCommitted) {
        file.isCommitted = true;
        temporaryIds.add(file.id);
      }
    }
    io.commitFiles(temporaryIds, onDurable);
  }

  /**
   * Reports once the present blocks of {@code files}, which must not be empty, survive a power
   * loss. The new files share one commit.
   */
  public void syncFiles(Collection<RowFile> files, Runnable onDurable) {
    List<RowFile> newFiles = files.stream().filter(file -> !file.isCommitted).toList();
    int[] remainingCount = {files.size() - newFiles.size() + (newFiles.isEmpty() ? 0 : 1)};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            onDurable.run();
          }
        };
    files.stream()
        .filter(file -> file.isCommitted)
        .forEach(file -> io.syncFile(file.id, countDown));
    if (!newFiles.isEmpty()) {
      commitFiles(newFiles, countDown);
    }
  }

  /** Reads all files now, and again after each pause. */
  public void startScrub() {
    scrubBlock(new ArrayDeque<>(filesById.values()), 0);
  }

  /** Passes a new array with the block's rows to {@code onRead}, or null if damaged or deleted. */
  public void readBlock(Block block, Consumer<byte @Nullable []> onRead) {
    if (!filesById.containsKey(block.fileId())) {
      loop.execute(() -> onRead.accept(null));
      return;
    }
    io.readBlock(
        block,
        rows -> {
          RowFile file = filesById.get(block.fileId());
          if (rows == null && file != null && !file.isDamaged()) {
            damagedFileCount++;
            file.markDamaged();
          }
          onRead.accept(rows);
        });
  }

  void recordGrowth(long byteCount) {
    totalLength.addAndGet(byteCount);
  }

  void deleteFile(RowFile file) {
    filesById.remove(file.id);
    totalLength.addAndGet(-file.getLength());
    damagedFileCount -= file.isDamaged() ? 1 : 0;
    file.blocks.forEach(cache::removeBlock);
    if (!file.blocks.isEmpty()) {
      io.deleteFile(file.id);
    }
  }

  private RowFile addFile(RowFile file) {
    filesById.put(file.id, file);
    return file;
  }

  private void scrubBlock(ArrayDeque<RowFile> files, int firstIndex) {
    int index = firstIndex;
    for (RowFile file = files.peek(); file != null; file = files.peek()) {
      if (index < file.getBlockCount() && !file.isDeleted() && !file.isDamaged()) {
        int nextIndex = index + 1;
        file.readBlock(
            index,
            _ -> loop.schedule(io.getScrubPace().blockNanos(), () -> scrubBlock(files, nextIndex)));
        return;
      }
      files.remove();
      index = 0;
    }
    loop.schedule(io.getScrubPace().passNanos(), this::startScrub);
  }
}
