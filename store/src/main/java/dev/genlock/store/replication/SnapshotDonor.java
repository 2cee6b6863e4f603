package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotRequest;
import dev.genlock.store.state.StateScan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers the {@link SnapshotFetcher}s of joining caches from this replica's tables. A reader has
 * applied only entries that its primary has decided, so its copy is as good as the primary's: the
 * joiner becomes a reader only once it holds all of those.
 */
final class SnapshotDonor {
  static final int ABANDON_TICKS = 60;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final Map<Long, Transfer> transfersById = new LinkedHashMap<>();

  private static final class Transfer {
    final StateScan scan;
    final long diskVersion;
    SnapshotChunk chunk;
    int silentTicks;
    boolean isQueued;

    Transfer(StateScan scan, long diskVersion, SnapshotChunk chunk) {
      this.scan = scan;
      this.diskVersion = diskVersion;
      this.chunk = chunk;
    }
  }

  SnapshotDonor(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
  }

  void handleRequest(String nodeId, SnapshotRequest request) {
    if (request.sequence() == 0 && !transfersById.containsKey(request.snapshotId())) {
      tryStartTransfer(request);
    }
    Transfer transfer = transfersById.get(request.snapshotId());
    if (transfer == null || !isIntact(transfer)) {
      endTransfer(request.snapshotId());
      context.links.send(
          nodeId, new SnapshotEnd(request.shardId(), request.term(), request.snapshotId()));
      return;
    }
    if (request.sequence() == transfer.chunk.sequence() + 1) {
      byte[] rows =
          transfer.scan.readChunk(
              context.links.getCopyBudget().limitMessageBytes(context.limits.chunkBytes()));
      transfer.chunk = createChunk(request, transfer.scan.isFinished(), rows);
    }
    if (request.sequence() == transfer.chunk.sequence()) {
      transfer.silentTicks = 0;
      submitChunk(nodeId, transfer);
    }
  }

  private void submitChunk(String nodeId, Transfer transfer) {
    if (transfer.isQueued) {
      return;
    }
    transfer.isQueued = true;
    context
        .links
        .getCopyBudget()
        .submit(
            () -> {
              transfer.isQueued = false;
              context.links.send(nodeId, transfer.chunk);
              return transfer.chunk.data().length;
            });
  }

  void endTransfer(long snapshotId) {
    if (transfersById.remove(snapshotId) != null) {
      context.endTransfer();
    }
  }

  void tick() {
    if (transfersById.isEmpty()) {
      return;
    }
    for (var entry : List.copyOf(transfersById.entrySet())) {
      if (++entry.getValue().silentTicks >= ABANDON_TICKS) {
        endTransfer(entry.getKey());
      }
    }
  }

  void close() {
    List.copyOf(transfersById.keySet()).forEach(this::endTransfer);
  }

  private void tryStartTransfer(SnapshotRequest request) {
    Roster roster = replica.getRoster();

    ShardLog log = replica.getLog();
    if (replica.getTerm() == request.term()
        && roster.term() == request.term()
        && replica.mayDonateSnapshot()
        && replica.getState().getHeldSources().containsAll(request.sources())
        && context.tryStartTransfer(ReplicaKind.CACHE)) {
      StateScan scan =
          new StateScan(replica.getState(), log.getCommitIndex(), log.getCommitTerm(), false);
      scan.retainSources(request.sources());
      SnapshotChunk header = createChunk(request, false, scan.getHeader().encode());
      transfersById.put(request.snapshotId(), new Transfer(scan, log.getDiskVersion(), header));
    }
  }

  /** Returns false if the tables under the scan were erased, as for a snapshot of their own. */
  private boolean isIntact(Transfer transfer) {
    return transfer.diskVersion == replica.getLog().getDiskVersion();
  }

  private static SnapshotChunk createChunk(SnapshotRequest request, boolean last, byte[] data) {
    return new SnapshotChunk(
        request.shardId(),
        request.term(),
        request.snapshotId(),
        request.sequence(),
        false,
        last,
        data);
  }
}
