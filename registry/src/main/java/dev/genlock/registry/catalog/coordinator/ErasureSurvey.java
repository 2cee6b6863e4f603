package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The newest erasure that each shard has executed and each store node has purged, from one round of
 * status requests. A shard or node that did not answer has completed none.
 */
final class ErasureSurvey {
  private final Map<Integer, Long> erasedEpochsByShardId = new HashMap<>();
  private final Map<String, Long> purgedEpochsByNodeId = new HashMap<>();

  static CompletableFuture<ErasureSurvey> run(Leader leader) {
    RegistryMessage.StatusRequest request = RegistryMessage.StatusRequest.SHARDS_ONLY;
    ErasureSurvey survey = new ErasureSurvey();
    List<CompletableFuture<Boolean>> replies = new ArrayList<>();
    for (String nodeId : leader.host.getImage().nodes().keySet()) {
      CompletableFuture<Boolean> replied = new CompletableFuture<>();
      replies.add(replied);
      leader.host.requestStatus(
          nodeId,
          request,
          status -> {
            if (status != null) {
              survey.addStatus(leader.host.getImage(), nodeId, status);
            }
            leader.resume(replied, true);
          });
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> survey);
  }

  List<Integer> listPendingShardIds(ClusterImage image, long epoch) {
    return streamShardIds(image).filter(id -> getErasedEpoch(id) < epoch).sorted().toList();
  }

  List<String> listPendingNodeIds(ClusterImage image, long epoch) {
    return image.nodes().keySet().stream().filter(id -> getPurgedEpoch(id) < epoch).toList();
  }

  /** Returns the newest epoch that all shards and nodes of {@code image} have completed. */
  long getCompletedEpoch(ClusterImage image) {
    return LongStream.concat(
            streamShardIds(image).mapToLong(this::getErasedEpoch),
            image.nodes().keySet().stream().mapToLong(this::getPurgedEpoch))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void addStatus(ClusterImage image, String nodeId, NodeStatus status) {
    purgedEpochsByNodeId.put(nodeId, status.purgedErasureEpoch());
    for (NodeStatus.Shard shard : status.shards()) {
      Roster roster = image.rosters().get(shard.shardId());
      if (shard.leading() && roster != null && roster.term() == shard.term()) {
        erasedEpochsByShardId.put(shard.shardId(), shard.erasedEpoch());
      }
    }
  }

  /** A reshard switches to its new shards only after they have executed every erasure. */
  private static Stream<Integer> streamShardIds(ClusterImage image) {
    return image.keyspaces().values().stream()
        .flatMap(keyspace -> keyspace.shardIds().stream())
        .distinct();
  }

  private long getErasedEpoch(int shardId) {
    return erasedEpochsByShardId.getOrDefault(shardId, 0L);
  }

  private long getPurgedEpoch(String nodeId) {
    return purgedEpochsByNodeId.getOrDefault(nodeId, 0L);
  }
}
