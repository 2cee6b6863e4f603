package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One round of status requests, and the {@link Evidence} that their replies add up to.
 *
 * <p>A node sums its figures over the shards that it leads. So a keyspace is covered only if each
 * shard is led, in the roster's term, by the roster's primary and by no other node that replied.
 */
final class ShardStatusQuery {
  /** Process counts are informative, so a slow node delays a rollback by no more than this. */
  private static final long OPTIONAL_REPLY_TIMEOUT_NANOS = 200_000_000;

  /**
   * What to ask for.
   *
   * @param sourceIds null for all
   * @param viewIds null for all
   * @param lastReadDeployments see {@link RegistryMessage.StatusRequest}
   * @param openDeployments see {@link RegistryMessage.StatusRequest}
   */
  @Copyable
  record Scope(
      @Nullable List<Integer> sourceIds,
      @Nullable List<Integer> viewIds,
      boolean sampleCoverage,
      boolean includeRoutes,
      @Nullable List<String> lastReadDeployments,
      @Nullable List<String> openDeployments,
      ComparisonEvidence comparisons,
      boolean includeReadStatistics)
      implements ShardStatusQueryScopeBuilder.With {
    Scope(
        @Nullable List<Integer> sourceIds,
        @Nullable List<Integer> viewIds,
        boolean sampleCoverage,
        boolean includeRoutes,
        @Nullable List<String> lastReadDeployments,
        @Nullable List<String> openDeployments) {
      this(
          sourceIds,
          viewIds,
          sampleCoverage,
          includeRoutes,
          lastReadDeployments,
          openDeployments,
          ComparisonEvidence.NONE,
          false);
    }

    static Scope ofSources(@Nullable List<Integer> sourceIds) {
      return new Scope(sourceIds, List.of(), false, false, List.of(), List.of());
    }
  }

  private final LeaderContext leader;
  private final Scope scope;
  private final long startMicros;
  private final Map<Integer, Keyspace> keyspacesAtStart;
  private final List<SourceGeneration> sources;
  private final List<ViewGeneration> views;
  private final Set<Integer> keyspaceIds = new TreeSet<>();
  private final Set<String> pendingPrimaries = new TreeSet<>();
  private final Set<String> pendingNodes = new TreeSet<>();
  private final Map<String, NodeStatus> replies = new TreeMap<>();
  private final StatusTotals totals;
  private final CompletableFuture<Evidence> result = new CompletableFuture<>();
  private boolean optionalRepliesTimedOut;

  private ShardStatusQuery(LeaderContext leader, Scope scope) {
    this.leader = leader;
    this.scope = scope;
    startMicros = leader.host.getClusterTimeMicros();
    keyspacesAtStart = leader.host.getImage().keyspaces();
    totals = new StatusTotals(leader.host.getImage().sources());
    sources = select(leader.host.getImage().sources(), scope.sourceIds());
    views = select(leader.host.getImage().views(), scope.viewIds());
    sources.forEach(source -> keyspaceIds.add(source.keyspaceId()));
    views.forEach(view -> keyspaceIds.add(view.keyspaceId()));
  }

  static CompletableFuture<Evidence> run(LeaderContext leader, Scope scope) {
    ShardStatusQuery statusQuery = new ShardStatusQuery(leader, scope);
    statusQuery.sendRequests();
    return statusQuery.result;
  }

  private void sendRequests() {
    ClusterImage image = leader.host.getImage();
    for (Roster roster : image.rosters().values()) {
      NodeInfo primary = image.nodes().get(roster.primary());
      if (keyspaceIds.contains(roster.keyspaceId()) && primary != null && primary.live()) {
        pendingPrimaries.add(primary.id());
      }
    }
    pendingNodes.addAll(pendingPrimaries);
    if (scope.includeRoutes()) {
      image.nodes().values().stream().filter(NodeInfo::live).forEach(n -> pendingNodes.add(n.id()));
      leader
          .host
          .getLoop()
          .schedule(
              OPTIONAL_REPLY_TIMEOUT_NANOS,
              () -> {
                optionalRepliesTimedOut = true;
                finishIfComplete();
              });
    }
    RegistryMessage.StatusRequest request =
        new RegistryMessage.StatusRequest(
            0,
            scope.sourceIds(),
            scope.viewIds(),
            scope.sampleCoverage(),
            scope.includeRoutes(),
            retainKnownNames(scope.lastReadDeployments(), image),
            retainKnownNames(scope.openDeployments(), image),
            List.copyOf(scope.comparisons().requests()),
            startMicros,
            null,
            null,
            false,
            false,
            0,
            scope.includeReadStatistics());
    for (String nodeId : pendingNodes) {
      leader.host.requestStatus(nodeId, request, status -> onReply(nodeId, status));
    }
    finishIfComplete();
  }

  private void onReply(String nodeId, @Nullable NodeStatus status) {
    pendingNodes.remove(nodeId);
    pendingPrimaries.remove(nodeId);
    if (status != null) {
      totals.addStatus(status);
      replies.put(nodeId, status.withLists(status.shards(), List.of(), List.of(), List.of()));
    }
    finishIfComplete();
  }

  private void finishIfComplete() {
    if (!result.isDone()
        && pendingPrimaries.isEmpty()
        && (pendingNodes.isEmpty() || optionalRepliesTimedOut)) {
      leader.resume(result, createEvidence());
    }
  }

  private Evidence createEvidence() {
    Map<Integer, List<String>> leadersByShard = new HashMap<>();
    Map<Integer, Long> termsByShard = new HashMap<>();
    replies.forEach(
        (nodeId, status) -> {
          for (NodeStatus.Shard shard : status.shards()) {
            if (shard.leading()) {
              leadersByShard.computeIfAbsent(shard.shardId(), id -> new ArrayList<>()).add(nodeId);
              termsByShard.put(shard.shardId(), shard.term());
            }
          }
        });
    List<Integer> uncoveredShardIds = new ArrayList<>();
    Set<Integer> coveredKeyspaceIds = new HashSet<>(keyspaceIds);
    for (Roster roster : leader.host.getImage().rosters().values()) {
      boolean covered =
          List.of(roster.primary()).equals(leadersByShard.get(roster.shardId()))
              && termsByShard.getOrDefault(roster.shardId(), -1L) == roster.term()
              && knowsShardsInUse(roster);
      if (keyspaceIds.contains(roster.keyspaceId()) && !covered) {
        uncoveredShardIds.add(roster.shardId());
        coveredKeyspaceIds.remove(roster.keyspaceId());
      }
    }
    return new Evidence(
        startMicros,
        sources.stream()
            .filter(source -> coveredKeyspaceIds.contains(source.keyspaceId()))
            .map(source -> totals.getSource(source.id()))
            .toList(),
        views.stream()
            .filter(view -> coveredKeyspaceIds.contains(view.keyspaceId()))
            .map(view -> totals.getView(view.id()))
            .toList(),
        totals.listRoutes(),
        uncoveredShardIds,
        scope.comparisons());
  }

  /**
   * A primary that has missed the switch of a reshard counts the rows of the wrong shards. So do
   * the replies from before a switch, which may have ended since.
   */
  private boolean knowsShardsInUse(Roster roster) {
    Keyspace keyspace = leader.host.getImage().keyspaces().get(roster.keyspaceId());
    Keyspace atStart = keyspacesAtStart.get(roster.keyspaceId());
    if (keyspace != null && atStart != null && !keyspace.shardIds().equals(atStart.shardIds())) {
      return false;
    }
    Reshard reshard = keyspace == null ? null : keyspace.reshard();
    return reshard == null
        || reshard.phase() != Reshard.Phase.SWITCHED
        || Objects.requireNonNull(replies.get(roster.primary())).epoch() >= reshard.phaseEpoch();
  }

  /** The names come from a request, which may repeat or invent any number of them. */
  private static @Nullable List<String> retainKnownNames(
      @Nullable List<String> names, ClusterImage image) {
    return names == null
        ? null
        : names.stream().filter(image.deployments()::containsKey).distinct().toList();
  }

  private static <T> List<T> select(Map<Integer, T> tables, @Nullable List<Integer> ids) {
    return ids == null
        ? List.copyOf(tables.values())
        : ids.stream().filter(tables::containsKey).map(tables::get).toList();
  }
}
