package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.DeploymentDelta;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.RouteChanges;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.registry.host.CatalogHost;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Delays acknowledgements after a manifest was admitted again before its revocation was fenced,
 * until it is. Clients rely on this to report a fresh revocation without asking the registry; see
 * journal/revocation.md. Every registry node keeps one, so that a new leader waits too.
 */
public final class AdmissionFence {
  private static final long POLL_INTERVAL_NANOS = 20_000_000L;

  private final CatalogHost host;

  /** The epoch of each revocation that may not be fenced, in ascending order. */
  private final SequencedMap<RouteKey, Long> epochsByRoute = new LinkedHashMap<>();

  private long awaitedEpoch;

  public AdmissionFence(CatalogHost host) {
    this.host = host;
  }

  /** Records {@code delta}, which changes the {@code previous} deployments at {@code epoch}. */
  public void recordChanges(long epoch, Map<String, Deployment> previous, DeploymentDelta delta) {
    while (!epochsByRoute.isEmpty()
        && epochsByRoute.firstEntry().getValue() <= host.getFencedEpoch()) {
      epochsByRoute.pollFirstEntry();
    }
    for (String name : delta.removed()) {
      Deployment before = previous.get(name);
      recordChange(epoch, name, before, RouteChanges.between(before, null));
    }
    for (Deployment after : delta.updated()) {
      Deployment before = previous.get(after.name());
      recordChange(epoch, after.name(), before, RouteChanges.between(before, after));
    }
    for (DeploymentDelta.Edit edit : delta.edits()) {
      recordChange(epoch, edit.name(), previous.get(edit.name()), edit.routes());
    }
  }

  private void recordChange(
      long epoch, String name, @Nullable Deployment before, RouteChanges changes) {
    for (Route route : changes.listRemoved(before)) {
      if (changes.added().stream().map(Route::manifestId).noneMatch(route.manifestId()::equals)) {
        epochsByRoute.putLast(new RouteKey(name, route.manifestId()), epoch);
      }
    }
    for (Route route : changes.added()) {
      Long revokedEpoch = epochsByRoute.remove(new RouteKey(name, route.manifestId()));
      if (revokedEpoch != null) {
        awaitedEpoch = Math.max(awaitedEpoch, revokedEpoch);
      }
    }
  }

  /** Records that a snapshot has replaced changes, any of which may be a recent revocation. */
  public void recordSnapshot() {
    awaitedEpoch = host.getImage().epoch();
  }

  /** Runs {@code acknowledge} once the changes that are applied now may be acknowledged. */
  void runWhenFenced(Runnable acknowledge) {
    runWhenFenced(awaitedEpoch, acknowledge);
  }

  private void runWhenFenced(long epoch, Runnable acknowledge) {
    if (host.getFencedEpoch() >= epoch) {
      acknowledge.run();
    } else {
      host.getLoop().schedule(POLL_INTERVAL_NANOS, () -> runWhenFenced(epoch, acknowledge));
    }
  }
}
