package dev.genlock.store.salvage;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveFactory;
import dev.genlock.store.archive.ArchiveFiles;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.disk.ArchiveDirectory;
import dev.genlock.store.table.TableFactory;
import java.nio.file.Path;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An {@link ArchiveDirectory} for a process without an event loop. Each operation blocks, and then
 * runs its callback or throws its failure, so a scan never waits.
 */
final class OfflineArchiveFiles implements ArchiveFiles, AutoCloseable {
  private static final int BLOCK_BYTES = 256 << 10;

  private final CallbackQueue callbacks = new CallbackQueue();
  private final ArchiveDirectory directory;

  OfflineArchiveFiles(Path scratchDirectory) {
    directory =
        new ArchiveDirectory(
            scratchDirectory,
            callbacks,
            failure -> {
              throw failure;
            });
  }

  ArchiveFactory createFactory(TableFactory memory) {
    return new ArchiveStore(callbacks, memory, this, BLOCK_BYTES);
  }

  @Override
  public void writeBlock(Block block, byte[] rows) {
    directory.writeBlock(block, rows);
    awaitWrites();
  }

  @Override
  public void readBlock(Block block, Consumer<byte[]> onRead) {
    directory.readBlock(block, onRead);
    awaitWrites();
  }

  @Override
  public void deleteFile(long fileId) {
    directory.deleteFile(fileId);
    awaitWrites();
  }

  @Override
  public void sync(Runnable onDurable) {
    directory.sync(onDurable);
    awaitWrites();
  }

  @Override
  public long getQueuedBytes() {
    return directory.getQueuedBytes();
  }

  @Override
  public void awaitWrites() {
    directory.awaitWrites();
    while (!callbacks.tasks.isEmpty()) {
      callbacks.tasks.remove().run();
    }
  }

  @Override
  public void close() {
    directory.close();
  }

  /** Its clocks do not advance: an {@link ArchiveStore} needs no timer during its recovery. */
  private static final class CallbackQueue implements EventLoop {
    final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public long getWallTimeMicros() {
      return 0;
    }

    @Override
    public RandomGenerator getRandom() {
      return new SplittableRandom();
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return () -> {};
    }
  }
}
