package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delays the reply to a command that ends another process's writer session, until no primary
 * accepts that session's writes: each has the new token, or its lease has ended.
 */
final class WriterFence {
  private static final long POLL_INTERVAL_NANOS = 50_000_000L;

  private record WriterKey(GenerationName source, @Nullable String writer) {}

  private final LeaderContext leader;
  private final Map<WriterKey, Integer> uncommittedCounts = new HashMap<>();
  private final Set<String> polledNodeIds = new HashSet<>();

  /** The epoch of each shard's established primary. A later primary has a later image. */
  private final Map<Integer, Long> epochsByShardId = new HashMap<>();

  WriterFence(LeaderContext leader) {
    this.leader = leader;
  }

  /**
   * Runs {@code command}, which issues a token to {@code writer}, and returns its reply.
   *
   * @param writer null if the command may issue one to any writer of the source
   */
  CompletableFuture<byte[]> executeAndFence(
      GenerationName name, @Nullable String writer, Supplier<CompletableFuture<byte[]>> command) {
    WriterKey key = new WriterKey(name, writer);
    SourceGeneration before = findSource(name);
    boolean mayEndSession =
        writer == null
            || uncommittedCounts.containsKey(key)
            || before == null
            || before.writerTokens().containsKey(writer);
    CompletableFuture<byte[]> committed = command.get();
    uncommittedCounts.merge(key, 1, Integer::sum);
    return committed
        .whenComplete(
            (_, _) ->
                uncommittedCounts.compute(
                    key, (_, count) -> count == null || count == 1 ? null : count - 1))
        .thenCompose(
            reply -> {
              CompletableFuture<byte[]> fenced = new CompletableFuture<>();
              SourceGeneration source = findSource(name);
              if (!mayEndSession || source == null) {
                return CompletableFuture.completedFuture(reply);
              }
              awaitPrimaries(
                  listKeyspaceIds(source),
                  source.writerTokens().values().stream().reduce(0L, Math::max),
                  () -> fenced.complete(reply));
              return fenced;
            });
  }

  private Set<Integer> listKeyspaceIds(SourceGeneration source) {
    return source.listGroupingIds().stream()
        .map(id -> Objects.requireNonNull(leader.host.getImage().sources().get(id)).keyspaceId())
        .collect(Collectors.toSet());
  }

  private @Nullable SourceGeneration findSource(GenerationName name) {
    Integer id = leader.stateMachine.getState().sources().unretiredIds().get(name);
    return id == null ? null : leader.host.getImage().sources().get(id);
  }

  private void awaitPrimaries(Set<Integer> keyspaceIds, long epoch, Runnable onFenced) {
    Set<String> primaryIds = new TreeSet<>();
    for (Roster roster : leader.host.getImage().rosters().values()) {
      if (keyspaceIds.contains(roster.keyspaceId())
          && epochsByShardId.getOrDefault(roster.shardId(), 0L) < epoch) {
        primaryIds.add(roster.primary());
      }
    }
    if (primaryIds.isEmpty() || leader.host.getFencedEpoch() >= epoch) {
      onFenced.run();
      return;
    }
    for (String nodeId : primaryIds) {
      if (!leader.isClosed() && polledNodeIds.add(nodeId)) {
        leader.host.requestStatus(
            nodeId,
            RegistryMessage.StatusRequest.SHARDS_ONLY,
            status -> recordStatus(nodeId, status));
      }
    }
    leader
        .host
        .getLoop()
        .schedule(POLL_INTERVAL_NANOS, () -> awaitPrimaries(keyspaceIds, epoch, onFenced));
  }

  private void recordStatus(String nodeId, @Nullable NodeStatus status) {
    polledNodeIds.remove(nodeId);
    if (status == null) {
      return;
    }
    Map<Integer, Roster> rosters = leader.host.getImage().rosters();
    epochsByShardId.keySet().retainAll(rosters.keySet());
    for (NodeStatus.Shard shard : status.shards()) {
      Roster roster = rosters.get(shard.shardId());
      if (shard.leading() && roster != null && roster.term() == shard.term()) {
        epochsByShardId.merge(shard.shardId(), status.epoch(), Math::max);
      }
    }
  }
}
