package dev.genlock.store.state;

import dev.genlock.protocol.transport.EventLoop;
import java.util.List;

/**
 * When the tables of a delayed shard may be read. Times are on the lease clock of {@code clock}.
 *
 * @param deadlineNanos from then on, an entry that this replica lacks may be visible
 * @param batches the keys of the unapplied entries, in log order
 * @param undecided the keys of the entries of which no voter knows whether they have committed
 * @param isVoter true for a voter, whose tables are ahead. It holds every read, and then the reply
 *     until its rows are {@linkplain InvisibleWrites visible}.
 */
public record ReadSchedule(
    EventLoop clock, long deadlineNanos, List<Batch> batches, Batch undecided, boolean isVoter) {
  private static final long FOREVER_NANOS = Long.MAX_VALUE / 4;

  /** Keys whose stored rows may be outdated from {@code earliestNanos} on. */
  public record Batch(PendingKeys keys, long earliestNanos) {
    static final Batch EMPTY = new Batch(PendingKeys.NONE, 0);
  }

  /** Returns the schedule of a replica that answers no reads. */
  public static ReadSchedule createExpired(EventLoop clock) {
    return new ReadSchedule(
        clock, clock.getLeaseNanoTime() - FOREVER_NANOS, List.of(), Batch.EMPTY, false);
  }

  public static ReadSchedule createForVoter(EventLoop clock) {
    return new ReadSchedule(
        clock, clock.getLeaseNanoTime() + FOREVER_NANOS, List.of(), Batch.EMPTY, true);
  }

  /** Returns whether a read that arrived by {@code nowNanos} must wait for an unapplied entry. */
  public boolean isDue(long nowNanos, int sourceId, long keyHash) {
    for (int index = 0;
        index < batches.size() && nowNanos - batches.get(index).earliestNanos >= 0;
        index++) {
      if (batches.get(index).keys.contains(sourceId, keyHash)) {
        return true;
      }
    }
    return isVoter;
  }

  /** Returns whether the row cannot be read until the shard commits again. */
  public boolean isUndecided(long nowNanos, int sourceId, long keyHash) {
    return nowNanos - undecided.earliestNanos >= 0 && undecided.keys.contains(sourceId, keyHash);
  }
}
