package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceSet;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a joining cache's snapshot from a random reader, chunk by chunk. Each cache that has
 * joined serves the next ones, so their number grows exponentially, and the primary sends none. See
 * journal/cache-membership.md.
 */
final class SnapshotFetcher {
  private static final int RETRY_TICKS = 10;
  private static final int MAX_BACKOFF_TICKS = 8;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final long term;
  private final SnapshotReceiver receiver;
  private boolean isSnapshotNeeded;
  private boolean hasTimedOut;
  private int remainingBackoffTicks;
  private @Nullable Fetch fetch;

  private static final class Fetch {
    final String donorId;
    final long snapshotId;
    int sequence;
    int silentTicks;

    Fetch(String donorId, long snapshotId) {
      this.donorId = donorId;
      this.snapshotId = snapshotId;
    }
  }

  SnapshotFetcher(
      ShardReplica replica, ReplicaContext context, long term, SnapshotReceiver receiver) {
    this.replica = replica;
    this.context = context;
    this.term = term;
    this.receiver = receiver;
  }

  /** Fetches snapshots from the next tick on, until {@link #stop}. */
  void start() {
    isSnapshotNeeded = true;
  }

  /** Ends the fetch, if any, and leaves the replica as it is. */
  void stop() {
    isSnapshotNeeded = false;
    endFetch();
  }

  boolean isFetching(long snapshotId) {
    return fetch != null && fetch.snapshotId == snapshotId;
  }

  /** Asks for the chunk that follows the stored one. */
  void handleChunkStored(int sequence) {
    if (fetch != null && sequence == fetch.sequence) {
      fetch.sequence++;
      fetch.silentTicks = 0;
      sendRequest(fetch);
    }
  }

  void handleEnd(SnapshotEnd end) {
    if (isFetching(end.snapshotId())) {
      abandonFetch();
    }
  }

  void tick() {
    if (fetch != null) {
      if (++fetch.silentTicks >= SnapshotDonor.ABANDON_TICKS) {
        hasTimedOut = true;
        abandonFetch();
      } else if (fetch.silentTicks % RETRY_TICKS == 0) {
        sendRequest(fetch);
      }
    } else if (isSnapshotNeeded && --remainingBackoffTicks < 0 && context.mayStartFetch()) {
      String donorId = chooseDonor();
      context.fetchCount++;
      fetch = new Fetch(donorId, context.createId());
      sendRequest(fetch);
    }
  }

  /** The primary is busy already, but may be the only reader that this node reaches. */
  private String chooseDonor() {
    Roster roster = replica.getRoster();
    List<Roster.Reader> readers = new ArrayList<>(roster.readers());
    ClusterImage image = context.session.getImage();
    SourceSet sources = replica.getState().getLoadedSources();
    roster.listDelayedReaders().stream()
        .filter(
            reader ->
                image.getTargetSources(reader.nodeId(), roster.keyspaceId()).containsAll(sources))
        .forEach(readers::add);
    int offset = context.loop.getRandom().nextInt(Math.max(1, readers.size()));
    for (int index = 0; index < readers.size(); index++) {
      String nodeId = readers.get((offset + index) % readers.size()).nodeId();
      if (image.isLive(nodeId)
          && !nodeId.equals(context.session.getSelf().nodeId())
          && (hasTimedOut || !nodeId.equals(roster.primary()))) {
        return nodeId;
      }
    }
    return roster.primary();
  }

  private void abandonFetch() {
    endFetch();
    receiver.abort();
    remainingBackoffTicks = 1 + context.loop.getRandom().nextInt(MAX_BACKOFF_TICKS);
  }

  private void endFetch() {
    if (fetch != null) {
      context.links.send(fetch.donorId, new SnapshotEnd(getShardId(), term, fetch.snapshotId));
      context.fetchCount--;
      fetch = null;
    }
  }

  private void sendRequest(Fetch current) {
    context.links.send(
        current.donorId,
        new SnapshotRequest(
            getShardId(),
            term,
            current.snapshotId,
            current.sequence,
            replica.getState().getLoadedSources()));
  }

  private int getShardId() {
    return replica.getState().getShardId();
  }
}
