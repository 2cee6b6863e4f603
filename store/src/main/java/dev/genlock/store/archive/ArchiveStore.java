package dev.genlock.store.archive;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.table.TableFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Owns the archives of one node and what they share: the pace at which adopted tables move to
 * files, the limit on rows that wait on the heap, and the overwriting of removed rows. Only the
 * protocol loop calls it.
 *
 * <p>Until {@link #endRecovery}, the loop runs no tasks, so calls wait for the disk instead.
 */
public final class ArchiveStore implements ArchiveFactory {
  private static final long DRAIN_INTERVAL_NANOS = 2_000_000;
  private static final long PURGE_INTERVAL_NANOS = 500_000;

  /** The limit on all tails together, and on the write queue, in blocks. */
  private static final int MAX_BUFFERED_BLOCK_COUNT = 32;

  /** Each removal takes about 60 bytes of table memory until a purge, which this many start. */
  static final int MAX_UNPURGED_REMOVAL_COUNT = 1 << 14;

  final ArchiveFiles files;
  final BlockCache cache;
  final int blockBytes;

  private final EventLoop loop;
  private final TableFactory memory;
  private final LinkedHashSet<FileArchive> drainingArchives = new LinkedHashSet<>();
  private final LinkedHashSet<FileArchive> archivesWithTail = new LinkedHashSet<>();
  private final LinkedHashSet<FileArchive> archivesToPurge = new LinkedHashSet<>();
  private final List<Runnable> purgeCallbacks = new ArrayList<>();
  private long unpurgedRemovalCount;
  private boolean isPurging;
  private long tailBytes;
  private long nextFileId = 1;
  private boolean isDrainScheduled;
  private boolean isRecovering = true;

  /** {@code blockBytes} is the size of a file access, and of one step on the loop. */
  public ArchiveStore(EventLoop loop, TableFactory memory, ArchiveFiles files, int blockBytes) {
    this.loop = loop;
    this.memory = memory;
    this.files = files;
    this.blockBytes = blockBytes;
    cache = new BlockCache(loop, files);
  }

  @Override
  public RowArchive createArchive() {
    return new FileArchive(this, nextFileId++);
  }

  /** From now on, no call blocks. */
  public void endRecovery() {
    isRecovering = false;
    startPurgeIfDue();
  }

  /**
   * Reports once no file holds a row that was removed, or an archive that was dropped, before this
   * call.
   */
  public void purge(Runnable onPurged) {
    purgeCallbacks.add(onPurged);
    startPurgeIfDue();
  }

  RemovedRows createRemovedRows() {
    return new RemovedRows(memory.createSourceTable(loop.getRandom().nextLong()));
  }

  void scheduleDrain(FileArchive archive) {
    while (isRecovering && archive.hasAdoptedRows()) {
      archive.drainRows(blockBytes);
    }
    drainingArchives.add(archive);
    scheduleDrainStep();
  }

  boolean canDrain() {
    return files.getQueuedBytes() < getMaxBufferedBytes();
  }

  void recordTailGrowth(FileArchive archive, int previousSize, int size) {
    tailBytes += size - previousSize;
    if (previousSize == 0 && size > 0) {
      archivesWithTail.add(archive);
    }
    if (size >= blockBytes) {
      archive.writeTail();
    }
    while (tailBytes > getMaxBufferedBytes()) {
      archivesWithTail.getFirst().writeTail();
    }
    if (isRecovering && !canDrain()) {
      files.awaitWrites();
    }
  }

  void removeTail(FileArchive archive, int size) {
    archivesWithTail.remove(archive);
    tailBytes -= size;
  }

  void recordRemoval(FileArchive archive) {
    archivesToPurge.add(archive);
    unpurgedRemovalCount++;
    startPurgeIfDue();
  }

  void removeArchive(FileArchive archive) {
    drainingArchives.remove(archive);
    archivesToPurge.remove(archive);
  }

  private long getMaxBufferedBytes() {
    return (long) MAX_BUFFERED_BLOCK_COUNT * blockBytes;
  }

  private void scheduleDrainStep() {
    if (!isDrainScheduled && !drainingArchives.isEmpty()) {
      isDrainScheduled = true;
      loop.schedule(DRAIN_INTERVAL_NANOS, this::runDrainStep);
    }
  }

  /** Drains one table after the other, because each returns its memory only at its end. */
  private void runDrainStep() {
    isDrainScheduled = false;
    while (!drainingArchives.isEmpty() && !drainingArchives.getFirst().hasAdoptedRows()) {
      drainingArchives.removeFirst();
    }
    scheduleDrainStep();
    if (!drainingArchives.isEmpty() && canDrain()) {
      drainingArchives.getFirst().drainRows(blockBytes);
    }
  }

  private void startPurgeIfDue() {
    if (isPurging
        || (purgeCallbacks.isEmpty()
            && (isRecovering || unpurgedRemovalCount < MAX_UNPURGED_REMOVAL_COUNT))) {
      return;
    }
    ArrayDeque<FileArchive> archives = new ArrayDeque<>(archivesToPurge);
    List<Runnable> callbacks = List.copyOf(purgeCallbacks);
    archivesToPurge.clear();
    purgeCallbacks.clear();
    unpurgedRemovalCount = 0;
    isPurging = true;
    archives.forEach(FileArchive::beginPurge);
    purgeBlocks(
        archives,
        0,
        () -> {
          isPurging = false;
          callbacks.forEach(Runnable::run);
          startPurgeIfDue();
        });
  }

  private void purgeBlocks(ArrayDeque<FileArchive> archives, int firstIndex, Runnable onPurged) {
    int index = firstIndex;
    for (; !archives.isEmpty() && index >= archives.getFirst().getBlockCount(); index = 0) {
      if (archives.getFirst().hasAdoptedRows()) {
        // Its drain still needs the removals.
        int waitingIndex = index;
        loop.schedule(DRAIN_INTERVAL_NANOS, () -> purgeBlocks(archives, waitingIndex, onPurged));
        return;
      }
      archives.removeFirst().endPurge();
    }
    if (archives.isEmpty()) {
      files.sync(onPurged);
      return;
    }
    int nextIndex = index + 1;
    Runnable nextStep = () -> purgeBlocks(archives, nextIndex, onPurged);
    archives.getFirst().purgeBlock(index, () -> loop.schedule(PURGE_INTERVAL_NANOS, nextStep));
  }
}
