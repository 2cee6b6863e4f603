package dev.genlock.registry.roster;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.NodesReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts what operators see of the nodes and rosters of an image. */
public final class ClusterSummary {
  private ClusterSummary() {}

  public static List<NodesReply.StoreNode> describeStoreNodes(
      ClusterImage image,
      ToLongFunction<String> getMemoryUsedBytes,
      Function<String, @Nullable String> describeProblem) {
    Map<String, Integer> primaryCounts = new HashMap<>();
    Map<String, Integer> voterCounts = new HashMap<>();
    Map<String, Integer> cacheCounts = new HashMap<>();
    for (Roster roster : image.rosters().values()) {
      primaryCounts.merge(roster.primary(), 1, Integer::sum);
      roster.voters().forEach(voter -> voterCounts.merge(voter.nodeId(), 1, Integer::sum));
      findCaches(roster).forEach(nodeId -> cacheCounts.merge(nodeId, 1, Integer::sum));
    }
    return image.nodes().values().stream()
        .map(
            node ->
                new NodesReply.StoreNode(
                    node.id(),
                    node.zone(),
                    node.clientAddress().toString(),
                    node.live(),
                    node.draining(),
                    getMemoryUsedBytes.applyAsLong(node.id()),
                    node.memoryLimitBytes(),
                    primaryCounts.getOrDefault(node.id(), 0),
                    voterCounts.getOrDefault(node.id(), 0),
                    cacheCounts.getOrDefault(node.id(), 0),
                    describeProblem.apply(node.id())))
        .toList();
  }

  public static NodesReply.ShardHealth countShards(ClusterImage image) {
    MemberHealth health = new MemberHealth(image.nodes());
    int underReplicatedCount = 0;
    int unavailableCount = 0;
    int movingCount = 0;
    for (Roster roster : image.rosters().values()) {
      List<String> complete = health.findPrimaryCandidates(roster);
      Roster.Target target = roster.target();
      boolean atTarget =
          roster.primary().equals(target.primary())
              && roster.voters().stream().map(Roster.Voter::nodeId).toList().equals(target.voters())
              && findCaches(roster).equals(target.caches());
      boolean lacksDelayedReplica =
          roster.isDelayed() && !target.caches().stream().allMatch(roster::hasDelayedReader);
      underReplicatedCount +=
          complete.size() < target.voters().size() || lacksDelayedReplica ? 1 : 0;
      boolean writable = complete.contains(roster.primary()) && health.hasDurableMajority(roster);
      unavailableCount += writable ? 0 : 1;
      Keyspace keyspace = image.keyspaces().get(roster.keyspaceId());
      boolean resharding = keyspace != null && keyspace.reshard() != null;
      movingCount += atTarget && !resharding ? 0 : 1;
    }
    return new NodesReply.ShardHealth(
        image.rosters().size(), underReplicatedCount, unavailableCount, movingCount);
  }

  private static List<String> findCaches(Roster roster) {
    return Stream.concat(roster.readers().stream(), roster.listDelayedReaders().stream())
        .map(Roster.Reader::nodeId)
        .filter(nodeId -> roster.findVoter(nodeId) == null)
        .toList();
  }
}
