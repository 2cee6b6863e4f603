package dev.genlock.store.serving;

import dev.genlock.core.image.Route;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cluster time of a recent read of each manifest of each deployment. It outlives the route that
 * was read, because it protects the deployment from deletion. Owned by the node loop.
 */
final class LastReadTimes {
  private final Map<String, Map<String, AtomicLong>> timesByDeployment = new HashMap<>();

  /** Returns the time that the read loops set. */
  AtomicLong getTime(String deployment, String manifestId) {
    return timesByDeployment
        .computeIfAbsent(deployment, _ -> new HashMap<>(2))
        .computeIfAbsent(manifestId, _ -> new AtomicLong());
  }

  /** Returns the time of each manifest that was read, which may be revoked since. */
  Map<String, Long> listTimes(String deployment) {
    Map<String, Long> times = new TreeMap<>();
    timesByDeployment
        .getOrDefault(deployment, Map.of())
        .forEach(
            (id, time) -> {
              if (time.get() != 0) {
                times.put(id, time.get());
              }
            });
    return times;
  }

  /** Keeps the manifests of the given routes, and the one that was read last. */
  void retainManifests(String deployment, List<Route> admitted, List<Route> withdrawn) {
    Map<String, AtomicLong> times = timesByDeployment.get(deployment);
    if (times != null && times.size() > admitted.size() + withdrawn.size()) {
      Set<String> ids = new HashSet<>();
      admitted.forEach(route -> ids.add(route.manifestId()));
      withdrawn.forEach(route -> ids.add(route.manifestId()));
      listTimes(deployment).entrySet().stream()
          .max(Map.Entry.comparingByValue())
          .ifPresent(last -> ids.add(last.getKey()));
      times.keySet().retainAll(ids);
    }
  }

  void removeDeployment(String deployment) {
    timesByDeployment.remove(deployment);
  }
}
