package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.disk.ShardDisk;
import java.util.Collection;
import java.util.List;

/**
 * Removes the bytes of erased rows from a node's files, in rounds.
 *
 * <p>A round begins when every replica on the disk has applied an erasure. The rows are then only
 * in earlier log entries, in the checkpoints that precede those, and in the files of those
 * checkpoints, all of which the round removes. Erasures that arrive meanwhile share the next round.
 *
 * <p>The result is not saved, so each process purges once. It also falls when a replica stores data
 * from before an erasure.
 */
final class Purger {
  private final EventLoop loop;
  private final ShardDisk disk;
  private final ArchiveStore archives;
  private long purgedEpoch;
  private long roundEpoch;
  private boolean isActive;

  Purger(EventLoop loop, ShardDisk disk, ArchiveStore archives) {
    this.loop = loop;
    this.disk = disk;
    this.archives = archives;
  }

  /** Returns the epoch of the newest erasure of which no file holds a row, or 0. */
  long getPurgedEpoch() {
    return purgedEpoch;
  }

  boolean isActive() {
    return isActive;
  }

  /** Records that a replica writes data which only the erasures up to {@code epoch} precede. */
  void recordWrite(long epoch) {
    purgedEpoch = Math.min(purgedEpoch, epoch);
    roundEpoch = Math.min(roundEpoch, epoch);
  }

  /** {@code newestErasureEpoch} is that of the image, which a node without replicas purges. */
  void tick(Collection<ShardReplica> replicas, long newestErasureEpoch) {
    if (isActive() || purgedEpoch >= newestErasureEpoch) {
      return;
    }
    roundEpoch = newestErasureEpoch;
    for (ShardReplica replica : replicas) {
      if (replica.getLog().hasDisk()) {
        roundEpoch = Math.min(roundEpoch, replica.getState().getErasedEpoch());
      }
    }
    if (roundEpoch > purgedEpoch) {
      isActive = true;
      // Each checkpoint releases the files that it replaces.
      disk.purge(
          roundEpoch,
          () -> loop.execute(() -> archives.getFiles().commitFiles(List.of(), this::finishRound)));
    }
  }

  private void finishRound() {
    isActive = false;
    purgedEpoch = roundEpoch;
  }
}
