package dev.genlock.store.replication;

import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.state.StateScan;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checkpoints that the disk asks for, one at a time and one chunk per loop task, so that
 * the node keeps serving.
 */
final class Checkpointer {
  private final ReplicaContext context;
  private final Map<Integer, ShardReplica> replicas;
  private @Nullable Job job;

  /** A job ends silently when its replica's disk content is deleted. */
  private record Job(
      ShardLog log, long diskVersion, StateScan scan, ShardDisk.CheckpointWriter writer) {
    boolean isCurrent() {
      return log.getDiskVersion() == diskVersion;
    }
  }

  Checkpointer(ReplicaContext context, Map<Integer, ShardReplica> replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  void tick() {
    if (job != null && job.isCurrent()) {
      return;
    }
    job = null;
    for (int shardId : context.disk.listShardsToCheckpoint()) {
      ShardReplica replica = replicas.get(shardId);
      if (replica != null
          && replica.canCheckpoint()
          && replica.getLog().hasCommitsSinceCheckpoint()) {
        ShardLog log = replica.getLog();
        log.markCheckpoint();
        StateScan scan =
            new StateScan(replica.getState(), log.getCommitIndex(), log.getCommitTerm(), true);
        job =
            new Job(
                log,
                log.getDiskVersion(),
                scan,
                context.disk.beginCheckpoint(
                    shardId, log.getCommitIndex(), scan.getHeader().encode()));
        writeChunk(job);
        return;
      }
    }
  }

  private void writeChunk(Job current) {
    if (!current.isCurrent()) {
      return;
    }
    if (!current.scan.isFinished()) {
      current.writer.write(
          current.scan.readChunk(context.limits.chunkBytes()), () -> writeChunk(current));
      return;
    }
    current.writer.finish(
        () -> {
          if (current.isCurrent()) {
            context.metrics.checkpoints.increment();
            job = null;
          }
        });
  }
}
