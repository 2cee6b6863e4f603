package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Route;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Delays acknowledgements after a manifest was admitted again within the fence time of its
 * revocation, until that time has passed. Clients rely on this to report a fresh revocation without
 * asking the registry; see journal/revocation.md.
 *
 * <p>Every registry node keeps one. It sees a change only after its commit, so a new leader waits
 * at least as long as the old one would have.
 */
public final class AdmissionFence {
  private final EventLoop loop;

  /** The end of the fence time of each recent revocation, in ascending order. */
  private final SequencedMap<RouteKey, Long> endNanosByRoute = new LinkedHashMap<>();

  private long delayEndNanos;

  public AdmissionFence(EventLoop loop) {
    this.loop = loop;
    delayEndNanos = loop.getNanoTime();
  }

  /** Records the change of one deployment. Null means that it does not exist. */
  public void recordChange(String name, @Nullable Deployment before, @Nullable Deployment after) {
    long nowNanos = loop.getNanoTime();
    while (!endNanosByRoute.isEmpty() && nowNanos - endNanosByRoute.firstEntry().getValue() >= 0) {
      endNanosByRoute.pollFirstEntry();
    }
    for (Route route : before == null ? List.<Route>of() : before.routes()) {
      if (after == null || after.findRoute(route.manifestId()) == null) {
        endNanosByRoute.putLast(
            new RouteKey(name, route.manifestId()), nowNanos + LeaseTimes.FENCE_NANOS);
      }
    }
    for (Route route : after == null ? List.<Route>of() : after.routes()) {
      Long endNanos = endNanosByRoute.remove(new RouteKey(name, route.manifestId()));
      if (endNanos != null && endNanos - delayEndNanos > 0) {
        delayEndNanos = endNanos;
      }
    }
  }

  /** Records that a snapshot has replaced changes, any of which may be a recent revocation. */
  public void recordSnapshot() {
    delayEndNanos = loop.getNanoTime() + LeaseTimes.FENCE_NANOS;
  }

  /** Runs {@code acknowledge} once the changes that are applied now may be acknowledged. */
  void runWhenFenced(Runnable acknowledge) {
    long delayNanos = delayEndNanos - loop.getNanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, acknowledge);
    } else {
      acknowledge.run();
    }
  }
}
