package dev.genlock.store.replication;

import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.disk.DiskDemand;
import dev.genlock.store.state.CheckpointContent;
import dev.genlock.store.state.CheckpointScan;
import dev.genlock.store.state.ShardSizes;
import dev.genlock.store.state.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checkpoints that the disk asks for, and those of shards that have shrunk, changed data
 * versions, removed many archived rows or lost a file, one at a time and one chunk per loop task,
 * so that the node keeps serving. A checkpoint begins only when the disk has room for it.
 *
 * <p>A {@link CheckpointPacer} sets their rate. During a purge they are also fast enough to write
 * every shard within a fixed time. They run at a fixed, higher rate while one is urgent, and
 * without a limit while one is overdue.
 */
final class Checkpointer {

  private static final long PURGE_TICKS = TimeUnit.SECONDS.toNanos(200) / ReplicaContext.TICK_NANOS;
  private static final long URGENT_BYTES_PER_TICK = 8 << 20;
  private static final int SIZE_CHECK_TICKS = 20;

  private final ReplicaContext context;
  private final Map<Integer, ShardReplica> replicas;
  private final DiskBudget.Share diskShare;
  private final CheckpointPacer pacer;
  private final Set<Integer> shrunkShardIds = new TreeSet<>();
  private final Set<Integer> urgentShardIds = new TreeSet<>();
  private final Map<Integer, ObsoleteRows> obsoleteRowsByShardId = new TreeMap<>();
  private @Nullable Job job;
  private long tickCount;
  private DiskDemand demand = DiskDemand.NONE;

  /** The loop's appended entries and row files when {@link #demand} was computed. */
  private long checkedWrittenBytes;

  /** True from the end of a checkpoint, which frees obsolete rows, until the sizes are checked. */
  private boolean isDemandOutdated;

  private long bytesPerTick;

  /** A job ends silently when its replica's disk content is deleted. */
  private record Job(
      int shardId, ShardLog log, long diskVersion, CheckpointScan scan, boolean isUrgent) {
    boolean isCurrent() {
      return log.getDiskVersion() == diskVersion;
    }
  }

  Checkpointer(
      ReplicaContext context, Map<Integer, ShardReplica> replicas, DiskBudget.Share diskShare) {
    this.context = context;
    this.replicas = replicas;
    this.diskShare = diskShare;
    pacer = new CheckpointPacer(diskShare);
  }

  void tick() {
    // The last levels of pressure are less than a segment apart.
    long maxUncheckedBytes =
        context.diskBudget.allowsBackgroundWork() ? diskShare.getSegmentBytes() / 4 : 0;
    if (tickCount++ % SIZE_CHECK_TICKS == 0
        || isDemandOutdated
        || Math.abs(getWrittenBytes() - checkedWrittenBytes) > maxUncheckedBytes) {
      checkSizes();
    }
    diskShare.update(demand, context.appendedBytes);
    updateRate();
    if (job != null && job.isCurrent()) {
      return;
    }
    endJob();
    List<Integer> shardIds = new ArrayList<>();
    replicas.forEach(
        (shardId, replica) -> {
          if (replica.getLog().needsFirstCheckpoint()) {
            shardIds.add(shardId);
          }
        });
    shardIds.addAll(listShardsToReclaim());
    shardIds.addAll(context.disk.listShardsToCheckpoint());
    shardIds.addAll(urgentShardIds);
    shardIds.addAll(shrunkShardIds);
    for (int shardId : shardIds) {
      ShardReplica replica = replicas.get(shardId);
      if (replica == null || !canCheckpoint(replica)) {
        continue;
      }
      ShardLog log = replica.getLog();
      boolean isUrgent = urgentShardIds.remove(shardId) || log.needsFirstCheckpoint();
      if (!log.hasCommitsSinceCheckpoint() && !log.hasReplaceableDamage()) {
        log.moveUncommittedEntries();
        continue;
      }
      DiskDemand shardDemand = ShardSizes.computeDiskDemand(replica.getState());
      if (diskShare.tryReserveSpace(shardDemand.unsavedBytes())) {
        log.markCheckpoint();
        shrunkShardIds.remove(shardId);
        ShardState state = replica.getState();
        getObsoleteRows(shardId).beginCheckpoint(shardDemand.dataBytes());
        CheckpointContent content =
            log.checkpoints.beginCheckpoint(
                state.createHeader(log.getCommitIndex(), log.getCommitTerm()));
        job =
            new Job(
                shardId, log, log.getDiskVersion(), new CheckpointScan(state, content), isUrgent);
        writeChunk(job);
        return;
      }
    }
  }

  /** Returns the shards whose obsolete rows the disk needs back, by descending size of those. */
  private List<Integer> listShardsToReclaim() {
    return context.diskBudget.needsReclamation()
        ? obsoleteRowsByShardId.entrySet().stream()
            .filter(shard -> shard.getValue().getByteCount() > 0)
            .sorted(Comparator.comparingLong(shard -> -shard.getValue().getByteCount()))
            .map(Map.Entry::getKey)
            .toList()
        : List.of();
  }

  private long getWrittenBytes() {
    return context.appendedBytes + context.archives.getFiles().getWrittenBytes();
  }

  private void updateRate() {
    bytesPerTick = pacer.computeBytesPerTick(context.appendedBytes);
    if (context.purger.isActive()) {
      bytesPerTick = Math.max(bytesPerTick, demand.dataBytes() / PURGE_TICKS);
    }
    if (context.disk.listOverdueShards().stream().anyMatch(replicas::containsKey)) {
      bytesPerTick = Long.MAX_VALUE;
    } else if (!urgentShardIds.isEmpty()) {
      bytesPerTick = Math.max(bytesPerTick, URGENT_BYTES_PER_TICK);
    }
  }

  private void endJob() {
    job = null;
    diskShare.releaseSpace();
  }

  /** A joiner that is slower than the writes would keep the log of all shards for ever. */
  private boolean canCheckpoint(ShardReplica replica) {
    return replica.getLog().hasDisk()
        && !replica.isReceivingSnapshot()
        && (!replica.hasCatchingUpPeer()
            || context.disk.listOverdueShards().contains(replica.getState().getShardId()));
  }

  private void checkSizes() {
    demand = DiskDemand.NONE;
    isDemandOutdated = false;
    checkedWrittenBytes = getWrittenBytes();
    shrunkShardIds.clear();
    urgentShardIds.clear();
    obsoleteRowsByShardId.keySet().removeIf(shardId -> !mayHoldObsoleteRows(shardId));
    for (ShardReplica replica : replicas.values()) {
      ShardLog log = replica.getLog();
      if (log.hasDisk()) {
        DiskDemand shardDemand = ShardSizes.computeDiskDemand(replica.getState());
        ObsoleteRows obsoleteRows = getObsoleteRows(replica.getState().getShardId());
        obsoleteRows.recordSize(shardDemand.dataBytes());
        demand = demand.add(shardDemand.withObsoleteBytes(obsoleteRows.getByteCount()));
        if (log.checkpoints.hasCostlyReplay(shardDemand.unsavedBytes())
            || ShardSizes.needsPurge(replica.getState())
            || log.hasReplaceableDamage()) {
          urgentShardIds.add(replica.getState().getShardId());
        } else if (log.checkpoints.hasShrunk()) {
          shrunkShardIds.add(replica.getState().getShardId());
        }
      }
    }
  }

  private ObsoleteRows getObsoleteRows(int shardId) {
    return obsoleteRowsByShardId.computeIfAbsent(shardId, _ -> new ObsoleteRows());
  }

  /** Returns false if the disk holds at most a checkpoint of the shard's present state. */
  private boolean mayHoldObsoleteRows(int shardId) {
    ShardReplica replica = replicas.get(shardId);
    return replica != null
        && replica.getLog().hasDisk()
        && !replica.isReceivingSnapshot()
        && (replica.getLog().hasCommitsSinceCheckpoint()
            || (job != null && job.shardId == shardId));
  }

  private void writeChunk(Job current) {
    if (!current.isCurrent()) {
      return;
    }
    long startNanos = context.loop.getNanoTime();
    int byteCount = current.scan.runStep(context.limits.chunkBytes());
    if (byteCount == CheckpointScan.WAITING) {
      context.loop.schedule(ReplicaContext.SCAN_RETRY_NANOS, () -> writeChunk(current));
    } else if (current.scan.isFinished()) {
      current.log.checkpoints.finishCheckpoint(
          () -> {
            context.metrics.checkpoints.increment();
            endJob();
            current.log.handleCheckpoint();
            getObsoleteRows(current.shardId).finishCheckpoint();
            isDemandOutdated = true;
          });
    } else {
      long rate = Math.max(bytesPerTick, current.isUrgent ? URGENT_BYTES_PER_TICK : 0);
      long nextNanos = startNanos + byteCount * ReplicaContext.TICK_NANOS / rate;
      current.log.checkpoints.writeChunks(
          () ->
              context.loop.schedule(
                  Math.max(0, nextNanos - context.loop.getNanoTime()), () -> writeChunk(current)));
    }
  }
}
