package dev.genlock.store.replication;

import dev.genlock.store.state.CheckpointContent;
import dev.genlock.store.state.CheckpointScan;
import dev.genlock.store.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checkpoints that the disk asks for, and those of shards that have shrunk, changed data
 * versions or lost a file, one at a time and one chunk per loop task, so that the node keeps
 * serving.
 *
 * <p>Shards tend to become due together. Their checkpoints are therefore paced at a multiple of the
 * log's growth, which spreads their CPU and disk time and still outruns the log. During a purge
 * they are also fast enough to write every shard within a fixed time. Those that shorten a start or
 * repair damage run at a fixed, higher rate.
 */
final class Checkpointer {
  private static final double LOG_RATE_MULTIPLE = 1.5;
  private static final long MIN_BYTES_PER_TICK = 512 << 10;
  private static final long PURGE_TICKS = TimeUnit.SECONDS.toNanos(200) / ReplicaContext.TICK_NANOS;
  private static final long URGENT_BYTES_PER_TICK = 8 << 20;
  private static final int SIZE_CHECK_TICKS = 20;

  private final ReplicaContext context;
  private final Map<Integer, ShardReplica> replicas;
  private final Set<Integer> shrunkShardIds = new TreeSet<>();
  private final Set<Integer> urgentShardIds = new TreeSet<>();
  private @Nullable Job job;

  private long tickCount;
  private long totalByteCount;
  private long lastAppendedBytes;
  private long bytesPerTick = MIN_BYTES_PER_TICK;

  /** A job ends silently when its replica's disk content is deleted. */
  private record Job(ShardLog log, long diskVersion, CheckpointScan scan, boolean isUrgent) {
    boolean isCurrent() {
      return log.getDiskVersion() == diskVersion;
    }
  }

  Checkpointer(ReplicaContext context, Map<Integer, ShardReplica> replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  void tick() {
    if (tickCount++ % SIZE_CHECK_TICKS == 0) {
      checkSizes();
    }
    bytesPerTick =
        Math.max(
            Math.max(
                MIN_BYTES_PER_TICK, context.purger.isActive() ? totalByteCount / PURGE_TICKS : 0),
            (long) (LOG_RATE_MULTIPLE * (context.appendedBytes - lastAppendedBytes)));
    lastAppendedBytes = context.appendedBytes;
    if (job != null && job.isCurrent()) {
      return;
    }
    job = null;
    List<Integer> shardIds = new ArrayList<>();
    replicas.forEach(
        (shardId, replica) -> {
          if (replica.getLog().needsFirstCheckpoint()) {
            shardIds.add(shardId);
          }
        });
    shardIds.addAll(context.disk.listShardsToCheckpoint());
    shardIds.addAll(urgentShardIds);
    shardIds.addAll(shrunkShardIds);
    for (int shardId : shardIds) {
      ShardReplica replica = replicas.get(shardId);
      if (replica == null || !canCheckpoint(replica)) {
        continue;
      }
      ShardLog log = replica.getLog();
      boolean isUrgent = urgentShardIds.remove(shardId);
      if (!log.hasCommitsSinceCheckpoint() && !log.hasReplaceableDamage()) {
        log.moveUncommittedEntries();
      } else {
        log.markCheckpoint();
        shrunkShardIds.remove(shardId);
        ShardState state = replica.getState();
        CheckpointContent content =
            log.checkpoints.beginCheckpoint(
                state.createHeader(log.getCommitIndex(), log.getCommitTerm()));
        job = new Job(log, log.getDiskVersion(), new CheckpointScan(state, content), isUrgent);
        writeChunk(job);
        return;
      }
    }
  }

  /** A joiner that is slower than the writes would keep the log of all shards for ever. */
  private boolean canCheckpoint(ShardReplica replica) {
    return replica.getLog().hasDisk()
        && !replica.isReceivingSnapshot()
        && (!replica.hasCatchingUpPeer()
            || context.disk.listOverdueShards().contains(replica.getState().getShardId()));
  }

  private void checkSizes() {
    totalByteCount = 0;
    shrunkShardIds.clear();
    urgentShardIds.clear();
    for (ShardReplica replica : replicas.values()) {
      ShardLog log = replica.getLog();
      if (log.hasDisk()) {
        totalByteCount += replica.getState().getTotalByteCount();
        if (log.checkpoints.hasCostlyReplay() || log.hasReplaceableDamage()) {
          urgentShardIds.add(replica.getState().getShardId());
        } else if (log.checkpoints.hasShrunk()) {
          shrunkShardIds.add(replica.getState().getShardId());
        }
      }
    }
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
            job = null;
            current.log.handleCheckpoint();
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
