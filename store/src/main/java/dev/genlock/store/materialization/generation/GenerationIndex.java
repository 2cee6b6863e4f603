package dev.genlock.store.materialization.generation;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewEntry;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.state.TableIds;
import dev.genlock.transform.StoredColumn;
import dev.genlock.transform.ViewTransform;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows about each generation: row layouts, compiled transforms, and when a stopped
 * view may be dropped.
 *
 * <p>A view that lapses or retires may still be read under an older lease, so it is maintained for
 * one more fence time. A view that the node has never seen was retired before the last whole image.
 */
public final class GenerationIndex {
  private final EventLoop loop;
  private final TransformCompiler compiler;
  private final Runnable onChanged;
  private final ChangeBatcher changes;
  private final IntObjectMap<IndexedSource> sources = new IntObjectHashMap<>();
  private final IntObjectMap<IndexedSource> sourcesByVersionId = new IntObjectHashMap<>();
  private final IntObjectMap<TransformPlan> plans = new IntObjectHashMap<>();
  private final IntObjectMap<TransformPlan> copyPlans = new IntObjectHashMap<>();
  private final IntObjectMap<TreeMap<Long, StoredColumn>> columnsBySourceId =
      new IntObjectHashMap<>();
  private final TreeMap<Integer, View> views = new TreeMap<>();
  private final Map<Integer, Map<Long, Integer>> firstViewIdsBySourceId = new HashMap<>();
  private final Map<Integer, ViewTransform> transformsByViewId = new ConcurrentHashMap<>();

  /** For each view that this node has not maintained, the number of running fence times. */
  private final Map<Integer, Integer> fenceCountsByViewId = new HashMap<>();

  private List<View> uncompilableViews = List.of();
  private boolean unknownViewsAreFenced;

  private long wholeImageCount;
  private int compilingCount;

  /** A view generation that is maintained, or whose fence time is running. */
  public static final class View {
    public ViewGeneration generation;
    public @Nullable ViewTransform transform;
    public @Nullable GenlockException compilationFailure;
    public boolean stopping;

    View(ViewGeneration generation) {
      this.generation = generation;
    }

    /** Returns the derived columns that it needs, which are unknown until it is compiled. */
    public List<StoredColumn> listColumns() {
      return transform == null ? List.of() : transform.getStoredColumns();
    }
  }

  /** {@code onChanged} runs when primaries may have views to start or drop. */
  public GenerationIndex(EventLoop loop, TransformCompiler compiler, Runnable onChanged) {
    this.loop = loop;
    this.compiler = compiler;
    this.onChanged = onChanged;
    changes = new ChangeBatcher(loop, this::handleChange);
  }

  public @Nullable IndexedSource findSource(int sourceId) {
    return sources.get(sourceId);
  }

  /** Returns the source generation that has the data version with this table id. */
  public @Nullable IndexedSource findSourceOfVersion(int versionId) {
    return sourcesByVersionId.get(versionId);
  }

  public Collection<IndexedSource> getSources() {
    return sources.values();
  }

  /** Returns what a write to the source computes, or null if it is retired. */
  public @Nullable TransformPlan findPlan(int sourceId) {
    TransformPlan plan = plans.get(sourceId);
    return plan != null ? plan : createPlan(sourceId);
  }

  public @Nullable TransformPlan findPlanWithoutProjections(int sourceId) {
    IndexedSource source = sources.get(sourceId);
    return source == null ? null : findCopyPlan(source.served().tableId());
  }

  /** Returns what a copy of a data version's rows computes, or null if the version has ended. */
  public @Nullable TransformPlan findCopyPlan(int versionId) {
    TransformPlan plan = copyPlans.get(versionId);
    IndexedSource source = plan == null ? sourcesByVersionId.get(versionId) : null;
    if (source != null) {
      boolean keepsColumns = !TableIds.isArchive(source.getTableId(versionId));
      plan = Objects.requireNonNull(findPlan(source.getId())).selectOwnGeneration(keepsColumns);
      copyPlans.put(versionId, plan);
    }
    return plan;
  }

  /** Returns the plan for only these columns of compiled views. */
  public TransformPlan createBackfillPlan(int sourceId, Set<Long> columnIds) {
    TransformPlan.Target target = Objects.requireNonNull(findPlan(sourceId)).targets().getFirst();
    List<StoredColumn> columns =
        target.columns().stream().filter(column -> columnIds.contains(column.getId())).toList();
    return new TransformPlan(List.of(target.withColumns(columns)));
  }

  public @Nullable View findView(int viewId) {
    return views.get(viewId);
  }

  /** Thread-safe. */
  public @Nullable ViewTransform findTransform(int viewId) {
    return transformsByViewId.get(viewId);
  }

  public Collection<View> getViews() {
    return views.values();
  }

  public List<View> getUncompilableViews() {
    return uncompilableViews;
  }

  public boolean isCompiling() {
    return compilingCount > 0;
  }

  /** Returns whether no lease can still admit a read of the view. */
  public boolean isFenced(int viewId) {
    return unknownViewsAreFenced
        && !views.containsKey(viewId)
        && !fenceCountsByViewId.containsKey(viewId);
  }

  public void update(ClusterImage image, List<ImageDelta> deltas) {

    Set<Integer> sourceIds = new TreeSet<>();
    Set<Integer> viewIds = new TreeSet<>();
    for (ImageDelta delta : deltas) {
      if (delta.fromEpoch() == 0) {
        sourceIds.addAll(sources.keySet());
        viewIds.addAll(views.keySet());
        fenceUnknownViews();
      }
      delta.sources().addKeysTo(sourceIds, SourceGeneration::id);
      delta.views().addKeysTo(viewIds, ViewEntry::id);
    }
    if (!sourceIds.isEmpty()) {
      // A feeder's entry depends on the max_lag of the generations that it feeds.
      image.sources().values().stream()
          .filter(feeder -> feeder.projectionIds().stream().anyMatch(sourceIds::contains))
          .forEach(feeder -> updateSource(image, feeder.id()));
    }
    sourceIds.forEach(sourceId -> updateSource(image, sourceId));
    viewIds.forEach(viewId -> updateView(viewId, image.views().get(viewId)));
    if (!sourceIds.isEmpty() || !viewIds.isEmpty()) {
      handleChange();
    }
  }

  private void fenceUnknownViews() {
    unknownViewsAreFenced = false;
    long count = ++wholeImageCount;
    loop.schedule(
        LeaseTimes.FENCE_NANOS,
        () -> {
          unknownViewsAreFenced = count == wholeImageCount;
          handleChange();
        });
  }

  private void handleChange() {
    uncompilableViews =
        views.values().stream().filter(view -> view.compilationFailure != null).toList();
    plans.clear();
    copyPlans.clear();
    columnsBySourceId.clear();
    firstViewIdsBySourceId.clear();
    onChanged.run();
  }

  private @Nullable TransformPlan createPlan(int sourceId) {
    IndexedSource source = sources.get(sourceId);
    if (source == null) {
      return null;
    }
    if (plans.isEmpty()) {
      collectColumns();
    }
    List<TransformPlan.Target> targets = new ArrayList<>(List.of(createTarget(source)));
    for (int olderId : source.generation().projectionIds()) {
      IndexedSource older = sources.get(olderId);
      if (older != null) {
        targets.add(createTarget(older));
      }
    }
    TransformPlan plan = new TransformPlan(targets);
    plans.put(sourceId, plan);
    return plan;
  }

  private void collectColumns() {
    for (View view : views.values()) {
      for (StoredColumn column : view.listColumns()) {
        columnsBySourceId
            .computeIfAbsent(view.generation.sourceId(), _ -> new TreeMap<>())
            .put(column.getId(), column);
        firstViewIdsBySourceId
            .computeIfAbsent(view.generation.sourceId(), _ -> new HashMap<>())
            .putIfAbsent(column.getId(), view.generation.id());
      }
    }
  }

  private TransformPlan.Target createTarget(IndexedSource source) {
    TreeMap<Long, StoredColumn> columns = columnsBySourceId.get(source.getId());
    return new TransformPlan.Target(
        source.getId(),
        source.generation().definition(),
        columns == null ? List.of() : List.copyOf(columns.values()),
        Map.copyOf(firstViewIdsBySourceId.getOrDefault(source.getId(), Map.of())));
  }

  private void updateSource(ClusterImage image, int sourceId) {
    IndexedSource previous = sources.remove(sourceId);
    if (previous != null) {
      previous
          .generation()
          .dataVersions()
          .forEach(version -> sourcesByVersionId.remove(version.tableId()));
    }
    SourceGeneration generation = image.sources().get(sourceId);
    if (generation != null) {
      IndexedSource source =
          IndexedSource.create(
              generation, generation.computeMaxActivityPauseMicros(image.sources()));
      sources.put(sourceId, source);
      generation
          .dataVersions()
          .forEach(version -> sourcesByVersionId.put(version.tableId(), source));
    }
  }

  private void updateView(int viewId, @Nullable ViewGeneration generation) {
    View known = views.get(viewId);
    if (generation != null && generation.state().isMaintained()) {
      if (known != null && !known.stopping) {
        known.generation = generation;
      } else {
        addView(generation, known);
      }
      return;
    }
    if (known == null) {
      // It may have been maintained between two images of this node.
      fenceCountsByViewId.merge(viewId, 1, Integer::sum);
      applyAfterFence(
          () ->
              fenceCountsByViewId.computeIfPresent(
                  viewId, (_, count) -> count == 1 ? null : count - 1));
    } else if (!known.stopping
        || generation == null
        || generation.backfillEpoch() != known.generation.backfillEpoch()) {
      View stopped = addView(generation == null ? known.generation : generation, known);
      stopped.stopping = true;
      applyAfterFence(
          () -> {
            if (views.remove(viewId, stopped)) {
              transformsByViewId.remove(viewId);
            }
          });
    }
  }

  private void applyAfterFence(Runnable change) {
    loop.schedule(LeaseTimes.FENCE_NANOS, () -> changes.add(change));
  }

  private View addView(ViewGeneration generation, @Nullable View replaced) {
    View view = new View(generation);
    views.put(generation.id(), view);
    if (replaced != null) {
      view.transform = replaced.transform;
      view.compilationFailure = replaced.compilationFailure;
    } else {
      compilingCount++;
      compiler.compile(
          generation,
          (transform, failure) -> {
            compilingCount--;
            changes.add(() -> finishCompilation(generation.id(), transform, failure));
            if (compilingCount == 0) {
              changes.flush();
            }
          });
    }
    return view;
  }

  private void finishCompilation(
      int viewId, @Nullable ViewTransform transform, @Nullable GenlockException failure) {
    View view = views.get(viewId);
    if (view != null) {
      view.transform = transform;
      if (transform != null) {
        transformsByViewId.put(viewId, transform);
      }
      view.compilationFailure = failure;
    }
  }
}
