package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.catalog.generation.SuccessorMonitor;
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
final class ShardSurvey {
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
  record Scope(
      @Nullable List<Integer> sourceIds,
      @Nullable List<Integer> viewIds,
      boolean sampleCoverage,
      boolean includeRoutes,
      @Nullable List<String> lastReadDeployments,
      @Nullable List<String> openDeployments) {
    static Scope ofSources(@Nullable List<Integer> sourceIds) {
      return new Scope(sourceIds, List.of(), false, false, List.of(), List.of());
    }
  }

  private final Leader leader;
  private final Scope scope;
  private final long startMicros;
  private final List<SourceGeneration> sources;
  private final List<ViewGeneration> views;
  private final Set<Integer> keyspaceIds = new TreeSet<>();
  private final Set<String> pendingPrimaries = new TreeSet<>();
  private final Set<String> pendingNodes = new TreeSet<>();
  private final Map<String, NodeStatus> replies = new TreeMap<>();
  private final CompletableFuture<Evidence> result = new CompletableFuture<>();
  private boolean optionalRepliesTimedOut;

  private ShardSurvey(Leader leader, Scope scope) {
    this.leader = leader;
    this.scope = scope;
    startMicros = leader.host.getClusterTimeMicros();
    sources = select(leader.host.getImage().sources(), scope.sourceIds());
    views = select(leader.host.getImage().views(), scope.viewIds());
    sources.forEach(source -> keyspaceIds.add(source.keyspaceId()));
    views.forEach(view -> keyspaceIds.add(view.keyspaceId()));
  }

  static CompletableFuture<Evidence> run(Leader leader, Scope scope) {
    ShardSurvey survey = new ShardSurvey(leader, scope);
    survey.sendRequests();
    return survey.result;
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
            scope.lastReadDeployments(),
            scope.openDeployments(),
            SuccessorMonitor.listComparisons(leader.createEditor(), sources),
            null);
    for (String nodeId : pendingNodes) {
      leader.host.requestStatus(nodeId, request, status -> onReply(nodeId, status));
    }
    finishIfComplete();
  }

  private void onReply(String nodeId, @Nullable NodeStatus status) {
    pendingNodes.remove(nodeId);
    pendingPrimaries.remove(nodeId);
    if (status != null) {
      replies.put(nodeId, status);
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
    Map<Integer, List<NodeStatus.Source>> sourceParts = new HashMap<>();
    Map<Integer, List<NodeStatus.View>> viewParts = new HashMap<>();
    List<NodeStatus.RouteUse> routes = new ArrayList<>();
    replies.forEach(
        (nodeId, status) -> {
          for (NodeStatus.Shard shard : status.shards()) {
            if (shard.leading()) {
              leadersByShard.computeIfAbsent(shard.shardId(), id -> new ArrayList<>()).add(nodeId);
              termsByShard.put(shard.shardId(), shard.term());
            }
          }
          for (NodeStatus.Source part : status.sources()) {
            sourceParts.computeIfAbsent(part.sourceId(), id -> new ArrayList<>()).add(part);
          }
          for (NodeStatus.View part : status.views()) {
            viewParts.computeIfAbsent(part.viewId(), id -> new ArrayList<>()).add(part);
          }
          routes.addAll(status.routes());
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
            .map(source -> sumSource(source, sourceParts.getOrDefault(source.id(), List.of())))
            .toList(),
        views.stream()
            .filter(view -> coveredKeyspaceIds.contains(view.keyspaceId()))
            .map(view -> sumView(view, viewParts.getOrDefault(view.id(), List.of())))
            .toList(),
        routes,
        uncoveredShardIds);
  }

  /** A primary that has missed the switch of a reshard counts the rows of the wrong shards. */
  private boolean knowsShardsInUse(Roster roster) {
    Keyspace keyspace = leader.host.getImage().keyspaces().get(roster.keyspaceId());
    Reshard reshard = keyspace == null ? null : keyspace.reshard();
    return reshard == null
        || reshard.phase() != Reshard.Phase.SWITCHED
        || Objects.requireNonNull(replies.get(roster.primary())).epoch() >= reshard.phaseEpoch();
  }

  private static NodeStatus.Source sumSource(
      SourceGeneration source, List<NodeStatus.Source> parts) {
    return parts.stream()
        .reduce(
            NodeStatus.Source.createEmpty(source.id()),
            (sum, part) -> sum.merge(part, source.getMaxLagMicros()));
  }

  private static NodeStatus.View sumView(ViewGeneration view, List<NodeStatus.View> parts) {
    long rowCount = 0;
    long byteCount = 0;
    long freshRowCount = 0;
    for (NodeStatus.View part : parts) {
      rowCount += part.rowCount();
      byteCount += part.byteCount();
      freshRowCount =
          freshRowCount < 0 || part.freshRowCount() < 0 ? -1 : freshRowCount + part.freshRowCount();
    }
    return new NodeStatus.View(view.id(), rowCount, byteCount, freshRowCount);
  }

  private static <T> List<T> select(Map<Integer, T> tables, @Nullable List<Integer> ids) {
    return ids == null
        ? List.copyOf(tables.values())
        : ids.stream().filter(tables::containsKey).map(tables::get).toList();
  }
}
