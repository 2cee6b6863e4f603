package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.EarliestTimer;
import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.client.topology.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for their route or for a shard, until an event or their deadline. Loop only.
 *
 * <p>No call has a timer of its own, so an outage costs no more for many calls than for few. As in
 * a half-open circuit breaker, one blocked call at a time is sent again as a probe, with backoff.
 * Its success releases the other calls of its shard.
 */
final class WaitingReads {
  private static final long MIN_PROBE_DELAY_NANOS = 2_000_000L;
  private static final long MAX_PROBE_DELAY_NANOS = 100_000_000L;

  /**
   * While no node supplies updates, most probes are connection attempts, which are costly. Even
   * intervals give the shortest wait for their number, and the earlier jitter spreads the clients.
   */
  private static final long MAX_DISCONNECTED_PROBE_DELAY_NANOS = 125_000_000L;

  /** Continues or ends a call that has waited. */
  interface Listener {
    void onRouteResolved(ReadCall call);

    /** The call's missing keys may be sent to links of {@code worstHealth} or better. */
    void onUnblocked(ReadCall call, LinkHealth worstHealth);

    void onDeadline(ReadCall call);
  }

  /** The blocked calls of one shard, and its readers when the first of them was blocked. */
  private record Backlog(
      Topology.ShardMap shardMap, int version, NodeLink[] readers, Set<ReadCall> calls) {}

  private final ClientContext context;
  private final MetadataSubscription subscription;
  private final Listener listener;
  private final EarliestTimer deadlineTimer;

  /** Every call that has waited. One that has finished leaves when it reaches the head. */
  private final PriorityQueue<ReadCall> callsByDeadline =
      new PriorityQueue<>((first, second) -> Long.signum(first.startNanos - second.startNanos));

  /** In the order in which they are probed. */
  private final Map<Topology.Shard, Backlog> backlogs = new LinkedHashMap<>();

  private final Set<ReadCall> routeWaiters = new LinkedHashSet<>();
  private int blockedCallCount;
  private int probeCount;
  private boolean probeScheduled;

  WaitingReads(ClientContext context, MetadataSubscription subscription, Listener listener) {
    this.subscription = subscription;
    this.context = context;
    this.listener = listener;
    deadlineTimer = new EarliestTimer(context.loop, unused -> expireCalls());
  }

  void addRouteWaiter(ReadCall call) {
    call.phase = ReadCall.Phase.RESOLVING_ROUTE;
    routeWaiters.add(call);
    trackDeadline(call);
  }

  /**
   * Returns whether {@code call} may wait for a shard. Blocked calls get half of {@code
   * maxReadsInFlight}, so that an unavailable shard leaves capacity for the others.
   */
  boolean mayBlockCall(ReadCall call) {
    return call.phase == ReadCall.Phase.BLOCKED
        || blockedCallCount <= context.options.maxReadsInFlight() / 2;
  }

  /** Adds a call for whose key {@code lookup} no reader is left, unless it is blocked already. */
  void addBlockedCall(ReadCall call, KeyLookup lookup) {
    if (call.phase == ReadCall.Phase.BLOCKED) {
      return;
    }
    Topology.ShardMap shardMap = call.getPlan().shardMaps[lookup.groupIndex];
    Topology.Shard shard = shardMap.getShard(lookup.hash);
    call.phase = ReadCall.Phase.BLOCKED;
    call.blockingShard = shard;
    backlogs
        .computeIfAbsent(
            shard,
            unused ->
                new Backlog(shardMap, shardMap.getVersion(), shard.readers, new LinkedHashSet<>()))
        .calls
        .add(call);
    blockedCallCount++;
    trackDeadline(call);
    scheduleProbe();
  }

  private void trackDeadline(ReadCall call) {
    if (!call.hasWaited) {
      call.hasWaited = true;
      callsByDeadline.add(call);
      deadlineTimer.requestFiring(call.deadlineNanos);
    }
  }

  /** Ends the wait of a call that finishes or starts again, if it waits. */
  void remove(ReadCall call) {
    if (call.phase == ReadCall.Phase.RESOLVING_ROUTE) {
      routeWaiters.remove(call);
    } else if (call.phase == ReadCall.Phase.BLOCKED) {
      Backlog backlog = backlogs.get(call.blockingShard);
      if (backlog != null && backlog.calls.remove(call)) {
        blockedCallCount--;
        if (backlog.calls.isEmpty()) {
          backlogs.remove(call.blockingShard);
        }
      }
    }
  }

  private void expireCalls() {
    long nowNanos = context.loop.getNanoTime();
    for (ReadCall call; (call = callsByDeadline.peek()) != null; callsByDeadline.remove()) {
      if (call.phase != ReadCall.Phase.FINISHED) {
        if (nowNanos - call.deadlineNanos < 0) {
          deadlineTimer.requestFiring(call.deadlineNanos);
          return;
        }
        listener.onDeadline(call);
      }
    }
  }

  void resumeResolvedCalls() {
    for (ReadCall call : List.copyOf(routeWaiters)) {
      if (call.binding.route.isResolved(call.routeRequestId) && routeWaiters.remove(call)) {
        listener.onRouteResolved(call);
      }
    }
  }

  /** Returns whether the probes of blocked calls are opening connections in a total outage. */
  boolean isReconnecting() {
    return probeScheduled && !subscription.isConnected();
  }

  private void scheduleProbe() {
    if (!probeScheduled) {
      probeScheduled = true;
      long maxBackoffNanos = subscription.isConnected() ? MAX_PROBE_DELAY_NANOS : Long.MAX_VALUE;
      long backoffNanos =
          context.computeBackoffNanos(probeCount++, MIN_PROBE_DELAY_NANOS, maxBackoffNanos);
      context.loop.schedule(
          Math.min(backoffNanos, MAX_DISCONNECTED_PROBE_DELAY_NANOS), this::probeNextShard);
    }
  }

  private void probeNextShard() {
    probeScheduled = false;
    if (backlogs.isEmpty()) {
      probeCount = 0;
      return;
    }
    probeShard(backlogs.keySet().iterator().next());
    scheduleProbe();
  }

  /** Sends the shard's first call. If that is blocked again, it and its shard are last in line. */
  private void probeShard(Topology.Shard shard) {
    Backlog backlog = backlogs.remove(shard);
    if (backlog != null) {
      backlogs.put(shard, backlog);
      ReadCall call = backlog.calls.iterator().next();
      call.triedLinks = null;
      unblockCall(call, LinkHealth.SUSPECT);
    }
  }

  /** Releases the shard of a probe that has succeeded, and probes the others at once. */
  void handleProbeSuccess(ReadCall probe) {
    releaseCalls(probe.blockingShard, WaitingReads::clearTriedLinks);
    List.copyOf(backlogs.keySet()).forEach(this::probeShard);
  }

  /** Releases the calls that {@code link} can answer and has not failed. */
  void handleRecovery(NodeLink link) {
    for (Topology.Shard shard : List.copyOf(backlogs.keySet())) {
      if (shard.getReaderSet().contains(link) || shard.isFallbackReader(link)) {
        releaseCalls(shard, call -> !call.hasTried(link));
      }
    }
  }

  /** Releases the calls whose shard has other readers, or whose keys have moved. */
  void handleTopologyChange() {
    List<Topology.Shard> changedShards = new ArrayList<>();
    backlogs.forEach(
        (shard, backlog) -> {
          if (backlog.version != backlog.shardMap.getVersion()
              || !Arrays.equals(backlog.readers, shard.readers)) {
            changedShards.add(shard);
          }
        });
    changedShards.forEach(shard -> releaseCalls(shard, WaitingReads::clearTriedLinks));
  }

  private static boolean clearTriedLinks(ReadCall call) {
    call.triedLinks = null;
    return true;
  }

  private void releaseCalls(Topology.@Nullable Shard shard, Predicate<ReadCall> prepareCall) {
    Backlog backlog = backlogs.get(shard);
    if (backlog == null) {
      return;
    }
    List<ReadCall> calls = backlog.calls.stream().filter(prepareCall).toList();
    // All leave first, so that those that are blocked again start a backlog with the new readers.
    calls.forEach(this::remove);
    calls.forEach(call -> unblockCall(call, LinkHealth.BACKING_OFF));
  }

  private void unblockCall(ReadCall call, LinkHealth worstHealth) {
    remove(call);
    call.phase = ReadCall.Phase.READING;
    call.isProbe = worstHealth == LinkHealth.SUSPECT;
    listener.onUnblocked(call, worstHealth);
  }

  List<ReadCall> listCalls() {
    return List.copyOf(callsByDeadline);
  }
}
