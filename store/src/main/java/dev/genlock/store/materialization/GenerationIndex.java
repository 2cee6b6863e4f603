package dev.genlock.store.materialization;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewEntry;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowProjector;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.transform.TransformEvaluator;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows about each generation: row layouts, compiled transforms, and when a stopped
 * view may be dropped.
 *
 * <p>A view that lapses or retires may still be read under an older lease, so it is maintained for
 * one more fence time. A view that the node has never seen was retired before the last whole image.
 */
final class GenerationIndex {
  private final EventLoop loop;
  private final TransformCompiler compiler;
  private final Runnable onChanged;
  private final IntObjectMap<Source> sources = new IntObjectHashMap<>();
  private final TreeMap<Integer, View> views = new TreeMap<>();

  /** Repeats {@link #views} for the lookup of each written row. */
  private final IntObjectMap<View> viewsById = new IntObjectHashMap<>();

  private final ArrayDeque<Integer> unfencedViewIds = new ArrayDeque<>();
  private boolean unknownViewsAreFenced;
  private long wholeImageCount;
  private int compilingCount;

  /** A source generation and the older ones that its writes feed. */
  record Source(
      SourceGeneration generation,
      KeyCodec keyCodec,
      RowLayout layout,
      long maxLagMicros,
      List<Projection> projections) {}

  /** Converts rows to an older source generation. */
  record Projection(int sourceId, RowProjector projector) {}

  /** A view generation that is maintained, or whose fence time is running. */
  static final class View {
    ViewGeneration generation;
    @Nullable TransformEvaluator evaluator;
    boolean stopping;

    View(ViewGeneration generation) {
      this.generation = generation;
    }
  }

  /** {@code onChanged} runs when primaries may have views to start or drop. */
  GenerationIndex(EventLoop loop, TransformCompiler compiler, Runnable onChanged) {
    this.loop = loop;
    this.compiler = compiler;
    this.onChanged = onChanged;
  }

  @Nullable Source findSource(int sourceId) {
    return sources.get(sourceId);
  }

  @Nullable View findView(int viewId) {
    return viewsById.get(viewId);
  }

  Collection<View> getViews() {
    return views.values();
  }

  boolean isCompiling() {
    return compilingCount > 0;
  }

  /** Returns whether no lease can still admit a read of the view. */
  boolean isFenced(int viewId) {
    return unknownViewsAreFenced && !views.containsKey(viewId) && !unfencedViewIds.contains(viewId);
  }

  void update(ClusterImage image, List<ImageDelta> deltas) {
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
    sourceIds.forEach(sourceId -> updateSource(image, sourceId));
    viewIds.forEach(viewId -> updateView(viewId, image.views().get(viewId)));
    if (!sourceIds.isEmpty() || !viewIds.isEmpty()) {
      onChanged.run();
    }
  }

  private void fenceUnknownViews() {
    unknownViewsAreFenced = false;
    long count = ++wholeImageCount;
    loop.schedule(
        LeaseTimes.FENCE_NANOS,
        () -> {
          unknownViewsAreFenced = count == wholeImageCount;
          onChanged.run();
        });
  }

  private void updateSource(ClusterImage image, int sourceId) {
    SourceGeneration source = image.sources().get(sourceId);
    if (source == null) {
      sources.remove(sourceId);
      return;
    }
    List<Projection> projections = new ArrayList<>();
    for (int olderId : source.projectionIds()) {
      SourceGeneration older = image.sources().get(olderId);
      if (older != null) {
        projections.add(
            new Projection(olderId, new RowProjector(source.definition(), older.definition())));
      }
    }
    sources.put(
        sourceId,
        new Source(
            source,
            KeyCodec.of(source.definition().entities()),
            RowLayout.of(source.definition()),
            source.getMaxLagMicros(),
            projections));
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
      unfencedViewIds.add(viewId);
      loop.schedule(
          LeaseTimes.FENCE_NANOS,
          () -> {
            unfencedViewIds.remove(Integer.valueOf(viewId));
            onChanged.run();
          });
    } else if (!known.stopping
        || generation == null
        || generation.backfillEpoch() != known.generation.backfillEpoch()) {
      View stopped = addView(generation == null ? known.generation : generation, known);
      stopped.stopping = true;
      loop.schedule(
          LeaseTimes.FENCE_NANOS,
          () -> {
            if (views.remove(viewId, stopped)) {
              viewsById.remove(viewId);
            }
            onChanged.run();
          });
    }
  }

  private View addView(ViewGeneration generation, @Nullable View replaced) {
    View view = new View(generation);
    views.put(generation.id(), view);
    viewsById.put(generation.id(), view);
    if (replaced != null) {
      view.evaluator = replaced.evaluator;
    } else {
      compilingCount++;
      compiler.compile(
          generation.definition(),
          transform -> {
            compilingCount--;
            View current = views.get(generation.id());
            if (current != null) {
              current.evaluator = transform.createEvaluator();
              onChanged.run();
            }
          });
    }
    return view;
  }
}
