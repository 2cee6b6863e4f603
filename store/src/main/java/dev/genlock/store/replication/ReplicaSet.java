package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Roster;
import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.ColumnState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The replicas of one shard loop. It creates, demotes and deletes them as the rosters say. */
public final class ReplicaSet {
  private final ReplicaContext context;
  private final TreeMap<Integer, ShardReplica> replicas = new TreeMap<>();
  private final IntPredicate ownsShard;
  private final Checkpointer checkpointer;
  private final DiskBudget diskBudget;

  /** By shard id, the epoch whose layout must be saved before the shard leaves this disk. */
  private final Map<Integer, Long> deletionEpochs = new TreeMap<>();

  /** The shards that have no replica until the disk has copied and deleted the former one. */
  private final Set<Integer> quarantinedShardIds = new TreeSet<>();

  private long previousImageEpoch;
  private Set<String> suspects = Set.of();
  private long backfillingTableBytes = -1;
  private boolean hasImage;
  private long newestErasureEpoch;

  /** Ignores the shards for which {@code ownsShard} is false. */
  public ReplicaSet(ReplicaContext context, DiskBudget diskBudget, IntPredicate ownsShard) {
    this.ownsShard = ownsShard;
    this.context = context;
    this.diskBudget = diskBudget;
    checkpointer =
        new Checkpointer(
            context, replicas, diskBudget.addShare(context.archives.getFiles()::getWrittenBytes));
    context
        .session
        .getReferenceClocks()
        .setListener(
            interval -> replicas.values().forEach(replica -> replica.handleClockSample(interval)));
  }

  /**
   * Loads the replicas on disk. None of them answers reads before it has joined its shard again.
   */
  public void recover() {
    context.disk.recover(
        new ShardDisk.RecoveryVisitor() {
          @Override
          public boolean includesShard(int shardId) {
            return ownsShard.test(shardId);
          }

          @Override
          public void onCheckpoint(int shardId, long index, byte[] encodedHeader) {
            CheckpointHeader header = CheckpointHeader.decode(encodedHeader);
            getOrCreate(shardId, ReplicaKind.VOTER).getLog().checkpoints.recoverHeader(header);
            getOrCreate(shardId, ReplicaKind.VOTER).getLog().startAfter(header);
          }

          @Override
          public void onChunk(int shardId, byte[] chunk) {
            getOrCreate(shardId, ReplicaKind.VOTER).getLog().checkpoints.recoverChunk(chunk);
            context.memory.reclaim();
          }

          @Override
          public void onEntry(int shardId, long index, byte[] entry) {
            getOrCreate(shardId, ReplicaKind.VOTER).getLog().recover(entry);
            context.memory.reclaim();
          }
        });
    replicas.values().forEach(replica -> replica.getLog().shrinkOversizedEntries());
  }

  public void setWarmingUp(boolean isWarmingUp) {
    context.isWarmingUp = isWarmingUp;
  }

  public @Nullable ShardReplica find(int shardId) {
    return replicas.get(shardId);
  }

  public Collection<ShardReplica> getAll() {
    return replicas.values();
  }

  /** Returns the length of a source generation's served keys and records in all replicas. */
  public long getSourceBytes(int sourceId) {
    return replicas.values().stream()
        .map(replica -> replica.getState().findRows(sourceId))
        .mapToLong(rows -> rows == null ? 0 : rows.getByteCount())
        .sum();
  }

  /**
   * Returns the size of the tables with a column that is not complete. That bounds the memory of
   * the backfills, which a full node ends and removes. It is computed at most once per tick.
   */
  public long getBackfillingTableBytes() {
    if (backfillingTableBytes < 0) {
      backfillingTableBytes =
          replicas.values().stream()
              .flatMap(replica -> replica.getState().getSources().stream())
              .filter(
                  table ->
                      table.getColumns().values().stream()
                          .anyMatch(state -> state != ColumnState.COMPLETE))
              .mapToLong(table -> table.getRows().getByteCount())
              .sum();
    }
    return backfillingTableBytes;
  }

  /** Returns the nodes that have stalled the commits of this node's primaries. */
  public List<String> getSuspects() {
    return List.copyOf(suspects);
  }

  /** Returns whether a replica is not yet a reader of its shard. */
  public boolean hasJoiner() {
    Roster.Reader self = context.session.getSelf();
    return replicas.keySet().stream()
        .map(context.session.getImage().rosters()::get)
        .anyMatch(
            roster ->
                roster != null
                    && !roster.hasReader(self.nodeId(), self.incarnation())
                    && !roster.hasDelayedReader(self.nodeId()));
  }

  /** Returns the fastest append to the disk since the last call, or {@link Long#MAX_VALUE}. */
  public long takeMinSyncNanos() {
    long syncNanos = context.minSyncNanos;
    context.minSyncNanos = Long.MAX_VALUE;
    return syncNanos;
  }

  /** Returns the longest time for which an append has been waiting for the disk. */
  public long getMaxUnsyncedNanos() {
    return replicas.values().stream()
        .mapToLong(replica -> replica.getLog().getUnsyncedNanos())
        .max()
        .orElse(0);
  }

  /** Returns the epoch of the newest erasure of which no file of the node holds a row, or 0. */
  public long getPurgedErasureEpoch() {
    return context.purger.getPurgedEpoch();
  }

  /** Follows a new image. Only a change of its roster, a node or a cell concerns a replica. */
  public void updateImage(ClusterImage image, List<ImageDelta> deltas) {
    hasImage = true;

    Set<Integer> shardIds = new TreeSet<>();
    for (ImageDelta delta : deltas) {
      shardIds.addAll(delta.rosters().collectShardIds());
      for (Erasure erasure : delta.erasures().updated()) {
        newestErasureEpoch = Math.max(newestErasureEpoch, erasure.epoch());
      }
      if (!delta.nodes().isEmpty() || !delta.cells().isEmpty()) {
        shardIds.addAll(replicas.keySet());
      }
    }
    shardIds.removeIf(shardId -> !ownsShard.test(shardId));
    for (int shardId : shardIds) {
      updateReplica(shardId, image.rosters().get(shardId));
    }
    previousImageEpoch = image.epoch();
  }

  public void receive(Roster.Reader sender, PeerMessage message) {
    ShardReplica replica = replicas.get(message.shardId());
    if (!hasImage || replica == null) {
      return;
    }
    Roster roster = replica.getRoster();
    if (addsRows(message)
        && replica.getLog().hasDisk()
        && roster.isJoining(context.session.getSelf().nodeId())
        && !diskBudget.allowsCopies()) {
      // The primary repeats it, and no commit waits for a joiner.
      return;
    }
    // A forced recovery takes a term of its own, so none precedes the term after the roster's.
    if (message.term() > roster.term() + 1) {
      context.session.renewSoon();
      return;
    }
    // Cold recovery only compares the ends of the logs.
    if (replica.mayHaveDiverged()
        && !(message instanceof PeerMessage.LogQuery || message instanceof PeerMessage.LogReply)) {
      // The log is kept until a primary can replace it, because another recovery may need it.
      if (mayServe(roster) || !sender.nodeId().equals(roster.primary())) {
        return;
      }
      if (mayHoldLostWrites(replica, roster)) {
        quarantine(replica);
        return;
      }
      ReplicaKind kind = replica.getLog().getKind();
      remove(roster.shardId());
      replica = getOrCreate(roster.shardId(), kind);
      replica.updateRoster(roster);
    }
    replica.receive(sender, message);
  }

  public void tick() {
    backfillingTableBytes = -1;
    for (int shardId : List.copyOf(deletionEpochs.keySet())) {
      updateReplica(shardId, context.session.getImage().rosters().get(shardId));
    }
    Set<String> newSuspects = new TreeSet<>();
    for (ShardReplica replica : replicas.values()) {
      replica.tick(newSuspects);
    }
    suspects = newSuspects;
    if (quarantinedShardIds.isEmpty()) {
      context.purger.tick(replicas.values(), newestErasureEpoch);
    }
    checkpointer.tick();
  }

  private void updateReplica(int shardId, @Nullable Roster roster) {
    Long deletionEpoch = deletionEpochs.remove(shardId);
    if (quarantinedShardIds.contains(shardId)) {
      return;
    }
    ShardReplica current = replicas.get(shardId);
    if (roster == null) {
      if (current != null && mayHaveMissedRecovery(current)) {
        quarantine(current);
      } else {
        remove(shardId);
      }
      return;
    }
    Roster.Reader self = context.session.getSelf();
    boolean needsDisk =
        roster.findVoter(self.nodeId()) != null || roster.target().voters().contains(self.nodeId());
    boolean mayServe = mayServe(roster);
    if (!needsDisk && current != null && current.getLog().hasDisk()) {
      // A salvage must find the voters that have replaced this one.
      long epoch = Objects.requireNonNullElse(deletionEpoch, context.session.getImage().epoch());
      boolean needsQuarantine = mayHoldLostWrites(current, roster);
      if (!context.session.getSavedLayout().ensureSaved(epoch) || (needsQuarantine && mayServe)) {
        deletionEpochs.put(shardId, epoch);
        current.updateRoster(roster);
        return;
      }
      if (needsQuarantine) {
        quarantine(current);
        return;
      }
    }
    if (!needsDisk && !mayServe && !roster.target().caches().contains(self.nodeId())) {
      remove(shardId);
      return;
    }
    if (current != null
        && !current.getLog().hasDisk()
        && current.mayContinueShard()
        && roster.recovering()
        && roster.primary().equals(self.nodeId())) {
      current.addDisk();
    }
    // Until the chosen replica is on disk, another recovery may need this one.
    if (current != null
        && current.isDelayedReplica()
        && current.mayContinueShard()
        && roster.recovering()
        && current.getRoster().forcedRecoveryEpoch() != roster.forcedRecoveryEpoch()) {
      current.markSuperseded();
      return;
    }
    boolean isDelayedReplica = roster.isDelayed() && !needsDisk && !mayServe;
    // A forced recovery issues the indexes of lost entries again.
    if (current != null
        && (current.isDelayedReplica() != isDelayedReplica
            || (isDelayedReplica
                && current.getRoster().forcedRecoveryEpoch() != roster.forcedRecoveryEpoch()))) {
      remove(shardId);
      current = null;
    }
    if (isDelayedReplica) {
      getOrCreate(shardId, ReplicaKind.CACHE).updateDelayedRoster(roster);
      return;
    }
    if (needsDisk && !mayServe && !getOrCreate(shardId, ReplicaKind.VOTER).getLog().hasDisk()) {
      remove(shardId);
    }
    ShardReplica replica = getOrCreate(shardId, needsDisk ? ReplicaKind.VOTER : ReplicaKind.CACHE);
    replica.updateRoster(roster);
    if (!needsDisk && replica.getLog().hasDisk()) {
      replica.dropDisk();
    }
  }

  /** Returns whether the replica's disk has a log from before the shard's last forced recovery. */
  private static boolean mayHoldLostWrites(ShardReplica replica, Roster roster) {
    Roster.RecoveryStart start = roster.recoveryStart();
    return start != null && hasSavedLog(replica) && replica.getLog().getLastTerm() < start.term();
  }

  /** As {@link #mayHoldLostWrites} for a shard that a reshard has replaced. */
  private boolean mayHaveMissedRecovery(ShardReplica replica) {
    Roster lastRoster = replica.findRoster();
    if (lastRoster != null && mayHoldLostWrites(replica, lastRoster)) {
      return true;
    }
    return hasSavedLog(replica)
        && context.session.getImage().keyspaces().values().stream()
            .filter(keyspace -> keyspace.forcedRecoveryEpoch() > previousImageEpoch)
            .anyMatch(keyspace -> holdsSourceOf(replica, keyspace.id()));
  }

  private boolean holdsSourceOf(ShardReplica replica, int keyspaceId) {
    return context.session.getImage().sources().values().stream()
        .filter(source -> source.keyspaceId() == keyspaceId)
        .anyMatch(source -> replica.getState().findTable(source.id()) != null);
  }

  private static boolean hasSavedLog(ShardReplica replica) {
    return replica.getLog().hasDisk() && replica.getLog().getLastIndex() > 0;
  }

  private void quarantine(ShardReplica replica) {
    int shardId = replica.getState().getShardId();
    quarantinedShardIds.add(shardId);
    replica
        .getLog()
        .quarantine(
            () -> {
              quarantinedShardIds.remove(shardId);
              updateReplica(shardId, context.session.getImage().rosters().get(shardId));
            });
    remove(shardId);
  }

  /** The first chunk of a snapshot deletes the replica's rows. */
  private static boolean addsRows(PeerMessage message) {
    return (message instanceof PeerMessage.SnapshotChunk chunk && chunk.sequence() > 0)
        || (message instanceof PeerMessage.Append append && !append.entries().isEmpty());
  }

  private boolean mayServe(Roster roster) {
    Roster.Reader self = context.session.getSelf();
    return roster.readers().contains(self)
        || roster.hasDeparting(self.nodeId(), self.incarnation());
  }

  private ShardReplica getOrCreate(int shardId, ReplicaKind kind) {
    return replicas.computeIfAbsent(shardId, id -> new ShardReplica(id, context, kind));
  }

  private void remove(int shardId) {
    ShardReplica replica = replicas.remove(shardId);
    if (replica != null) {
      replica.close();
    }
  }
}
