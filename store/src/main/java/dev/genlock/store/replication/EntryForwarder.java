package dev.genlock.store.replication;

import dev.genlock.store.replication.PeerMessage.EntryReply;
import dev.genlock.store.replication.PeerMessage.EntryRequest;
import dev.genlock.store.state.LogEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the entries that a {@link ForwardingGroups forwarder} has received, and answers the other
 * replicas' {@link EntryFetcher}s. A committed entry is the same everywhere, and a replica takes
 * its times and closures only from voters, so a forwarder can delay reads but not change them.
 */
final class EntryForwarder {
  private final ShardReplica replica;
  private final ReplicaContext context;

  /** Consecutive entries, by index. */
  private final TreeMap<Long, Retained> retained = new TreeMap<>();

  private final Map<String, EntryRequest> waitingRequestsByNodeId = new LinkedHashMap<>();
  private long retainedByteCount;

  private record Retained(LogEntry entry, long receivedNanos) {}

  EntryForwarder(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
  }

  /** Adds consecutive, committed entries. */
  void addEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (!retained.isEmpty() && entry.getIndex() > retained.lastKey() + 1) {
        retained.clear();
        retainedByteCount = 0;
      }
      if (retained.isEmpty() || entry.getIndex() > retained.lastKey()) {
        retained.put(entry.getIndex(), new Retained(entry, context.loop.getNanoTime()));
        retainedByteCount += entry.getBytes().length;
      }
    }
    waitingRequestsByNodeId
        .entrySet()
        .removeIf(waiting -> trySendReply(waiting.getKey(), waiting.getValue(), true));
  }

  /** {@code mayWait} says that this replica is about to receive the entries after its log. */
  void handleRequest(String nodeId, EntryRequest request, boolean mayWait) {
    waitingRequestsByNodeId.remove(nodeId);
    if (request.forcedRecoveryEpoch() == replica.getRoster().forcedRecoveryEpoch()
        && !trySendReply(nodeId, request, mayWait)) {
      waitingRequestsByNodeId.put(nodeId, request);
    }
  }

  void removeOldEntries() {
    while (!retained.isEmpty()
        && context.loop.getNanoTime() - retained.firstEntry().getValue().receivedNanos
            >= (retainedByteCount > Publisher.MAX_RETAINED_BYTES
                ? DelayTimes.MAX_DELAY_NANOS
                : Publisher.RETENTION_NANOS)) {
      retainedByteCount -= retained.pollFirstEntry().getValue().entry.getBytes().length;
    }
  }

  private boolean trySendReply(String nodeId, EntryRequest request, boolean mayWait) {
    List<LogEntry> entries = new ArrayList<>();
    int byteCount = 0;
    for (long index = request.heldIndex() + 1;
        index <= request.lastIndex() && byteCount < context.limits.catchUpBytes();
        index++) {
      Retained item = retained.get(index);
      if (item == null) {
        break;
      }
      entries.add(
          request.sources().isAll() ? item.entry : item.entry.retainRows(request.sources()));
      byteCount += entries.getLast().getBytes().length;
    }
    if (entries.isEmpty() && mayWait && request.heldIndex() >= replica.getLog().getLastIndex()) {
      return false;
    }
    context.metrics.forwardedBytes.increment(byteCount);
    context.links.sendForRead(
        nodeId, new EntryReply(request.shardId(), request.requestId(), entries));
    return true;
  }
}
