package dev.genlock.store.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.ShardView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sums the state of a shard loop's replicas for the registry. */
final class StatusCollector {

  private final ClusterImage image;
  private final RegistryMessage.StatusRequest request;
  private final CoverageSampler sampler;
  private final List<NodeStatus.Shard> shards = new ArrayList<>();
  private final Map<Integer, NodeStatus.Source> sources = new TreeMap<>();
  private final Map<Integer, NodeStatus.View> views = new TreeMap<>();

  StatusCollector(
      ClusterImage image, RegistryMessage.StatusRequest request, CoverageSampler sampler) {
    this.image = image;
    this.request = request;
    this.sampler = sampler;
  }

  NodeStatus collect(ReplicaSet replicas, Map<Integer, GenerationComparison.Result> comparisons) {
    comparisons.forEach((id, result) -> addSource(NodeStatus.Source.createEmpty(id, result)));
    for (ShardReplica replica : replicas.getAll()) {
      ShardState state = replica.getState();

      shards.add(
          new NodeStatus.Shard(
              state.getShardId(),
              replica.getTerm(),
              replica.isLeading(),
              countRows(state.getSources()),
              state.getTableByteCount(),
              state.getReadKeyCount(),
              state.getWrittenRowCount(),
              replica.getVisibleErasedEpoch(),
              Objects.equals(request.recoveredShardId(), state.getShardId())
                      && replica.mayContinueShard()
                  ? replica.createReport(image)
                  : null,
              state.getLatestRowMicros(),
              replica.isServingDelayed(),
              replica.lacksSources(),
              replica.isServingDelayed() && replica.isLagging()));
      if (replica.isLeading()) {
        // A reshard copies rows but not activity, so idle shards report all but their counts.
        boolean inUse = isInUse(state.getShardId());
        select(state.getSources(), request.sourceIds(), state::findTable)
            .forEach(table -> addSource(table, inUse));
        if (inUse) {
          select(state.getViews(), request.viewIds(), state::findView)
              .forEach(view -> addView(state, view));
        }
      }
    }
    return new NodeStatus(
        image.epoch(),
        shards,
        List.copyOf(sources.values()),
        List.copyOf(views.values()),
        List.of(),
        replicas.getPurgedErasureEpoch());
  }

  /** Returns the status of a node whose loops have reported {@code parts}. */
  static NodeStatus mergeStatuses(
      List<NodeStatus> parts, ClusterImage image, List<NodeStatus.RouteUse> routes) {
    Map<Integer, NodeStatus.Source> sources = new TreeMap<>();
    Map<Integer, NodeStatus.View> views = new TreeMap<>();
    for (NodeStatus part : parts) {
      part.sources().forEach(report -> mergeSource(sources, report, image));
      part.views().forEach(report -> views.merge(report.viewId(), report, NodeStatus.View::merge));
    }
    return new NodeStatus(
        parts.stream().mapToLong(NodeStatus::epoch).min().orElseThrow(),
        parts.stream()
            .flatMap(part -> part.shards().stream())
            .sorted(Comparator.comparingInt(NodeStatus.Shard::shardId))
            .toList(),
        List.copyOf(sources.values()),
        List.copyOf(views.values()),
        routes,
        parts.stream().mapToLong(NodeStatus::purgedErasureEpoch).min().orElseThrow(),
        SourceSampler.mergeSamples(
            parts.stream().map(NodeStatus::sample).filter(Objects::nonNull).toList()));
  }

  private static long countRows(Collection<ShardTable> tables) {
    return tables.stream()
        .mapToLong(table -> table.getRows().getRowCount() + table.getStagedRowCount())
        .sum();
  }

  /** The idle shards of a reshard repeat the rows of the others. */
  private boolean isInUse(int shardId) {
    Roster roster = image.rosters().get(shardId);
    Keyspace keyspace = roster == null ? null : image.keyspaces().get(roster.keyspaceId());
    return keyspace != null && keyspace.shardIds().contains(shardId);
  }

  static <T> Collection<T> select(
      Collection<T> all, @Nullable List<Integer> ids, Function<Integer, @Nullable T> finder) {
    return ids == null
        ? all
        : ids.stream().distinct().map(finder).filter(Objects::nonNull).toList();
  }

  private void addSource(ShardTable table, boolean inUse) {
    addSource(
        new NodeStatus.Source(
            table.getId(),
            inUse ? table.getRows().getRowCount() : 0,
            inUse ? table.getRows().getByteCount() : 0,
            table.getNewestEventTimeMicros(),
            List.copyOf(table.getActivity()),
            GenerationComparison.Result.MATCHED,
            table.getDirectWriteMicros()));
  }

  private void addSource(NodeStatus.Source report) {
    mergeSource(sources, report, image);
  }

  private static void mergeSource(
      Map<Integer, NodeStatus.Source> sources, NodeStatus.Source report, ClusterImage image) {
    SourceGeneration source = image.sources().get(report.sourceId());
    if (source != null) {
      sources.merge(
          source.id(),
          report,
          (first, second) ->
              first.merge(second, source.computeMaxActivityPauseMicros(image.sources())));
    }
  }

  private void addView(ShardState state, ShardView view) {
    if (!image.views().containsKey(view.getId())) {
      return;
    }
    views.merge(view.getId(), sampler.describeView(state, view), NodeStatus.View::merge);
  }
}
