package dev.genlock.registry.membership;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's judgement of which store processes have failed or returned. A wrong judgement costs
 * time, never safety.
 *
 * <p>All durations are measured on the observation clock, which stands still while the leader is
 * paused or cannot commit, so its own trouble is never counted against the nodes. When more than a
 * third of the nodes are silent at once, the cause is more likely shared, and the timeout rises to
 * the lease time. Nodes that fail together are reported together, so that {@code durable} does not
 * shrink onto replicas that are already dead.
 *
 * <p>A process that returns was only slow or cut off. While that keeps happening, the cluster is
 * probably overloaded and each eviction adds load, so silence and stalls are tolerated for longer.
 * The same holds, before any eviction, while {@link CongestionMonitor} reports congestion.
 */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  private static final long NEVER = -1;

  /** The processes whose liveness should change. */
  public record Verdict(List<ProcessRef> failed, List<ProcessRef> returned) {
    public boolean isEmpty() {
      return failed.isEmpty() && returned.isEmpty();
    }
  }

  private final Map<String, Observation> observations = new HashMap<>();
  private final StallReportTracker stalls = new StallReportTracker();
  private final SlowNodeTracker slowNodes = new SlowNodeTracker();
  private final Map<String, Long> returnNanosByNodeId = new HashMap<>();
  private final Map<String, Long> failedNanosByNodeId = new HashMap<>();
  private final CongestionMonitor congestion = new CongestionMonitor();
  private final Set<String> withdrawnSuspectIds = new HashSet<>();
  private boolean congested;
  private long nowNanos;
  private long evaluatedNanos;
  private long lastContactNanos;
  private long correlatedFailureEndNanos;
  private long failureDueNanos = NEVER;

  /** Advances the observation clock. */
  public void advanceTime(long observedNanos) {
    nowNanos += observedNanos;
  }

  /**
   * Returns whether no store node is heard, and the delegates may be keeping all of them in
   * service. The observation clock must then stand still: a failure could not be fenced, and would
   * only evict the nodes once they are reachable again.
   */
  public boolean isIsolated(ClusterImage image) {
    return nowNanos - lastContactNanos > FailureTimeouts.ONE_HEARTBEAT_NANOS
        && !image.getDelegateTerm().members().isEmpty();
  }

  /** A process has asked to register. */
  public void onRegistration() {
    lastContactNanos = nowNanos;
  }

  public void onHeartbeat(NodeInfo node, List<NodeMessage.Stall> reportedStalls) {
    lastContactNanos = nowNanos;
    Observation observation = getObservation(node);
    if (observation.hasReceivedHeartbeat
        && nowNanos - observation.lastHeartbeatNanos > FailureTimeouts.TWO_HEARTBEATS_NANOS) {
      congestion.recordDelay(node, nowNanos);
    }
    observation.hasReceivedHeartbeat = true;
    observation.lastHeartbeatNanos = nowNanos;
    observation.disconnectedNanos = NEVER;
    observation.hasSuccessor = false;
    List<String> withdrawnIds = stalls.recordStalls(node.id(), reportedStalls, nowNanos);
    // A node that was cut off suspected all its peers, and withdraws those reports on its return.
    Long returnNanos = returnNanosByNodeId.get(node.id());
    if (node.live() && (returnNanos == null || nowNanos - returnNanos > LeaseTimes.LEASE_NANOS)) {
      withdrawnSuspectIds.addAll(withdrawnIds);
    }
  }

  public void onSlowNode(NodeMessage.SlowNode report) {
    slowNodes.recordReport(report, nowNanos);
  }

  /** Returns why a node that reaches the registry is slow or excluded, or null. */
  public @Nullable String describeProblem(String nodeId) {
    Observation observation = observations.get(nodeId);
    if (observation != null && observation.isUnreachable) {
      return "it cannot reach the peer ports of " + stalls.listSuspects(nodeId);
    }
    String slowness = slowNodes.describeProblem(nodeId, nowNanos);
    return slowness != null ? slowness : stalls.describeExclusion(nodeId, nowNanos);
  }

  public void onDisconnected(NodeInfo node) {
    getObservation(node).disconnectedNanos = nowNanos;
  }

  /**
   * Records that the process of {@code node} has stopped serving, and therefore will not resume.
   */
  public void onStopped(NodeInfo node) {
    getObservation(node).stopped = true;
  }

  /**
   * Another process asked to register as {@code node}, which confirms a failure once it is silent.
   */
  public void onSuccessorStarted(NodeInfo node) {
    getObservation(node).hasSuccessor = true;
  }

  /**
   * Returns for how long this leader has seen {@code node} as failed since it last held all its
   * replicas, or 0 if it is live.
   */
  public long getFailedDurationNanos(NodeInfo node) {
    return node.live() ? 0 : failedNanosByNodeId.getOrDefault(node.id(), 0L);
  }

  /** A process that fails again before it has rejoined does not postpone its replacement. */
  private void updateFailedDurations(ClusterImage image) {
    failedNanosByNodeId
        .keySet()
        .removeIf(id -> !image.nodes().containsKey(id) || hasRejoined(image, id));
    for (NodeInfo node : image.nodes().values()) {
      if (!node.live() && getObservation(node).failedNanos != NEVER) {
        failedNanosByNodeId.merge(node.id(), nowNanos - evaluatedNanos, Long::sum);
      }
    }
    evaluatedNanos = nowNanos;
  }

  private static boolean hasRejoined(ClusterImage image, String nodeId) {
    NodeInfo node = Objects.requireNonNull(image.nodes().get(nodeId));
    return node.live()
        && image.rosters().values().stream()
            .allMatch(
                roster ->
                    !roster.target().voters().contains(nodeId)
                        || roster.hasReader(nodeId, node.incarnation()));
  }

  /** Compares the observations with {@code image}. A verdict recurs until the image reflects it. */
  public Verdict evaluate(ClusterImage image) {
    observations.keySet().retainAll(image.nodes().keySet());
    returnNanosByNodeId
        .values()
        .removeIf(nanos -> nowNanos - nanos > FailureTimeouts.RETURN_HISTORY_NANOS);
    updateCongestion(image);
    updateFailedDurations(image);
    List<NodeInfo> returningNodes = new ArrayList<>();
    List<NodeInfo> silentNodes = new ArrayList<>();
    Set<String> responsiveIds = new HashSet<>();
    boolean hasMissedOneHeartbeat = false;
    for (NodeInfo node : image.nodes().values()) {
      Observation observation = getObservation(node);
      observation.isUnreachable = false;
      if (node.live()) {
        observation.failedNanos = NEVER;
        observation.wasExcluded = false;
        if (hasMissedTwoHeartbeats(observation)) {
          silentNodes.add(node);
        } else {
          responsiveIds.add(node.id());
          hasMissedOneHeartbeat |=
              nowNanos - observation.lastHeartbeatNanos > FailureTimeouts.ONE_HEARTBEAT_NANOS;
        }
      } else if (observation.failedNanos == NEVER) {
        observation.failedNanos = nowNanos;
      } else if (stalls.findExclusionReason(node.id(), nowNanos) != null) {
        observation.wasExcluded = true;
      } else if (!hasMissedTwoHeartbeats(observation)
          && observation.lastHeartbeatNanos >= observation.failedNanos) {
        // The reports of a node that was only silent date from before its return.
        observation.isUnreachable =
            observation.wasExcluded
                && stalls.isUnreachable(node.id(), image, listRunningIds(image));
        if (!observation.isUnreachable) {
          returningNodes.add(node);
        }
      }
    }
    if (silentNodes.size() > 1 && 2 * silentNodes.size() > responsiveIds.size()) {
      // The nodes resume one by one, and the last must not be mistaken for a single failure.
      correlatedFailureEndNanos = nowNanos + FailureTimeouts.TWO_HEARTBEATS_NANOS;
    }
    Set<String> failedIds = findTimedOut(silentNodes, hasMissedOneHeartbeat);
    failedIds.addAll(
        stalls.chooseExclusions(
            image,
            responsiveIds,
            describeCondition(nowNanos < correlatedFailureEndNanos),
            nowNanos));
    Set<String> unavailableIds = new HashSet<>(failedIds);
    silentNodes.forEach(node -> unavailableIds.add(node.id()));
    Set<String> slowIds = slowNodes.chooseExclusions(image, unavailableIds, nowNanos);
    slowIds.stream().filter(responsiveIds::contains).forEach(failedIds::add);
    returningNodes.removeIf(node -> slowIds.contains(node.id()));
    returningNodes.forEach(node -> returnNanosByNodeId.put(node.id(), nowNanos));
    return new Verdict(
        failedIds.stream()
            .map(id -> ProcessRef.of(Objects.requireNonNull(image.nodes().get(id))))
            .toList(),
        returningNodes.stream().map(ProcessRef::of).toList());
  }

  /** Returns the nodes that are live, or failed but sending heartbeats. */
  private List<String> listRunningIds(ClusterImage image) {
    return image.nodes().values().stream()
        .filter(node -> node.live() || !hasMissedTwoHeartbeats(getObservation(node)))
        .map(NodeInfo::id)
        .toList();
  }

  private FailureTimeouts.ClusterCondition describeCondition(boolean isCorrelatedFailure) {
    return new FailureTimeouts.ClusterCondition(
        congested,
        isCorrelatedFailure,
        returnNanosByNodeId.size(),
        stalls.countRecentExclusions(nowNanos));
  }

  private void updateCongestion(ClusterImage image) {
    withdrawnSuspectIds.stream()
        .map(image.nodes()::get)
        .filter(Objects::nonNull)
        .forEach(node -> congestion.recordDelay(node, nowNanos));
    withdrawnSuspectIds.clear();
    if (congested != congestion.isCongested(nowNanos)) {
      congested = !congested;
      LOG.info(
          congested
              ? "Store nodes in several zones are delayed; raising the failure timeouts"
              : "The delays of store nodes have ended");
    }
  }

  private Set<String> findTimedOut(List<NodeInfo> silentNodes, boolean hasMissedOneHeartbeat) {
    FailureTimeouts timeouts =
        FailureTimeouts.compute(describeCondition(nowNanos < correlatedFailureEndNanos));
    long groupingDelayNanos = timeouts.groupingNanos();
    Set<String> timedOut = new LinkedHashSet<>();
    for (NodeInfo node : silentNodes) {
      Observation observation = getObservation(node);
      // A successor shows that this node's failure has a cause of its own.
      if (hasTimedOut(
          observation,
          observation.hasSuccessor
              ? FailureTimeouts.compute(describeCondition(false))
              : timeouts)) {
        timedOut.add(node.id());
      } else if (!observation.hasReceivedHeartbeat
          && nowNanos < FailureTimeouts.LEADER_DISCOVERY_NANOS) {
        groupingDelayNanos = Math.max(groupingDelayNanos, FailureTimeouts.LEADER_DISCOVERY_NANOS);
      }
    }
    if (timedOut.isEmpty()) {
      failureDueNanos = NEVER;
      return timedOut;
    }
    if (failureDueNanos == NEVER) {
      failureDueNanos = nowNanos;
    }
    boolean othersMayFollow = hasMissedOneHeartbeat || timedOut.size() < silentNodes.size();
    if (othersMayFollow && nowNanos - failureDueNanos < groupingDelayNanos) {
      timedOut.clear();
    }
    return timedOut;
  }

  private boolean hasMissedTwoHeartbeats(Observation observation) {
    return observation.stopped
        || !observation.hasReceivedHeartbeat
        || observation.disconnectedNanos != NEVER
        || nowNanos - observation.lastHeartbeatNanos > FailureTimeouts.TWO_HEARTBEATS_NANOS;
  }

  private boolean hasTimedOut(Observation observation, FailureTimeouts timeouts) {
    if (observation.stopped || (observation.hasSuccessor && !observation.hasReceivedHeartbeat)) {
      return true;
    }
    return nowNanos - observation.lastHeartbeatNanos
            >= (observation.hasReceivedHeartbeat
                ? timeouts.silenceNanos()
                : timeouts.firstContactNanos())
        || (observation.disconnectedNanos != NEVER
            && nowNanos - observation.disconnectedNanos >= timeouts.reconnectNanos());
  }

  private Observation getObservation(NodeInfo node) {
    Observation observation = observations.get(node.id());
    if (observation == null || observation.incarnation != node.incarnation()) {
      if (observation != null) {
        stalls.forgetProcess(node.id());
        slowNodes.forgetProcess(node.id());
      }
      observation = new Observation(node.incarnation(), nowNanos);
      observations.put(node.id(), observation);
    }
    return observation;
  }

  /** What this leader has seen of one process. */
  private static final class Observation {
    final long incarnation;
    boolean hasReceivedHeartbeat;

    /** The time of the last heartbeat, or the start of the observation. */
    long lastHeartbeatNanos;

    long disconnectedNanos = NEVER;
    long failedNanos = NEVER;
    boolean stopped;
    boolean hasSuccessor;
    boolean wasExcluded;
    boolean isUnreachable;

    Observation(long incarnation, long startNanos) {
      this.incarnation = incarnation;
      this.lastHeartbeatNanos = startNanos;
    }
  }
}
