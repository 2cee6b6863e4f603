package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.image.Roster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** What this leader's polls show of the times in which watched routes could not be observed. */
final class WatchOutages {
  /** The time in which the store nodes find a new leader. Their silence means nothing before. */
  private static final long CONTACT_DELAY_NANOS = 3_000_000_000L;

  private final LeaderContext leader;
  private final long initialEpoch;
  private final long termStartMicros;

  /** The time of the last poll in which no reader of some shard of each keyspace answered. */
  private final Map<Integer, Long> outageMicrosByKeyspace = new HashMap<>();

  /** The time of the last poll in which failed nodes may have been serving, behind a cut. */
  private long unfencedMicros;

  /** The store processes at the last poll, and the time of the first poll that saw them. */
  private long storeDigest = PromotionWatch.UNKNOWN_STORES;

  private long storeChangeMicros;
  private boolean hasSeenStoreChange;

  WatchOutages(LeaderContext leader) {
    this.leader = leader;
    initialEpoch = leader.host.getImage().epoch();
    termStartMicros = leader.host.getClusterTimeMicros();
  }

  /** Records a poll that began at {@code pollMicros}, on {@code image}. */
  void recordPoll(long pollMicros, ClusterImage image, Set<String> answeredNodeIds) {
    long digest = PromotionWatch.computeStoreDigest(image.nodes().values(), NodeInfo::live);
    if (digest != storeDigest) {
      hasSeenStoreChange = storeDigest != PromotionWatch.UNKNOWN_STORES;
      storeDigest = digest;
      storeChangeMicros = pollMicros;
    }
    if (leader.host.describeFenceProblem() != null) {
      unfencedMicros = pollMicros;
    }

    outageMicrosByKeyspace.keySet().retainAll(image.keyspaces().keySet());
    for (Keyspace keyspace : image.keyspaces().values()) {
      if (keyspace.shardIds().stream()
          .map(image.rosters()::get)
          .anyMatch(roster -> roster != null && !isServed(roster, image, answeredNodeIds))) {
        outageMicrosByKeyspace.put(keyspace.id(), pollMicros);
      }
    }
  }

  private boolean isServed(Roster roster, ClusterImage image, Set<String> answeredNodeIds) {
    return !roster.recovering()
        && Stream.concat(
                Stream.of(roster.primary()), roster.readers().stream().map(Roster.Reader::nodeId))
            .filter(image::isLive)
            .anyMatch(
                id ->
                    answeredNodeIds.contains(id)
                        || leader.getTermDurationNanos() < CONTACT_DELAY_NANOS);
  }

  /** Returns the time of the last poll that found the routes of {@code deployment} hidden, or 0. */
  long getOutageMicros(Deployment deployment) {
    ClusterImage image = leader.host.getImage();
    PromotionWatch watch = Objects.requireNonNull(deployment.watch());
    return outageMicrosByKeyspace.isEmpty()
        ? unfencedMicros
        : deployment.routes().stream()
            .filter(route -> watch.manifestIds().contains(route.manifestId()))
            .flatMap(route -> route.viewIds().stream())
            .flatMap(id -> Stream.ofNullable(image.views().get(id)))
            .mapToLong(view -> outageMicrosByKeyspace.getOrDefault(view.keyspaceId(), 0L))
            .reduce(unfencedMicros, Math::max);
  }

  /** Returns when this leader last saw a store node start or fail, or else first polled them. */
  long getStoreChangeMicros() {
    return storeChangeMicros;
  }

  /** Returns whether a store node has started or failed after {@code timeMicros}, in this term. */
  boolean hasStoreChangedAfter(long timeMicros) {
    return hasSeenStoreChange && storeChangeMicros > timeMicros;
  }

  /** Returns the start of this term if {@code watch} is older, and otherwise 0. */
  long getTakeoverMicros(PromotionWatch watch) {
    return watch.epoch() <= initialEpoch ? termStartMicros : 0;
  }

  /** Returns the deployments whose watch has seen an election, or a failure of a store node. */
  Set<String> selectInterrupted(List<String> names) {
    ClusterImage image = leader.host.getImage();
    long digest = PromotionWatch.computeStoreDigest(image.nodes().values(), NodeInfo::live);
    Set<String> interruptedNames = new HashSet<>();
    for (String name : names) {
      Deployment deployment = image.deployments().get(name);
      PromotionWatch watch = deployment == null ? null : deployment.watch();
      if (deployment != null
          && watch != null
          && (watch.epoch() <= initialEpoch
              || watch.storeDigest() != digest
              || getOutageMicros(deployment) > watch.getStartMicros())) {
        interruptedNames.add(name);
      }
    }
    return interruptedNames;
  }
}
