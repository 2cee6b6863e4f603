package dev.genlock.store.salvage;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.disk.RowFileDirectory;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.table.TableFactory;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowFileDirectory} for a process without an event loop. Each operation blocks, and then
 * runs its callback or throws its failure, so a scan never waits.
 */
final class OfflineRowFileIo implements RowFileIo, AutoCloseable {
  private static final int BLOCK_BYTES = 256 << 10;

  private final CallbackQueue callbacks = new CallbackQueue();
  private final RowFileDirectory directory;

  /** Reads the files of {@code nodeDirectory}, and writes new ones to {@code scratchDirectory}. */
  OfflineRowFileIo(Path nodeDirectory, Path scratchDirectory) {
    directory =
        new RowFileDirectory(
            nodeDirectory,
            scratchDirectory,
            callbacks,
            failure -> {
              throw failure;
            });
  }

  ArchiveStore createArchiveStore(TableFactory memory) {
    return new ArchiveStore(callbacks, memory, this, BLOCK_BYTES);
  }

  @Override
  public void appendBlock(Block block, byte[] bytes, int offset) {
    directory.appendBlock(block, bytes, offset);
    awaitWrites();
  }

  @Override
  public void readBlock(Block block, Consumer<byte @Nullable []> onRead) {
    readBlocks(List.of(block), rows -> onRead.accept(rows));
  }

  @Override
  public void readBlocks(List<Block> blocks, Consumer<byte[]> consumer) {
    directory.readBlocks(blocks, consumer);
  }

  @Override
  public void deleteFile(long fileId) {
    directory.deleteFile(fileId);
    awaitWrites();
  }

  @Override
  public void commitFiles(List<Long> fileIds, Runnable onDurable) {
    throw new UnsupportedOperationException("a stopped node gets no new files");
  }

  @Override
  public void syncFile(long fileId, Runnable onDurable) {
    throw new UnsupportedOperationException("a stopped node gets no new blocks");
  }

  @Override
  public void deleteOtherBlocks(Collection<Block> lastBlocks) {
    throw new UnsupportedOperationException("a stopped node keeps its files");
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
