package dev.genlock.registry.membership;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's judgement of which store processes have failed or returned. A wrong judgement costs
 * time, never safety.
 *
 * <p>All durations are measured on the observation clock, which stands still while the leader is
 * paused or cannot commit, so its own trouble is never counted against the nodes. When more than a
 * third of the nodes are quiet at once, the cause is more likely shared, and the timeout rises to
 * the lease time. Nodes that fail together are reported together, so that {@code durable} does not
 * shrink onto replicas that are already dead.
 *
 * <p>A process that returns was only slow or cut off. While that keeps happening, the cluster is
 * probably overloaded and each eviction adds load, so silence and stalls are tolerated for longer.
 * The same holds, before any eviction, while {@link CongestionMonitor} reports congestion.
 */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  /** Two missed heartbeats, after which a node is quiet: neither trusted nor failed. */
  private static final long QUIET_NANOS = 2 * LeaseTimes.RENEWAL_INTERVAL_NANOS;

  /**
   * One missed heartbeat. It is below every timeout, so nodes that fail together are all overdue.
   */
  private static final long OVERDUE_NANOS = LeaseTimes.RENEWAL_INTERVAL_NANOS + 100_000_000L;

  private static final long SILENCE_TIMEOUT_NANOS = 1_000_000_000L;
  private static final long RECONNECT_TIMEOUT_NANOS = 400_000_000L;

  /** The time in which a node must find a new leader. */
  private static final long FIRST_CONTACT_TIMEOUT_NANOS = 2_000_000_000L;

  private static final long GROUPING_DELAY_NANOS = 300_000_000L;
  private static final long RETURN_HISTORY_NANOS = 60_000_000_000L;

  /** This many nodes may have returned recently without raising the timeouts. */
  private static final int FREE_RETURN_COUNT = 3;

  private static final long EXTRA_TIMEOUT_PER_RETURN_NANOS = 500_000_000L;
  private static final long MAX_EXTRA_TIMEOUT_NANOS =
      LeaseTimes.LEASE_NANOS - SILENCE_TIMEOUT_NANOS;
  private static final long NEVER = -1;

  /** The processes whose liveness should change. */
  public record Verdict(List<ProcessRef> failed, List<ProcessRef> returned) {
    public boolean isEmpty() {
      return failed.isEmpty() && returned.isEmpty();
    }
  }

  private final Map<String, Observation> observations = new HashMap<>();
  private final Suspicions suspicions = new Suspicions();
  private final Map<String, Long> returnNanosByNodeId = new HashMap<>();
  private final CongestionMonitor congestion = new CongestionMonitor();
  private final Set<String> withdrawnSuspectIds = new HashSet<>();
  private boolean congested;
  private long nowNanos;
  private long widespreadEndNanos;
  private long failureDueNanos = NEVER;

  /** Advances the observation clock. */
  public void advanceTime(long observedNanos) {
    nowNanos += observedNanos;
  }

  public void onHeartbeat(NodeInfo node, List<String> suspects) {
    Observation observation = getObservation(node);
    if (observation.heard && nowNanos - observation.heardNanos > QUIET_NANOS) {
      congestion.recordDelay(node, nowNanos);
    }
    observation.heard = true;
    observation.heardNanos = nowNanos;
    observation.disconnectedNanos = NEVER;
    observation.hasSuccessor = false;
    List<String> withdrawnIds = suspicions.record(node.id(), suspects, nowNanos);
    // A node that was cut off suspected all its peers, and withdraws those reports on its return.
    Long returnNanos = returnNanosByNodeId.get(node.id());
    if (node.live() && (returnNanos == null || nowNanos - returnNanos > LeaseTimes.LEASE_NANOS)) {
      withdrawnSuspectIds.addAll(withdrawnIds);
    }
  }

  public void onDisconnected(NodeInfo node) {
    getObservation(node).disconnectedNanos = nowNanos;
  }

  /** The process reported that it stopped serving, so it never returns. */
  public void onStopped(NodeInfo node) {
    getObservation(node).stopped = true;
  }

  /**
   * Another process asked to register as {@code node}, which confirms a failure once it is quiet.
   */
  public void onSuccessorStarted(NodeInfo node) {
    getObservation(node).hasSuccessor = true;
  }

  /** Returns how long this leader has seen {@code node} as failed, or 0 if it is live. */
  public long getFailedDurationNanos(NodeInfo node) {
    long failedNanos = getObservation(node).failedNanos;
    return node.live() || failedNanos == NEVER ? 0 : nowNanos - failedNanos;
  }

  /** Compares the observations with {@code image}. A verdict recurs until the image reflects it. */
  public Verdict evaluate(ClusterImage image) {
    observations.keySet().retainAll(image.nodes().keySet());
    returnNanosByNodeId.values().removeIf(nanos -> nowNanos - nanos > RETURN_HISTORY_NANOS);
    updateCongestion(image);
    List<ProcessRef> returned = new ArrayList<>();
    List<NodeInfo> quietNodes = new ArrayList<>();
    Set<String> responsiveIds = new HashSet<>();
    boolean hasOverdueNode = false;
    for (NodeInfo node : image.nodes().values()) {
      Observation observation = getObservation(node);
      if (node.live()) {
        observation.failedNanos = NEVER;
        if (isQuiet(observation)) {
          quietNodes.add(node);
        } else {
          responsiveIds.add(node.id());
          hasOverdueNode |= nowNanos - observation.heardNanos > OVERDUE_NANOS;
        }
      } else if (observation.failedNanos == NEVER) {
        observation.failedNanos = nowNanos;
      } else if (!isQuiet(observation)
          && observation.heardNanos >= observation.failedNanos
          && !suspicions.isExcluded(node.id(), nowNanos)) {
        returned.add(ProcessRef.of(node));
        returnNanosByNodeId.put(node.id(), nowNanos);
      }
    }
    List<ProcessRef> failed = findTimedOut(quietNodes, responsiveIds.size(), hasOverdueNode);
    for (String nodeId :
        suspicions.chooseExclusions(
            image, responsiveIds, getExtraTimeoutNanos(), congested, nowNanos)) {
      failed.add(ProcessRef.of(Objects.requireNonNull(image.nodes().get(nodeId))));
    }
    return new Verdict(failed, returned);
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

  private List<ProcessRef> findTimedOut(
      List<NodeInfo> quietNodes, int responsiveCount, boolean hasOverdueNode) {
    if (quietNodes.size() > 1 && 2 * quietNodes.size() > responsiveCount) {
      // The nodes resume one by one, and the last must not be mistaken for a single failure.
      widespreadEndNanos = nowNanos + QUIET_NANOS;
    }
    boolean widespread = nowNanos < widespreadEndNanos;
    long groupingDelayNanos = widespread ? LeaseTimes.LEASE_NANOS : GROUPING_DELAY_NANOS;
    List<ProcessRef> timedOut = new ArrayList<>();
    for (NodeInfo node : quietNodes) {
      Observation observation = getObservation(node);
      if (hasTimedOut(observation, widespread)) {
        timedOut.add(ProcessRef.of(node));
      } else if (!observation.heard && nowNanos < FIRST_CONTACT_TIMEOUT_NANOS) {
        groupingDelayNanos = Math.max(groupingDelayNanos, FIRST_CONTACT_TIMEOUT_NANOS);
      }
    }
    if (timedOut.isEmpty()) {
      failureDueNanos = NEVER;
      return timedOut;
    }
    if (failureDueNanos == NEVER) {
      failureDueNanos = nowNanos;
    }
    boolean othersMayFollow = hasOverdueNode || timedOut.size() < quietNodes.size();
    if (othersMayFollow && nowNanos - failureDueNanos < groupingDelayNanos) {
      timedOut.clear();
    }
    return timedOut;
  }

  private long getExtraTimeoutNanos() {
    if (congested) {
      return MAX_EXTRA_TIMEOUT_NANOS;
    }
    return Math.clamp(
        (returnNanosByNodeId.size() - FREE_RETURN_COUNT) * EXTRA_TIMEOUT_PER_RETURN_NANOS,
        0,
        MAX_EXTRA_TIMEOUT_NANOS);
  }

  private boolean isQuiet(Observation observation) {
    return observation.stopped
        || !observation.heard
        || observation.disconnectedNanos != NEVER
        || nowNanos - observation.heardNanos > QUIET_NANOS;
  }

  private boolean hasTimedOut(Observation observation, boolean widespread) {
    if (observation.stopped || (observation.hasSuccessor && !observation.heard)) {
      return true;
    }
    long silentNanos = nowNanos - observation.heardNanos;
    if (widespread && !observation.hasSuccessor) {
      return silentNanos >= LeaseTimes.LEASE_NANOS;
    }
    return silentNanos - getExtraTimeoutNanos()
            >= (observation.heard ? SILENCE_TIMEOUT_NANOS : FIRST_CONTACT_TIMEOUT_NANOS)
        || (observation.disconnectedNanos != NEVER
            && nowNanos - observation.disconnectedNanos >= RECONNECT_TIMEOUT_NANOS);
  }

  private Observation getObservation(NodeInfo node) {
    Observation observation = observations.get(node.id());
    if (observation == null || observation.incarnation != node.incarnation()) {
      if (observation != null) {
        suspicions.forgetProcess(node.id());
      }
      observation = new Observation(node.incarnation(), nowNanos);
      observations.put(node.id(), observation);
    }
    return observation;
  }

  /** What this leader has seen of one process. */
  private static final class Observation {
    final long incarnation;
    boolean heard;

    /** The time of the last heartbeat, or the start of the observation. */
    long heardNanos;

    long disconnectedNanos = NEVER;
    long failedNanos = NEVER;
    boolean stopped;
    boolean hasSuccessor;

    Observation(long incarnation, long startNanos) {
      this.incarnation = incarnation;
      this.heardNanos = startNanos;
    }
  }
}
