package dev.genlock.store.archive;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.file.RowFileSet;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.TableFactory;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Owns the archives of one loop and what they share: the pace at which adopted tables move to
 * files, the limit on rows that wait on the heap, and the rewrites, which run one at a time.
 *
 * <p>Until {@link #endRecovery}, the loop runs no tasks, so calls wait for the disk instead.
 */
public final class ArchiveStore {
  private static final long STEP_NANOS = 2_000_000;

  /**
   * Each removal takes about 60 bytes of table memory until a checkpoint, which this many hasten.
   */
  static final int MAX_UNPURGED_REMOVAL_COUNT = 1 << 14;

  final RowFileSet files;
  final EventLoop loop;

  private final TableFactory memory;
  private final LinkedHashSet<RowArchive> drainingArchives = new LinkedHashSet<>();
  private final LinkedHashSet<RowArchive> archivesWithTail = new LinkedHashSet<>();
  private final LinkedHashSet<RowArchive> archivesWithRemovals = new LinkedHashSet<>();
  private final LinkedHashSet<RowArchive> archivesToRewrite = new LinkedHashSet<>();
  private @Nullable ArchiveRewrite rewrite;
  private long unpurgedRemovalCount;
  private long tailBytes;
  private boolean isStepScheduled;
  private boolean isRecovering = true;

  /** {@code blockBytes} is the size of a file access, and of one step on the loop. */
  public ArchiveStore(EventLoop loop, TableFactory memory, RowFileIo io, int blockBytes) {
    this.loop = loop;
    this.memory = memory;
    files = new RowFileSet(loop, io, blockBytes);
  }

  /** Returns the loop's files, which include those of tables. */
  public RowFileSet getFiles() {
    return files;
  }

  public RowArchive createArchive() {
    return new RowArchive(this);
  }

  /** From now on, no call blocks. */
  public void endRecovery() {
    isRecovering = false;
    files.startScrub();
    scheduleStep();
  }

  SourceTable createTable() {
    return memory.createSourceTable(loop.getRandom().nextLong());
  }

  void scheduleDrain(RowArchive archive) {
    while (isRecovering && archive.hasAdoptedRows()) {
      archive.drainRows(files.getBlockBytes());
    }
    drainingArchives.add(archive);
    scheduleStep();
  }

  /** Does nothing during a rewrite of {@code archive}, which may suffice. */
  void scheduleRewrite(RowArchive archive) {
    if (rewrite == null || rewrite.archive != archive) {
      archivesToRewrite.add(archive);
      scheduleStep();
    }
  }

  void cancelRewrite(RowArchive archive) {
    if (rewrite != null && rewrite.archive == archive) {
      rewrite.close();
    }
  }

  void endRewrite() {
    rewrite = null;
    startRewrite();
  }

  void recordTailGrowth(RowArchive archive, int previousSize, int size) {
    tailBytes += size - previousSize;
    if (previousSize == 0 && size > 0) {
      archivesWithTail.add(archive);
    }
    if (size >= files.getBlockBytes()) {
      archive.writeTail();
    }
    while (tailBytes > (long) RowFileSet.MAX_QUEUED_BLOCK_COUNT * files.getBlockBytes()) {
      archivesWithTail.getFirst().writeTail();
    }
    if (isRecovering) {
      files.awaitQueueSpace();
    }
  }

  void removeTail(RowArchive archive, int size) {
    archivesWithTail.remove(archive);
    tailBytes -= size;
  }

  void recordRemoval(RowArchive archive) {
    archivesWithRemovals.add(archive);
    if (++unpurgedRemovalCount >= MAX_UNPURGED_REMOVAL_COUNT) {
      archivesWithRemovals.forEach(each -> each.urgentRemovalCount = each.getRemovalCount());
      archivesWithRemovals.clear();
      unpurgedRemovalCount = 0;
    }
  }

  void removeArchive(RowArchive archive) {
    drainingArchives.remove(archive);
    archivesWithRemovals.remove(archive);
    archivesToRewrite.remove(archive);
    cancelRewrite(archive);
  }

  private void scheduleStep() {
    boolean hasWork =
        !drainingArchives.isEmpty() || (rewrite == null && !archivesToRewrite.isEmpty());
    if (hasWork && !isStepScheduled && !isRecovering) {
      isStepScheduled = true;
      loop.schedule(STEP_NANOS, this::runStep);
    }
  }

  /** Drains one table after the other, because each returns its memory only at its end. */
  private void runStep() {
    isStepScheduled = false;
    while (!drainingArchives.isEmpty() && !drainingArchives.getFirst().hasAdoptedRows()) {
      drainingArchives.removeFirst();
    }
    if (!drainingArchives.isEmpty() && files.canWrite()) {
      drainingArchives.getFirst().drainRows(files.getBlockBytes());
    }
    startRewrite();
  }

  private void startRewrite() {
    RowArchive archive =
        rewrite != null
            ? null
            : archivesToRewrite.stream()
                .filter(candidate -> !candidate.hasAdoptedRows() && !candidate.isDamaged())
                .findFirst()
                .orElse(null);
    if (archive != null) {
      archivesToRewrite.remove(archive);
      archivesWithRemovals.remove(archive);
      rewrite = new ArchiveRewrite(this, archive);
      loop.execute(rewrite::runStep);
    }
    scheduleStep();
  }
}
