package dev.genlock.store.state;

import java.util.ArrayList;
import java.util.List;

/**
 * The rows that a delayed shard's voter has applied before their visibility time. Times are on its
 * monotonic clock.
 *
 * @param baseVisibleNanos the time by which the entries before {@code writes} are visible
 * @param writes in log order
 */
public record InvisibleWrites(long baseVisibleNanos, List<Write> writes) {
  /** The keys of one entry, which is visible by {@code visibleNanos}. */
  public record Write(PendingKeys keys, long visibleNanos) {}

  /** Adds {@code write}, and omits those that are visible at {@code nowNanos}. */
  public InvisibleWrites withWrite(Write write, long nowNanos) {
    List<Write> kept = new ArrayList<>(writes);
    kept.add(write);
    kept.removeIf(other -> nowNanos - other.visibleNanos >= 0);
    return new InvisibleWrites(baseVisibleNanos, kept);
  }

  /** Returns the time by which the row, as this voter has it, is visible. */
  public long getVisibleNanos(int sourceId, long keyHash) {
    for (Write write : writes.reversed()) {
      if (write.keys.contains(sourceId, keyHash)) {
        return write.visibleNanos;
      }
    }
    return baseVisibleNanos;
  }
}
