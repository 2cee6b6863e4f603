package dev.genlock.store.replication;

/**
 * Says which entries get a visibility time when they are appended, and how they spread. Any value
 * is safe; only the simulator uses others than {@link #DEFAULT}. See
 * journal/scheduled-visibility.md.
 *
 * @param minPeerCount the entries of a shard with fewer peers are visible at once
 * @param minReplicationNanos so are those of a shard whose entries are usually decided sooner
 * @param extraLeadNanos added to every visibility time
 * @param maxFanOut the number of delayed replicas that get a shard's entries from its primary
 */
public record VisibilitySettings(
    int minPeerCount, long minReplicationNanos, long extraLeadNanos, int maxFanOut) {
  public static final VisibilitySettings DEFAULT = new VisibilitySettings(7, 3_000_000, 0);

  private static final int DEFAULT_FAN_OUT = 20;

  /** Uses the default fan-out. */
  public VisibilitySettings(int minPeerCount, long minReplicationNanos, long extraLeadNanos) {
    this(minPeerCount, minReplicationNanos, extraLeadNanos, DEFAULT_FAN_OUT);
  }

  public VisibilitySettings withMaxFanOut(int newMaxFanOut) {
    return new VisibilitySettings(minPeerCount, minReplicationNanos, extraLeadNanos, newMaxFanOut);
  }
}
