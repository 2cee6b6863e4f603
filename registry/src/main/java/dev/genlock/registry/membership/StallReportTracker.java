package dev.genlock.registry.membership;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.roster.MemberHealth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the reports of stalled primaries into exclusions of nodes that still reach the registry.
 *
 * <p>Each report is an edge between two nodes that cannot work together, and excluding either end
 * resolves it. A greedy vertex cover approximates the fewest exclusions, so a primary that reaches
 * nobody is excluded instead of its peers. An excluded node stays failed for a back-off that grows
 * with each repetition. At most a third of the nodes are excluded at once.
 *
 * <p>Exclusion resolves a local fault, but worsens an overload. Reports that neither a few nodes
 * nor one zone explain therefore count only after a much longer time. A cut link stays reported
 * that long, whereas a congested one makes progress, which withdraws its report. A shorter time
 * suffices if exactly one node has lost most of its links.
 */
final class StallReportTracker {
  private static final Logger LOG = LoggerFactory.getLogger(StallReportTracker.class);

  private static final int MAX_LOCAL_FAULT_NODE_COUNT = 2;

  private record Report(String primary, String suspect, long firstNanos, long lastNanos) {
    boolean involves(String nodeId) {
      return primary.equals(nodeId) || suspect.equals(nodeId);
    }
  }

  private final Map<String, List<Report>> reportsByPrimary = new TreeMap<>();

  /** When each primary first named each suspect, which becomes a report after a grace period. */
  private final Map<String, Map<String, Long>> stallStartsByPrimary = new HashMap<>();

  /** For each node that was recently excluded, the other ends of its stalled links. */
  private final Map<String, Set<String>> peersByExcludedId = new HashMap<>();

  private final Exclusions exclusions = new Exclusions(FailureTimeouts.STALL_BACKOFF);

  /** Replaces the reports of {@code primary}, and returns the suspects that it no longer names. */
  List<String> recordStalls(String primary, List<NodeMessage.Stall> stalls, long nowNanos) {
    Map<String, Long> earlierStarts =
        Objects.requireNonNullElse(stallStartsByPrimary.remove(primary), Map.of());
    Map<String, Report> previous = new TreeMap<>();
    Objects.requireNonNullElse(reportsByPrimary.remove(primary), List.<Report>of())
        .forEach(report -> previous.put(report.suspect, report));
    for (NodeMessage.Stall stall : stalls) {
      long startNanos = earlierStarts.getOrDefault(stall.nodeId(), nowNanos);
      stallStartsByPrimary
          .computeIfAbsent(primary, _ -> new HashMap<>())
          .put(stall.nodeId(), startNanos);
      Report earlier = previous.remove(stall.nodeId());
      if (earlier != null || nowNanos - startNanos >= FailureTimeouts.computeGraceNanos(stall)) {
        reportsByPrimary
            .computeIfAbsent(primary, _ -> new ArrayList<>())
            .add(
                new Report(
                    primary,
                    stall.nodeId(),
                    earlier == null ? nowNanos : earlier.firstNanos,
                    nowNanos));
      }
    }
    return List.copyOf(previous.keySet());
  }

  /** Forgets what concerned the previous process of a node. */
  void forgetProcess(String nodeId) {
    exclusions.removeExclusion(nodeId);
    reportsByPrimary.values().forEach(reports -> reports.removeIf(r -> r.involves(nodeId)));
    peersByExcludedId.values().forEach(peerIds -> peerIds.remove(nodeId));
  }

  /** Returns null unless the node is excluded. */
  @Nullable String findExclusionReason(String nodeId, long nowNanos) {
    return exclusions.findReason(nodeId, nowNanos);
  }

  /** Also describes an exclusion that ended recently, because its cause may have lasted. */
  @Nullable String describeExclusion(String nodeId, long nowNanos) {
    return exclusions.describeExclusion(nodeId, nowNanos);
  }

  /** Returns the peers that the node has named in its last heartbeat. */
  SortedSet<String> listSuspects(String nodeId) {
    return new TreeSet<>(stallStartsByPrimary.getOrDefault(nodeId, Map.of()).keySet());
  }

  /**
   * Returns whether a failed node must stay so, because it cannot reach a live peer. It may return
   * for a shard that cannot commit without it, unless that peer is the shard's primary.
   */
  boolean isUnreachable(String nodeId, ClusterImage image, List<String> runningIds) {
    Set<String> silentIds = listSuspects(nodeId);
    silentIds.removeIf(id -> !image.isLive(id) || isSuspectedByAllPeers(id, runningIds));
    if (silentIds.isEmpty()) {
      return false;
    }
    MemberHealth health = new MemberHealth(image.nodes());
    return image.rosters().values().stream()
        .filter(
            roster -> roster.findVoter(nodeId) != null || roster.target().voters().contains(nodeId))
        .noneMatch(
            roster ->
                health.findPrimaryCandidates(roster).isEmpty()
                    ? roster.durable().contains(nodeId)
                    : health.findIntactDurable(roster).size() < roster.getMajority()
                        && !silentIds.contains(roster.primary()));
  }

  /**
   * Returns whether every other running node names {@code nodeId}. It is then the faulty end of
   * each link, and can be excluded only after the other ends have returned. One link identifies
   * neither end.
   */
  private boolean isSuspectedByAllPeers(String nodeId, List<String> runningIds) {
    return runningIds.size() > 2
        && runningIds.stream()
            .allMatch(id -> id.equals(nodeId) || listSuspects(id).contains(nodeId));
  }

  int countRecentExclusions(long nowNanos) {
    return exclusions.countRecent(nowNanos);
  }

  /** Returns the members of {@code responsiveIds} that must be marked as failed. */
  List<String> chooseExclusions(
      ClusterImage image,
      Set<String> responsiveIds,
      FailureTimeouts.ClusterCondition condition,
      long nowNanos) {
    FailureTimeouts timeouts = FailureTimeouts.compute(condition);
    long minAgeNanos = timeouts.localStallNanos();
    Set<String> excludedIds = exclusions.listExcludedIds(nowNanos);
    peersByExcludedId.keySet().removeIf(id -> exclusions.describeExclusion(id, nowNanos) == null);
    List<Report> reports = new ArrayList<>();
    reportsByPrimary.values().forEach(reports::addAll);
    reports.removeIf(
        report ->
            nowNanos - report.lastNanos > FailureTimeouts.STALL_REPORT_LIFETIME_NANOS
                || nowNanos - report.firstNanos < minAgeNanos
                || !responsiveIds.contains(report.primary)
                || !responsiveIds.contains(report.suspect)
                || excludedIds.contains(report.primary)
                || excludedIds.contains(report.suspect));
    if (hasCollectionDelayElapsed(reports, minAgeNanos, nowNanos)) {
      List<Report> allReports = new ArrayList<>(reports);
      retainResolvable(reports, image);
      if (!isLocalFault(reports, image, condition)) {
        retainPersistentReports(reports, image, timeouts.clusterWideStallNanos(), nowNanos);
      }
      int limit = Math.max(1, image.nodes().size() / 3);
      while (excludedIds.size() < limit) {
        String nodeId = chooseNode(reports, allReports, image, excludedIds, nowNanos);
        if (nodeId == null) {
          break;
        }
        excludeNode(nodeId, reports, image.nodes().size(), nowNanos);
        excludedIds.add(nodeId);
        reports.removeIf(report -> report.involves(nodeId));
        allReports.removeIf(report -> report.involves(nodeId));
      }
    }
    return excludedIds.stream().filter(responsiveIds::contains).toList();
  }

  /** Keeps those of widespread reports that have lasted too long for congestion to explain. */
  private static void retainPersistentReports(
      List<Report> reports, ClusterImage image, long ageNanos, long nowNanos) {
    reports.removeIf(report -> nowNanos - report.firstNanos < FailureTimeouts.CUT_OFF_STALL_NANOS);
    StalledLinks links = new StalledLinks();
    reports.forEach(report -> links.addLink(report.primary, report.suspect));
    List<String> cutOffIds = links.findCutOffNodes(image);
    if (cutOffIds.size() == 1
        && hasCollectionDelayElapsed(reports, FailureTimeouts.CUT_OFF_STALL_NANOS, nowNanos)) {
      reports.removeIf(report -> !report.involves(cutOffIds.getFirst()));
      return;
    }
    reports.removeIf(report -> nowNanos - report.firstNanos < ageNanos);
    if (!hasCollectionDelayElapsed(reports, ageNanos, nowNanos)) {
      reports.clear();
    }
  }

  private static boolean hasCollectionDelayElapsed(
      List<Report> reports, long minAgeNanos, long nowNanos) {
    return reports.stream()
        .anyMatch(
            report ->
                nowNanos - report.firstNanos
                    >= minAgeNanos + FailureTimeouts.STALL_COLLECTION_NANOS);
  }

  /**
   * Returns whether a few nodes or one zone explain {@code reports}. Congestion stalls one link
   * after another, so while it lasts the recently excluded nodes count among those few.
   */
  private boolean isLocalFault(
      List<Report> reports, ClusterImage image, FailureTimeouts.ClusterCondition condition) {
    boolean congested = condition.isCongested();
    List<Report> unresolved = new ArrayList<>(reports);
    for (int nodeCount = congested ? condition.recentExclusionCount() : 0;
        nodeCount < MAX_LOCAL_FAULT_NODE_COUNT && !unresolved.isEmpty();
        nodeCount++) {
      String nodeId = findMostReportedNode(unresolved, unresolved, _ -> false);
      unresolved.removeIf(report -> report.involves(nodeId));
    }
    return unresolved.isEmpty() || (!congested && haveCommonZone(reports, image.nodes()));
  }

  private static boolean haveCommonZone(List<Report> reports, Map<String, NodeInfo> nodes) {
    Set<String> zones = new HashSet<>(nodes.values().stream().map(NodeInfo::zone).toList());
    for (Report report : reports) {
      zones.retainAll(
          List.of(
              Objects.requireNonNull(nodes.get(report.primary)).zone(),
              Objects.requireNonNull(nodes.get(report.suspect)).zone()));
    }
    return !zones.isEmpty();
  }

  /** Keeps the reports that an exclusion resolves, or the copy that follows it. */
  private static void retainResolvable(List<Report> reports, ClusterImage image) {
    MemberHealth health = new MemberHealth(image.nodes());
    long assignableCount =
        image.nodes().values().stream().filter(node -> node.live() && !node.draining()).count();
    Map<String, Set<String>> removableByPrimary = new HashMap<>();
    reports.forEach(report -> removableByPrimary.put(report.primary, new HashSet<>()));
    for (Roster roster : image.rosters().values()) {
      Set<String> removable = removableByPrimary.get(roster.primary());
      if (removable == null) {
        continue;
      }
      boolean hasSpareNode =
          assignableCount > roster.target().voters().stream().filter(image::isLive).count();
      boolean canSpareDurable = hasSpareNode || health.canSpareDurableMember(roster);
      Stream.of(
              roster.durable(),
              roster.readers().stream().map(Roster.Reader::nodeId).toList(),
              roster.target().voters(),
              roster.listSynchronousCaches(),
              listImportingPrimaries(image, roster))
          .flatMap(List::stream)
          .filter(nodeId -> canSpareDurable || !roster.durable().contains(nodeId))
          .forEach(removable::add);
    }
    reports.removeIf(
        report ->
            !removableByPrimary.getOrDefault(report.primary, Set.of()).contains(report.suspect));
  }

  /** Returns the primaries to which a reshard copies the rows of {@code roster}. */
  private static List<String> listImportingPrimaries(ClusterImage image, Roster roster) {
    Keyspace keyspace = image.keyspaces().get(roster.keyspaceId());
    Reshard reshard = keyspace == null ? null : keyspace.reshard();
    return reshard == null || reshard.idleShardIds().contains(roster.shardId())
        ? List.of()
        : reshard.idleShardIds().stream()
            .map(image.rosters()::get)
            .filter(Objects::nonNull)
            .map(Roster::primary)
            .toList();
  }

  /**
   * Returns the node in the most reports, preferring a suspect to its reporter. Those of {@code
   * allReports} count that no exclusion would resolve too, because they show which end is cut off.
   * Among equals, it prefers the node whose other peers were excluded in its stead, and then one
   * that no shard needs.
   */
  private String findMostReportedNode(
      List<Report> reports, List<Report> allReports, Predicate<String> isRequired) {
    Map<String, Set<String>> neighbours = new TreeMap<>();
    Map<String, Integer> reporterCounts = new HashMap<>();
    for (Report report : reports) {
      neighbours.computeIfAbsent(report.primary, _ -> new HashSet<>()).add(report.suspect);
      neighbours.computeIfAbsent(report.suspect, _ -> new HashSet<>()).add(report.primary);
      reporterCounts.merge(report.suspect, 1, Integer::sum);
    }
    for (Report report : allReports) {
      neighbours.getOrDefault(report.primary, new HashSet<>()).add(report.suspect);
      neighbours.getOrDefault(report.suspect, new HashSet<>()).add(report.primary);
    }
    return Collections.max(
        neighbours.keySet(),
        Comparator.comparingInt((String id) -> neighbours.getOrDefault(id, Set.of()).size())
            .thenComparingInt(id -> reporterCounts.getOrDefault(id, 0))
            .thenComparingLong(id -> countExcludedPeers(id, neighbours.getOrDefault(id, Set.of())))
            .thenComparing(id -> !isRequired.test(id)));
  }

  /**
   * Returns how many nodes other than {@code reportedIds} were recently excluded for a link to
   * {@code nodeId}. An exclusion ends the reports of its links, so a node with several cut links
   * would otherwise show only one at a time.
   */
  private long countExcludedPeers(String nodeId, Set<String> reportedIds) {
    return peersByExcludedId.entrySet().stream()
        .filter(entry -> entry.getValue().contains(nodeId) && !reportedIds.contains(entry.getKey()))
        .count();
  }

  private @Nullable String chooseNode(
      List<Report> reports,
      List<Report> allReports,
      ClusterImage image,
      Set<String> excludedIds,
      long nowNanos) {
    long longestNanos =
        reports.stream().mapToLong(report -> nowNanos - report.firstNanos).max().orElse(0);
    if (longestNanos < FailureTimeouts.STALL_COLLECTION_NANOS) {
      return null;
    }
    MemberHealth health = new MemberHealth(image.nodes());
    Predicate<String> isRequired =
        id -> health.isRequiredForQuorum(id, image.rosters().values(), excludedIds);
    String nodeId = findMostReportedNode(reports, allReports, isRequired);
    boolean isExclusionDeferred =
        longestNanos < FailureTimeouts.QUORUM_MEMBER_STALL_NANOS && isRequired.test(nodeId);
    return isExclusionDeferred ? null : nodeId;
  }

  private void excludeNode(String nodeId, List<Report> reports, int nodeCount, long nowNanos) {
    List<String> stalls =
        reports.stream()
            .filter(report -> report.involves(nodeId))
            .map(report -> report.primary + " waits for " + report.suspect)
            .toList();
    peersByExcludedId.put(
        nodeId,
        reports.stream()
            .filter(report -> report.involves(nodeId))
            .map(report -> report.primary.equals(nodeId) ? report.suspect : report.primary)
            .collect(Collectors.toCollection(HashSet::new)));
    long backoffNanos =
        exclusions.excludeNode(nodeId, "commits stall: " + stalls.getFirst(), nodeCount, nowNanos);
    LOG.warn(
        "Excluding store node {} for {} s because commits stall: {}",
        nodeId,
        TimeUnit.NANOSECONDS.toSeconds(backoffNanos),
        stalls);
  }
}
