package dev.genlock.core.image;

/** The division of a store node's table memory, which the registry and the node both apply. */
public final class MemoryLimits {
  /**
   * Backfills, loads, rollbacks and reshards fail when a node's tables reach this share of its
   * limit. The rest is reserved for streams.
   */
  public static final double BACKGROUND_FRACTION = 0.9;

  private MemoryLimits() {}
}
