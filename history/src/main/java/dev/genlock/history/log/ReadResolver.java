package dev.genlock.history.log;

import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Adds definitions to the logged reads of one manifest. Thread-safe. */
public final class ReadResolver {
  /** Only unusual selections of features exceed it. */
  private static final int MAX_CACHED_VIEW_COUNT = 4096;

  private final Manifest manifest;
  private final Map<LoggedRead.View, ServedView> views = new ConcurrentHashMap<>();

  public ReadResolver(Manifest manifest) {
    this.manifest = manifest;
  }

  public ServedRead resolveRead(LoggedRead read) {
    if (views.size() > MAX_CACHED_VIEW_COUNT) {
      views.clear();
    }
    return new ServedRead(
        manifest,
        read,
        read.views().stream()
            .map(view -> views.computeIfAbsent(view, _ -> new ServedView(manifest, view)))
            .toList());
  }
}
