package dev.genlock.store.replication;

/**
 * Says which entries get a visibility time when they are appended. Any value is safe; only the
 * simulator uses others than {@link #DEFAULT}. See journal/scheduled-visibility.md.
 *
 * @param minPeerCount the entries of a shard with fewer peers are visible at once
 * @param minReplicationNanos so are those of a shard whose entries are usually decided sooner
 * @param extraLeadNanos added to every visibility time
 */
public record VisibilitySettings(int minPeerCount, long minReplicationNanos, long extraLeadNanos) {
  public static final VisibilitySettings DEFAULT = new VisibilitySettings(7, 3_000_000, 0);
}
