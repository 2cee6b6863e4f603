package dev.genlock.registry.membership;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the reports of stalled primaries into exclusions of nodes that still reach the registry.
 *
 * <p>Each report is an edge between two nodes that cannot work together, and excluding either end
 * resolves it. A greedy vertex cover approximates the fewest exclusions, so a primary that reaches
 * nobody is excluded instead of its peers. An excluded node stays failed for a back-off that
 * doubles with each repetition. At most a third of the nodes are excluded at once.
 *
 * <p>Exclusion resolves a local fault, but worsens an overload. Reports that neither a few nodes
 * nor one zone explain therefore count only after a much longer time. A cut link stays reported
 * that long, whereas a congested one makes progress, which withdraws its report. A shorter time
 * suffices if exactly one node has lost most of its links.
 */
final class Suspicions {
  private static final Logger LOG = LoggerFactory.getLogger(Suspicions.class);

  private static final long REPORT_LIFETIME_NANOS = 750_000_000L;

  /** Longer than one heartbeat interval, so that every affected primary has reported. */
  private static final long GATHERING_NANOS = 300_000_000L;

  /** How long a node is spared if some shard cannot commit without it. */
  private static final long INDISPENSABLE_GRACE_NANOS = 5_000_000_000L;

  private static final int MAX_LOCAL_FAULT_NODE_COUNT = 2;
  private static final long CUT_OFF_REPORT_AGE_NANOS = 5_000_000_000L;
  private static final long WIDESPREAD_REPORT_AGE_NANOS = 10_000_000_000L;

  private static final long MIN_BACKOFF_NANOS = 2_000_000_000L;
  private static final long MAX_BACKOFF_NANOS = 64_000_000_000L;
  private static final long BACKOFF_RESET_NANOS = 120_000_000_000L;

  private record Report(String primary, String suspect, long firstNanos, long lastNanos) {
    boolean involves(String nodeId) {
      return primary.equals(nodeId) || suspect.equals(nodeId);
    }
  }

  private record Exclusion(long backoffNanos, long endNanos) {}

  private final Map<String, List<Report>> reportsByPrimary = new TreeMap<>();
  private final Map<String, Exclusion> exclusions = new TreeMap<>();

  /** Replaces the reports of {@code primary}, and returns the suspects that it no longer names. */
  List<String> record(String primary, List<String> suspects, long nowNanos) {
    List<Report> previous = Objects.requireNonNullElse(reportsByPrimary.remove(primary), List.of());
    for (String suspect : new TreeSet<>(suspects)) {
      long firstNanos = nowNanos;
      for (Report report : previous) {
        if (report.suspect.equals(suspect)) {
          firstNanos = report.firstNanos;
        }
      }
      reportsByPrimary
          .computeIfAbsent(primary, _ -> new ArrayList<>())
          .add(new Report(primary, suspect, firstNanos, nowNanos));
    }
    return previous.stream().map(Report::suspect).filter(id -> !suspects.contains(id)).toList();
  }

  /** Forgets what concerned the previous process of a node. */
  void forgetProcess(String nodeId) {
    exclusions.remove(nodeId);
    reportsByPrimary.values().forEach(reports -> reports.removeIf(r -> r.involves(nodeId)));
  }

  boolean isExcluded(String nodeId, long nowNanos) {
    Exclusion exclusion = exclusions.get(nodeId);
    return exclusion != null && nowNanos < exclusion.endNanos;
  }

  /**
   * Returns the members of {@code responsiveIds} that must be marked as failed. A report counts
   * only once it has been repeated for {@code minAgeNanos}.
   */
  List<String> chooseExclusions(
      ClusterImage image,
      Set<String> responsiveIds,
      long minAgeNanos,
      boolean congested,
      long nowNanos) {
    exclusions.values().removeIf(entry -> nowNanos - entry.endNanos > BACKOFF_RESET_NANOS);
    Set<String> excludedIds = new TreeSet<>(exclusions.keySet());
    excludedIds.removeIf(nodeId -> !isExcluded(nodeId, nowNanos));
    List<Report> reports = new ArrayList<>();
    reportsByPrimary.values().forEach(reports::addAll);
    reports.removeIf(
        report ->
            nowNanos - report.lastNanos > REPORT_LIFETIME_NANOS
                || nowNanos - report.firstNanos < minAgeNanos
                || !responsiveIds.contains(report.primary)
                || !responsiveIds.contains(report.suspect)
                || excludedIds.stream().anyMatch(report::involves));
    if (isGathered(reports, minAgeNanos, nowNanos)) {
      retainResolvable(reports, image);
      if (!isLocalFault(reports, image, congested)) {
        retainLasting(reports, image, congested, nowNanos);
      }
      int limit = Math.max(1, image.nodes().size() / 3);
      while (excludedIds.size() < limit) {
        String nodeId = chooseNode(reports, image, excludedIds, nowNanos);
        if (nodeId == null) {
          break;
        }
        exclude(nodeId, reports, nowNanos);
        excludedIds.add(nodeId);
        reports.removeIf(report -> report.involves(nodeId));
      }
    }
    return excludedIds.stream().filter(responsiveIds::contains).toList();
  }

  /** Keeps those of widespread reports that have lasted too long for congestion to explain. */
  private void retainLasting(
      List<Report> reports, ClusterImage image, boolean congested, long nowNanos) {
    reports.removeIf(report -> nowNanos - report.firstNanos < CUT_OFF_REPORT_AGE_NANOS);
    StalledLinks links = new StalledLinks();
    reports.forEach(report -> links.addLink(report.primary, report.suspect));
    List<String> cutOffIds = links.findCutOffNodes(image);
    if (cutOffIds.size() == 1 && isGathered(reports, CUT_OFF_REPORT_AGE_NANOS, nowNanos)) {
      reports.removeIf(report -> !report.involves(cutOffIds.getFirst()));
      return;
    }
    // Each exclusion that did not end the congestion makes the next one less promising.
    long ageNanos = WIDESPREAD_REPORT_AGE_NANOS * (congested ? 2 + exclusions.size() : 1);
    reports.removeIf(report -> nowNanos - report.firstNanos < ageNanos);
    if (!isGathered(reports, ageNanos, nowNanos)) {
      reports.clear();
    }
  }

  private static boolean isGathered(List<Report> reports, long minAgeNanos, long nowNanos) {
    return reports.stream()
        .anyMatch(report -> nowNanos - report.firstNanos >= minAgeNanos + GATHERING_NANOS);
  }

  /**
   * Returns whether a few nodes or one zone explain {@code reports}. Congestion stalls one link
   * after another, so while it lasts the recently excluded nodes count among those few.
   */
  private boolean isLocalFault(List<Report> reports, ClusterImage image, boolean congested) {
    List<Report> unresolved = new ArrayList<>(reports);
    for (int nodeCount = congested ? exclusions.size() : 0;
        nodeCount < MAX_LOCAL_FAULT_NODE_COUNT && !unresolved.isEmpty();
        nodeCount++) {
      String nodeId = findMostReportedNode(unresolved);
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

  /** Keeps the reports about members that the primary's shards can commit without. */
  private static void retainResolvable(List<Report> reports, ClusterImage image) {
    MemberHealth health = new MemberHealth(image.nodes());
    Map<String, Set<String>> removableByPrimary = new HashMap<>();
    reports.forEach(report -> removableByPrimary.put(report.primary, new HashSet<>()));
    for (Roster roster : image.rosters().values()) {
      Set<String> removable = removableByPrimary.get(roster.primary());
      if (removable == null) {
        continue;
      }
      if (health.findIntactDurable(roster).size() > roster.getMajority()) {
        removable.addAll(roster.durable());
      }
      for (Roster.Reader reader : roster.readers()) {
        if (!roster.durable().contains(reader.nodeId())) {
          removable.add(reader.nodeId());
        }
      }
    }
    reports.removeIf(
        report ->
            !removableByPrimary.getOrDefault(report.primary, Set.of()).contains(report.suspect));
  }

  /** Returns the node in the most reports, preferring a suspect to its accuser. */
  private static String findMostReportedNode(List<Report> reports) {
    Map<String, Set<String>> neighbours = new TreeMap<>();
    Map<String, Integer> accuserCounts = new HashMap<>();
    for (Report report : reports) {
      neighbours.computeIfAbsent(report.primary, _ -> new HashSet<>()).add(report.suspect);
      neighbours.computeIfAbsent(report.suspect, _ -> new HashSet<>()).add(report.primary);
      accuserCounts.merge(report.suspect, 1, Integer::sum);
    }
    return Collections.max(
        neighbours.keySet(),
        Comparator.comparingInt((String id) -> neighbours.getOrDefault(id, Set.of()).size())
            .thenComparingInt(id -> accuserCounts.getOrDefault(id, 0)));
  }

  private static @Nullable String chooseNode(
      List<Report> reports, ClusterImage image, Set<String> excludedIds, long nowNanos) {
    long longestNanos =
        reports.stream().mapToLong(report -> nowNanos - report.firstNanos).max().orElse(0);
    if (longestNanos < GATHERING_NANOS) {
      return null;
    }
    String nodeId = findMostReportedNode(reports);
    boolean spared =
        longestNanos < INDISPENSABLE_GRACE_NANOS && isIndispensable(nodeId, image, excludedIds);
    return spared ? null : nodeId;
  }

  private static boolean isIndispensable(
      String nodeId, ClusterImage image, Set<String> excludedIds) {
    MemberHealth health = new MemberHealth(image.nodes());
    Predicate<String> remains = id -> !id.equals(nodeId) && !excludedIds.contains(id);
    for (Roster roster : image.rosters().values()) {
      if (roster.durable().contains(nodeId)
          && (health.findIntactDurable(roster).stream().filter(remains).count()
                  < roster.getMajority()
              || health.findPrimaryCandidates(roster).stream().noneMatch(remains))) {
        return true;
      }
    }
    return false;
  }

  private void exclude(String nodeId, List<Report> reports, long nowNanos) {
    Exclusion previous = exclusions.get(nodeId);
    long backoffNanos =
        previous == null
            ? MIN_BACKOFF_NANOS
            : Math.min(MAX_BACKOFF_NANOS, 2 * previous.backoffNanos);
    exclusions.put(nodeId, new Exclusion(backoffNanos, nowNanos + backoffNanos));
    LOG.warn(
        "Excluding store node {} for {} s because commits stall: {}",
        nodeId,
        TimeUnit.NANOSECONDS.toSeconds(backoffNanos),
        reports.stream()
            .filter(report -> report.involves(nodeId))
            .map(report -> report.primary + " waits for " + report.suspect)
            .toList());
  }
}
