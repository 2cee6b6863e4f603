package dev.genlock.store.materialization;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.events.EventTable;
import dev.genlock.store.events.SummaryMaintainer;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.replication.ReplicaContext;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.ShardView;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Tells the {@link SummaryMaintainer} of a loop which views its replicas have completed. */
final class ReplicaSummaries {
  private static final long MIN_SLICE_DELAY_NANOS = 1_000_000;

  private final EventLoop loop;
  private final ReplicaSet replicas;
  private final GenerationIndex generations;
  private final SummaryMaintainer maintainer;
  private long sliceStartNanos;

  ReplicaSummaries(
      EventLoop loop, ReplicaSet replicas, GenerationIndex generations, int loopCount) {
    this.loop = loop;
    this.replicas = replicas;
    this.generations = generations;
    maintainer =
        new SummaryMaintainer(
            this::scheduleSlice, Runtime.getRuntime().maxMemory() / 4 / loopCount);
  }

  void update(long clusterTimeMicros) {
    sliceStartNanos = loop.getNanoTime();
    maintainer.update(this::listTables, clusterTimeMicros);
  }

  /** Returns whether every key of the replicas that have completed {@code view} can be read. */
  boolean isSummarized(GenerationIndex.View view, long clusterTimeMicros) {
    if (!view.generation.definition().isAggregate()) {
      return true;
    }
    update(clusterTimeMicros);
    return view.transform == null || !maintainer.isBuilding(view.transform);
  }

  /** Leaves the loop two thirds of its time, however long the last slice has taken. */
  private void scheduleSlice(Runnable slice) {
    long delayNanos = 2 * (loop.getNanoTime() - sliceStartNanos);
    loop.schedule(
        Math.clamp(delayNanos, MIN_SLICE_DELAY_NANOS, ReplicaContext.TICK_NANOS),
        () -> {
          sliceStartNanos = loop.getNanoTime();
          slice.run();
        });
  }

  private void listTables(BiConsumer<EventTable, List<ViewTransform>> consumer) {
    for (ShardReplica replica : replicas.getAll()) {
      ShardState state = replica.getState();
      if (state.getLargeKeys().isEmpty()) {
        continue;
      }
      for (ShardTable table : state.getEventSources()) {
        if (table.getRows() instanceof EventTable served) {
          consumer.accept(served, listCompleteViews(state, table));
        }
        if (table.findStagedRows() instanceof EventTable staged) {
          consumer.accept(staged, listCompleteViews(state, table));
        }
      }
    }
  }

  private List<ViewTransform> listCompleteViews(ShardState state, ShardTable table) {
    List<ViewTransform> transforms = new ArrayList<>();
    for (ShardView shardView : table.getViews()) {
      GenerationIndex.View view = generations.findView(shardView.getId());
      if (view != null
          && view.transform != null
          && state.isViewComplete(shardView.getId(), view.generation.backfillEpoch())) {
        transforms.add(view.transform);
      }
    }
    return transforms;
  }
}
