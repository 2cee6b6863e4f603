package dev.genlock.registry.placement;

import java.util.List;

/**
 * The result of a planning pass. A shard is in {@code cacheChanges} if it keeps its voters and
 * primary.
 */
public record TargetChanges(List<TargetChange> changes, List<CacheChange> cacheChanges) {
  static final TargetChanges NONE = new TargetChanges(List.of(), List.of());

  public boolean isEmpty() {
    return changes.isEmpty() && cacheChanges.isEmpty();
  }
}
