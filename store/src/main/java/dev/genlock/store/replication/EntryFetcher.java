package dev.genlock.store.replication;

import dev.genlock.core.image.SourceSet;
import dev.genlock.store.replication.PeerMessage.EntryReply;
import dev.genlock.store.replication.PeerMessage.EntryRequest;
import dev.genlock.store.replication.PeerMessage.Poll;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Requests a delayed replica's missing entries from the first of its {@link ForwardingGroups
 * forwarders} that is not late. Each gets one request at a time.
 */
final class EntryFetcher {
  /** A forwarder gets an entry with its own next poll, so it may need one interval. */
  private static final long LATE_NANOS = DelayTimes.INTERVAL_NANOS * 5 / 4;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final Map<String, OpenRequest> openRequestsByNodeId = new HashMap<>();
  private List<String> forwarderIds = List.of();

  private record OpenRequest(long requestId, long lateNanos) {}

  EntryFetcher(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
  }

  /** Must follow each change of the roster or of the nodes. */
  void updateForwarders() {
    forwarderIds =
        new ForwardingGroups(
                context.session.getImage(),
                replica.getRoster(),
                context.visibilitySettings.maxFanOut())
            .listForwarderIds(context.session.getSelf().nodeId());
  }

  boolean isForwarder() {
    return forwarderIds.isEmpty();
  }

  /** Returns what the next poll asks of a voter. */
  Poll.Kind choosePollKind() {
    return isForwarder()
        ? Poll.Kind.FORWARDER
        : forwarderIds.stream().allMatch(this::isLate) ? Poll.Kind.BYPASS : Poll.Kind.TIMES;
  }

  /** Requests the entries up to {@code lastIndex} that the log lacks, unless they are expected. */
  void requestEntries(long lastIndex, SourceSet sources) {
    long nowNanos = context.loop.getNanoTime();
    openRequestsByNodeId
        .values()
        .removeIf(open -> nowNanos - open.lateNanos > DelayedFollower.POLL_TIMEOUT_NANOS);
    long heldIndex = replica.getLog().getLastIndex();
    if (heldIndex >= lastIndex) {
      return;
    }
    for (String nodeId : forwarderIds) {
      if (!openRequestsByNodeId.containsKey(nodeId)) {
        EntryRequest request =
            new EntryRequest(
                replica.getState().getShardId(),
                replica.getRoster().forcedRecoveryEpoch(),
                context.createId(),
                heldIndex,
                lastIndex,
                sources);
        openRequestsByNodeId.put(
            nodeId, new OpenRequest(request.requestId(), nowNanos + LATE_NANOS));
        context.links.sendForRead(nodeId, request);
      }
      if (!isLate(nodeId)) {
        return;
      }
    }
  }

  /** A forwarder that has refused counts as late until the timeout. */
  void recordReply(String nodeId, EntryReply reply) {
    OpenRequest open = openRequestsByNodeId.get(nodeId);
    if (open == null || open.requestId != reply.requestId()) {
      return;
    }
    if (reply.entries().isEmpty()) {
      openRequestsByNodeId.put(nodeId, new OpenRequest(open.requestId, context.loop.getNanoTime()));
    } else {
      openRequestsByNodeId.remove(nodeId);
    }
  }

  private boolean isLate(String nodeId) {
    OpenRequest open = openRequestsByNodeId.get(nodeId);
    return open != null && context.loop.getNanoTime() - open.lateNanos >= 0;
  }
}
