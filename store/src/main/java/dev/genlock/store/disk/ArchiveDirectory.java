package dev.genlock.store.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * {@link ArchiveFiles} in a directory, accessed by one thread. Each block follows its checksum. A
 * file is open only during an access, so the number of archives is not limited.
 *
 * <p>No failure counts as corruption, because a restart rebuilds the files from the node's data.
 */
public final class ArchiveDirectory implements ArchiveFiles, AutoCloseable {
  private static final String NAME = "archives";

  /** Small syncs keep the log's sync from queueing behind one large writeback. */
  private static final long SYNC_INTERVAL_BYTES = 1 << 20;

  private final Path path;
  private final EventLoop loop;
  private final Consumer<DiskException> onFailure;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(DiskStorage.createThreadFactory("archive"));
  private final Map<Path, Long> unsyncedBytesByFile = new HashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicBoolean stopped = new AtomicBoolean();

  private interface FileTask {
    void run() throws IOException;
  }

  /**
   * Deletes the files of an earlier process. A {@link DiskStorage} must hold the lock of {@code
   * nodeDirectory} until this object is closed.
   *
   * @param onFailure runs once on {@code loop} if an operation fails
   */
  public ArchiveDirectory(Path nodeDirectory, EventLoop loop, Consumer<DiskException> onFailure) {
    path = nodeDirectory.resolve(NAME);
    this.loop = loop;
    this.onFailure = onFailure;
    DurableFiles.deleteTree(path);
    DurableFiles.createDirectories(path);
  }

  /** Returns the size of all files. Thread-safe. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  @Override
  public void writeBlock(Block block, byte[] rows) {
    Path file = resolveFile(block.fileId());
    queuedBytes.addAndGet(rows.length);
    submitTask(
        file,
        () -> {
          try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            long previousSize = channel.size();
            ByteBuffer[] buffers = {computeChecksum(block, rows), ByteBuffer.wrap(rows)};
            channel.position(getPosition(block));
            while (buffers[1].hasRemaining()) {
              channel.write(buffers);
            }
            usedBytes.addAndGet(channel.size() - previousSize);
            // A backlog lengthens the interval, so that the writes catch up on a slow disk.
            if (unsyncedBytesByFile.merge(file, (long) rows.length, Long::sum)
                >= Math.max(SYNC_INTERVAL_BYTES, queuedBytes.get())) {
              channel.force(false);
              unsyncedBytesByFile.remove(file);
            }
          }
          queuedBytes.addAndGet(-rows.length);
        });
  }

  @Override
  public void readBlock(Block block, Consumer<byte[]> onRead) {
    Path file = resolveFile(block.fileId());
    submitTask(
        file,
        () -> {
          byte[] rows = new byte[block.length()];
          ByteBuffer[] buffers = {ByteBuffer.allocate(Integer.BYTES), ByteBuffer.wrap(rows)};
          try (FileChannel channel = FileChannel.open(file)) {
            channel.position(getPosition(block));
            while (buffers[1].hasRemaining()) {
              if (channel.read(buffers) < 0) {
                throw new EOFException("block " + block.index() + " is truncated");
              }
            }
          }
          if (!buffers[0].flip().equals(computeChecksum(block, rows))) {
            throw new IOException("the checksum of block " + block.index() + " does not match");
          }
          runCallback(() -> onRead.accept(rows));
        });
  }

  @Override
  public void deleteFile(long fileId) {
    Path file = resolveFile(fileId);
    submitTask(
        file,
        () -> {
          usedBytes.addAndGet(-Files.size(file));
          unsyncedBytesByFile.remove(file);
          DurableFiles.deleteFile(file);
        });
  }

  @Override
  public void sync(Runnable onDurable) {
    submitTask(
        path,
        () -> {
          unsyncedBytesByFile.keySet().forEach(DurableFiles::syncPath);
          unsyncedBytesByFile.clear();
          DurableFiles.syncPath(path);
          runCallback(onDurable);
        });
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public void awaitWrites() {
    CompletableFuture.runAsync(() -> {}, thread).join();
  }

  /** Discards the queued operations and deletes all files, which frees a full disk. */
  @Override
  public void close() {
    stopped.set(true);
    thread.close();
    DurableFiles.deleteTree(path);
  }

  private void submitTask(Path file, FileTask task) {
    if (!stopped.get()) {
      thread.execute(() -> runTask(file, task));
    }
  }

  private void runTask(Path file, FileTask task) {
    try {
      if (!stopped.get()) {
        task.run();
      }
    } catch (Throwable e) {
      if (stopped.compareAndSet(false, true)) {
        loop.execute(() -> onFailure.accept(DiskException.forScratchFile(file, e)));
      }
    }
  }

  private void runCallback(Runnable callback) {
    if (!stopped.get()) {
      loop.execute(callback);
    }
  }

  private Path resolveFile(long fileId) {
    return path.resolve(fileId + ".rows");
  }

  private static long getPosition(Block block) {
    return block.offset() + (long) Integer.BYTES * block.index();
  }

  /** The address is part of the checksum, so that a misplaced block is not accepted. */
  private static ByteBuffer computeChecksum(Block block, byte[] rows) {
    return ByteBuffer.allocate(Integer.BYTES)
        .putInt(0, DiskRecord.computeChecksum(rows) ^ block.hashCode());
  }
}
