package dev.genlock.registry.membership;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.control.NodeMessage.SlowCause;
import dev.genlock.protocol.control.NodeMessage.SlowNode;
import dev.genlock.registry.roster.MemberHealth;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes the nodes that report a slow network, link or disk, because every commit waits for the
 * slowest member. An excluded node is marked failed, so it gives up its caches, primaries and its
 * place in {@code durable} in one epoch. It acknowledges that epoch, so nothing waits for its
 * lease.
 *
 * <p>Only outliers are excluded: at most a twentieth of the nodes, or those with hung disks, which
 * must be far slower than the rest. A slow node is better than none, so one that a shard needs is
 * kept, or readmitted. See journal/slow-nodes.md.
 */
final class SlowNodeTracker {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeTracker.class);
  private static final int NODES_PER_EXCLUSION = 20;
  private static final int OUTLIER_FACTOR = 3;

  /** Nodes report from 50 ms on, so one slightly above that may be no slower than the others. */
  private static final long MIN_DELAY_MICROS = 75_000;

  private record Key(String nodeId, SlowCause cause) {}

  private record Report(SlowNode message, long firstNanos, long lastNanos) {
    boolean isCurrent(long nowNanos) {
      return nowNanos - lastNanos <= FailureTimeouts.SLOW_REPORT_LIFETIME_NANOS;
    }

    String describe() {
      long millis = message.delayMicros() / 1000;
      return switch (message.cause()) {
        case NETWORK -> "slow network: round trips to its peers take %d ms".formatted(millis);
        case PROCESSOR -> "slow processor: replication waits %d ms for it".formatted(millis);
        case LINK -> "slow link: round trips to %s take %d ms".formatted(message.peerId(), millis);
        case DISK_SPACE -> "full disk: it refuses writes until it has more space";
        case DISK -> "slow disk: syncs take %d ms".formatted(millis);
      };
    }
  }

  /** Includes the reports that ended recently, since a shared cause slows nodes in turn. */
  private final Map<Key, Report> reports = new LinkedHashMap<>();

  /** Each node's last report of a link, which counts only if the other end agrees. */
  private final Map<String, Report> linkReportsByNodeId = new HashMap<>();

  /** When each reporting node was last seen joining a shard, whose catch-up slows it. */
  private final Map<String, Long> joiningNanosByNodeId = new HashMap<>();

  private final Exclusions exclusions = new Exclusions(FailureTimeouts.SLOWNESS_BACKOFF);

  void recordReport(SlowNode message, long nowNanos) {
    if (message.peerId() != null) {
      linkReportsByNodeId.put(message.nodeId(), new Report(message, nowNanos, nowNanos));
      if (!isSuspectedForLink(message.nodeId(), message.peerId(), nowNanos)) {
        return;
      }
    }
    reports.merge(
        new Key(message.nodeId(), message.cause()),
        new Report(message, nowNanos, nowNanos),
        (earlier, report) ->
            earlier.isCurrent(nowNanos)
                ? new Report(message, earlier.firstNanos, nowNanos)
                : report);
  }

  /** Excluding either end resolves a slow link, and every leader chooses the same one. */
  private boolean isSuspectedForLink(String nodeId, String peerId, long nowNanos) {
    Report peerReport = linkReportsByNodeId.get(peerId);
    return nodeId.compareTo(peerId) > 0
        && peerReport != null
        && peerReport.isCurrent(nowNanos)
        && nodeId.equals(peerReport.message.peerId());
  }

  /** Forgets what concerned the previous process of a node. */
  void forgetProcess(String nodeId) {
    exclusions.removeExclusion(nodeId);
    reports.keySet().removeIf(key -> key.nodeId.equals(nodeId));
  }

  /** Returns why the node is excluded, or what it reports although it is not, or null. */
  @Nullable String describeProblem(String nodeId, long nowNanos) {
    String reason = exclusions.findReason(nodeId, nowNanos);
    if (reason != null) {
      return reason;
    }
    for (SlowCause cause : SlowCause.values()) {
      Report report = reports.get(new Key(nodeId, cause));
      if (report != null && report.isCurrent(nowNanos) && isPersistent(report)) {
        return report.describe();
      }
    }
    return exclusions.describeExclusion(nodeId, nowNanos);
  }

  /**
   * Returns the nodes that must be, or stay, marked failed.
   *
   * @param unavailableIds the nodes that are about to be marked failed for another reason
   */
  SortedSet<String> chooseExclusions(
      ClusterImage image, Set<String> unavailableIds, long nowNanos) {
    reports
        .values()
        .removeIf(report -> nowNanos - report.lastNanos > FailureTimeouts.DELAY_HISTORY_NANOS);
    // No commit uses the link to a failed node.
    reports
        .values()
        .removeIf(
            report -> report.message.peerId() != null && !image.isLive(report.message.peerId()));
    linkReportsByNodeId.values().removeIf(report -> !report.isCurrent(nowNanos));
    if (exclusions.countRecent(nowNanos) == 0 && reports.isEmpty()) {
      return new TreeSet<>();
    }
    int limit = computeExclusionLimit(image.nodes().size(), nowNanos);
    Map<String, Report> outliers = findOutliers(limit, image.nodes().size(), nowNanos);
    joiningNanosByNodeId.keySet().retainAll(outliers.keySet());
    outliers.keySet().stream()
        .filter(id -> isJoining(id, image))
        .forEach(id -> joiningNanosByNodeId.put(id, nowNanos));
    SortedSet<String> candidateIds = exclusions.listExcludedIds(nowNanos);
    SortedSet<String> excludedIds = new TreeSet<>();
    Set<String> absentIds = new TreeSet<>(unavailableIds);
    MemberHealth health = new MemberHealth(image.nodes());
    List<String> newIds =
        outliers.keySet().stream().filter(id -> !candidateIds.contains(id)).toList();
    for (String nodeId : Stream.concat(candidateIds.stream(), newIds.stream()).toList()) {
      Report report = outliers.get(nodeId);
      if (excludedIds.size() == limit
          || health.isRequiredForQuorum(
              nodeId, image.rosters().values(), image.isLive(nodeId) ? absentIds : excludedIds)) {
        exclusions.removeExclusion(nodeId);
        continue;
      }
      if (report != null && (candidateIds.contains(nodeId) || !image.isLive(nodeId))) {
        exclusions.extendExclusion(
            nodeId,
            report.describe(),
            report.lastNanos + FailureTimeouts.SLOW_REPORT_LIFETIME_NANOS);
      } else if (report != null && isPersistent(report) && !isExplainedByJoin(report)) {
        long backoffNanos =
            exclusions.excludeNode(nodeId, report.describe(), image.nodes().size(), nowNanos);
        LOG.warn(
            "Excluding store node {} for at least {} s; {}",
            nodeId,
            TimeUnit.NANOSECONDS.toSeconds(backoffNanos),
            report.describe());
      } else if (report != null) {
        continue;
      }
      excludedIds.add(nodeId);
      absentIds.add(nodeId);
    }
    return excludedIds;
  }

  /**
   * Returns how many nodes may be outliers. Hung disks stop writes instead of slowing them, so all
   * of them may be, unless they are the majority and thus probably have a shared cause.
   */
  private int computeExclusionLimit(int nodeCount, long nowNanos) {
    int hungCount =
        (int)
            reports.values().stream()
                .filter(report -> report.isCurrent(nowNanos))
                .filter(report -> getSyncNanos(report) >= FailureTimeouts.SLOWNESS_NANOS)
                .count();
    int slowLimit = Math.max(1, nodeCount / NODES_PER_EXCLUSION);
    return 2 * hungCount > nodeCount ? slowLimit : Math.max(slowLimit, hungCount);
  }

  /**
   * Returns the current reports that are far above all but the {@code limit} slowest, slowest
   * first.
   */
  private Map<String, Report> findOutliers(int limit, int nodeCount, long nowNanos) {
    List<Report> slowestFirst =
        reports.values().stream()
            .sorted(Comparator.comparingLong(report -> -report.message.delayMicros()))
            .toList();
    Map<SlowCause, Long> thresholds = new HashMap<>();
    for (SlowCause cause : SlowCause.values()) {
      long[] delayMicros =
          slowestFirst.stream()
              .filter(report -> report.message.cause() == cause)
              .mapToLong(report -> report.message.delayMicros())
              .toArray();
      long baselineMicros = delayMicros.length > limit ? delayMicros[limit] : 0;
      // The load of an excluded node would only saturate another link or processor.
      boolean isCongested =
          cause != SlowCause.DISK && delayMicros.length > Math.max(limit, nodeCount / 3);
      thresholds.put(
          cause,
          isCongested
              ? Long.MAX_VALUE
              : Math.max(MIN_DELAY_MICROS, OUTLIER_FACTOR * baselineMicros));
    }
    Map<String, Report> outliers = new LinkedHashMap<>();
    for (Report report : slowestFirst) {
      if (report.isCurrent(nowNanos)
          && report.message.delayMicros() >= thresholds.getOrDefault(report.message.cause(), 0L)) {
        outliers.putIfAbsent(report.message.nodeId(), report);
      }
    }
    return outliers;
  }

  private static boolean isJoining(String nodeId, ClusterImage image) {
    return image.rosters().values().stream().anyMatch(roster -> roster.isJoining(nodeId));
  }

  private boolean isExplainedByJoin(Report report) {
    Long joiningNanos = joiningNanosByNodeId.get(report.message.nodeId());
    return joiningNanos != null
        && report.lastNanos - joiningNanos < FailureTimeouts.SLOWNESS_AFTER_JOIN_NANOS
        && report.lastNanos - report.firstNanos < FailureTimeouts.SLOWNESS_WHILE_JOINING_NANOS;
  }

  /** A disk has been slow since the start of the reported sync, which precedes the first report. */
  private static boolean isPersistent(Report report) {
    return Math.max(getSyncNanos(report), report.lastNanos - report.firstNanos)
        >= FailureTimeouts.SLOWNESS_NANOS;
  }

  private static long getSyncNanos(Report report) {
    return report.message.cause() == SlowCause.DISK
        ? TimeUnit.MICROSECONDS.toNanos(report.message.delayMicros())
        : 0;
  }
}
