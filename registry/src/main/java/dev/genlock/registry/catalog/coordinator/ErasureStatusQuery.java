package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The newest erasure that each shard has executed and each store node has purged, from one round of
 * status requests. A shard or node that did not answer has completed none.
 */
final class ErasureStatusQuery {
  private final Map<Integer, Long> erasedEpochsByShardId = new HashMap<>();
  private final Map<Integer, Long> latestRowMicrosByShardId = new HashMap<>();
  private final Map<String, Long> purgedEpochsByNodeId = new HashMap<>();

  static CompletableFuture<ErasureStatusQuery> run(LeaderContext leader) {
    RegistryMessage.StatusRequest request = RegistryMessage.StatusRequest.SHARDS_ONLY;
    ErasureStatusQuery statusQuery = new ErasureStatusQuery();
    List<CompletableFuture<Boolean>> replies = new ArrayList<>();
    for (String nodeId : leader.host.getImage().nodes().keySet()) {
      CompletableFuture<Boolean> replied = new CompletableFuture<>();
      replies.add(replied);
      leader.host.requestStatus(
          nodeId,
          request,
          status -> {
            if (status != null) {
              statusQuery.addStatus(leader.host.getImage(), nodeId, status);
            }
            leader.resume(replied, true);
          });
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> statusQuery);
  }

  /**
   * Yields a time after which no acknowledged row with a key of the entities is dated. It fails
   * with UNAVAILABLE if one of their shards does not answer.
   */
  static CompletableFuture<Long> findLatestRowMicros(
      LeaderContext leader, Set<String> entityNames) {
    ClusterImage image = leader.host.getImage();

    List<Integer> shardIds =
        image.sources().values().stream()
            .filter(
                source ->
                    source.definition().listStoredEntities().stream()
                        .anyMatch(entity -> entityNames.contains(entity.name())))
            .map(SourceGeneration::keyspaceId)
            .distinct()
            .flatMap(id -> Objects.requireNonNull(image.keyspaces().get(id)).shardIds().stream())
            .distinct()
            .sorted()
            .toList();
    return run(leader).thenApply(statusQuery -> statusQuery.getLatestRowMicros(shardIds));
  }

  private long getLatestRowMicros(List<Integer> shardIds) {
    List<Integer> silentIds =
        shardIds.stream().filter(id -> !latestRowMicrosByShardId.containsKey(id)).toList();
    if (!silentIds.isEmpty()) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the erasure must be dated after the rows of shards %s, whose primaries do not answer; retry when 'genlock status' shows them available"
              .formatted(Messages.formatList(silentIds.stream().map(String::valueOf).toList())));
    }
    return shardIds.stream().map(latestRowMicrosByShardId::get).reduce(0L, Math::max);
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
        if (shard.latestRowMicros() != null) {
          latestRowMicrosByShardId.put(shard.shardId(), shard.latestRowMicros());
        }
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
