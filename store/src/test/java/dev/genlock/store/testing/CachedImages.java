package dev.genlock.store.testing;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.List;
import java.util.stream.IntStream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Images in which every node reads every shard. Shard i has node i as its only voter. */
public final class CachedImages {
  public static final int ZONE_COUNT = 3;

  private CachedImages() {}

  public static String getNodeId(int index) {
    return "n%04d".formatted(index);
  }

  public static ClusterImage createImage(int nodeCount, int shardCount) {
    List<String> nodeIds = IntStream.range(0, nodeCount).mapToObj(CachedImages::getNodeId).toList();
    PSortedMap<String, NodeInfo> nodes = TreePMap.empty();
    for (int index = 0; index < nodeCount; index++) {
      String id = nodeIds.get(index);
      Address address = new Address(id, 1);
      nodes =
          nodes.plus(
              id,
              new NodeInfo(
                  id, 1, "disk", "zone" + index % ZONE_COUNT, address, address, 1, true, false));
    }
    List<Roster.Reader> readers = nodeIds.stream().map(id -> new Roster.Reader(id, 1)).toList();
    PSortedMap<Integer, Roster> rosters = TreePMap.empty();
    for (int shardId = 0; shardId < shardCount; shardId++) {
      String primaryId = nodeIds.get(shardId);
      List<String> voterIds = List.of(primaryId);
      List<String> cacheIds = nodeIds.stream().filter(id -> !id.equals(primaryId)).toList();
      rosters =
          rosters.plus(
              shardId,
              new Roster(
                  shardId,
                  1,
                  1,
                  1,
                  primaryId,
                  false,
                  List.of(new Roster.Voter(primaryId, "disk")),
                  voterIds,
                  readers,
                  List.of(),
                  new Roster.Target(primaryId, voterIds, cacheIds)));
    }
    return new ClusterImage(
        1,
        ClusterVersion.RELEASE_0_4_1,
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        nodes,
        rosters,
        TreePMap.empty(),
        ClusterImage.EMPTY.delegateTerms(),
        ClusterImage.EMPTY.cells());
  }
}
