package dev.genlock.store.serving;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.security.Principal;
import dev.genlock.store.lease.Lease;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A route that the node may answer, in the form that the read path needs. */
final class ServingRoute {
  private static final int VIEW_LENGTH = 4;

  private static final int MASK_INDEX = 3;
  private static final VarHandle PROJECTORS =
      MethodHandles.arrayElementVarHandle(ViewProjector[].class);

  /**
   * The fields of each {@link View} and the mask of its projector, in one array to save cache
   * misses.
   */
  private final long[] views;

  /** For each view, the projector of the first mask that was read. Each element is set once. */
  private final @Nullable ViewProjector[] projectors;

  /** Returns the transform of a view id, or null until it is compiled. Thread-safe. */
  final IntFunction<@Nullable ViewTransform> transforms;

  /** Null for a view generation that is read without a manifest, which only an admin may do. */
  private final Principal.@Nullable RouteRoles roles;

  /** For each view, a mask of the features outside the manifest. Empty if nothing is withheld. */
  private final List<long[]> withheldFeatures;

  /** By source id. Empty unless the route reads several generations of one source. */
  final Map<Integer, SourceFamily> families;

  /** The last lease that admits the route, or null if the newest image admits it. */
  final @Nullable Lease lastLease;

  /** The cluster time of a recent read, shared by all routes of the manifest in its deployment. */
  final AtomicLong lastReadMicros;

  record View(
      int viewId,
      int sourceId,
      int groupingIndex,
      int keyspaceId,
      long backfillEpoch,
      BitSet withheldFeatures) {
    View(int viewId, int sourceId, int keyspaceId, long backfillEpoch) {
      this(viewId, sourceId, 0, keyspaceId, backfillEpoch, new BitSet());
    }
  }

  ServingRoute(
      List<View> routeViews,
      Map<Integer, SourceFamily> families,
      IntFunction<@Nullable ViewTransform> transforms,
      Principal.@Nullable RouteRoles roles,
      AtomicLong lastReadMicros) {
    views = new long[VIEW_LENGTH * routeViews.size()];
    projectors = new ViewProjector[routeViews.size()];
    int index = 0;
    boolean withholdsFeatures = false;
    for (View view : routeViews) {
      views[index] = (long) view.viewId << Integer.SIZE | Integer.toUnsignedLong(view.sourceId);
      views[index + 1] = (long) view.groupingIndex << Integer.SIZE | view.keyspaceId;
      views[index + 2] = view.backfillEpoch;
      index += VIEW_LENGTH;
      withholdsFeatures |= !view.withheldFeatures.isEmpty();
    }
    withheldFeatures =
        withholdsFeatures
            ? routeViews.stream().map(view -> view.withheldFeatures.toLongArray()).toList()
            : List.of();
    this.families = families;
    this.transforms = transforms;
    this.roles = roles;
    lastLease = null;
    this.lastReadMicros = lastReadMicros;
  }

  /** Copies a route that a new image no longer admits. */
  ServingRoute(ServingRoute route, Lease lastLease) {
    roles = route.roles;
    views = route.views;
    projectors = route.projectors;
    withheldFeatures = route.withheldFeatures;
    families = route.families;
    transforms = route.transforms;
    lastReadMicros = route.lastReadMicros;
    this.lastLease = lastLease;
  }

  /**
   * Returns whether the newest image no longer admits the route. Its views may then be stopped, so
   * a caller must not wait for them.
   */
  boolean isWithdrawn() {
    return lastLease != null;
  }

  int getViewCount() {
    return views.length / VIEW_LENGTH;
  }

  int getViewId(int viewIndex) {
    return (int) (views[VIEW_LENGTH * viewIndex] >> Integer.SIZE);
  }

  int getSourceId(int viewIndex) {
    return (int) views[VIEW_LENGTH * viewIndex];
  }

  int getGroupingIndex(int viewIndex) {
    return (int) (views[VIEW_LENGTH * viewIndex + 1] >> Integer.SIZE);
  }

  int getKeyspaceId(int viewIndex) {
    return (int) views[VIEW_LENGTH * viewIndex + 1];
  }

  long getBackfillEpoch(int viewIndex) {
    return views[VIEW_LENGTH * viewIndex + 2];
  }

  /**
   * Returns null unless the view's projector is that of {@code mask}, which is the only word of a
   * request's mask, or 0 for all features. Thread-safe.
   */
  @Nullable ViewProjector findProjector(int viewIndex, long mask) {
    ViewProjector projector = (ViewProjector) PROJECTORS.getAcquire(projectors, viewIndex);
    return views[VIEW_LENGTH * viewIndex + MASK_INDEX] == mask ? projector : null;
  }

  /** Sets the view's projector, unless it has one. Thread-safe. */
  void offerProjector(int viewIndex, long mask, ViewProjector projector) {
    if (projectors[viewIndex] == null) {
      synchronized (projectors) {
        if (projectors[viewIndex] == null) {
          views[VIEW_LENGTH * viewIndex + MASK_INDEX] = mask;
          PROJECTORS.setRelease(projectors, viewIndex, projector);
        }
      }
    }
  }

  /** Loads the route into the CPU cache. The result is meaningless, but the caller must use it. */
  long prefetchViews() {
    int last = views.length - 1;
    return last < 0
        ? 0
        : views[last / 4]
            + views[last / 2]
            + views[last - last / 4]
            + views[last]
            + (projectors[projectors.length - 1] == null ? 0 : 1)
            + lastReadMicros.getPlain();
  }

  boolean isReadableBy(Principal principal) {
    return roles == null ? principal.isAdmin() : principal.mayRead(roles);
  }

  /** Returns whether the manifest has all features of a {@linkplain ProjectorCache mask}. */
  boolean hasFeatures(int viewIndex, byte[] request, int maskOffset, int wordCount) {
    if (withheldFeatures.isEmpty()) {
      return true;
    }
    long[] withheld = withheldFeatures.get(viewIndex);
    for (int word = 0; word < Math.min(wordCount, withheld.length); word++) {
      if ((LittleEndian.getLong(request, maskOffset + word * Long.BYTES) & withheld[word]) != 0) {
        return false;
      }
    }
    return wordCount > 0 || withheld.length == 0;
  }
}
