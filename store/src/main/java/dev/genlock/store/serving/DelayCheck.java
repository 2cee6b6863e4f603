package dev.genlock.store.serving;

import dev.genlock.store.state.ReadSchedule;
import dev.genlock.store.state.ShardState;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the lookups of one request against the {@link ReadSchedule}s of its delayed shards. */
final class DelayCheck {
  private @Nullable ReadSchedule firstToExpire;
  private long arrivalNanos;

  void reset() {
    firstToExpire = null;
  }

  /** Returns whether the row cannot be read yet. */
  boolean holdsRow(
      ReadSchedule schedule,
      ShardState shard,
      int sourceId,
      long keyHash,
      Predicate<ShardState> isCaughtUp) {
    if (firstToExpire == null) {
      arrivalNanos = schedule.clock().getLeaseNanoTime();
    }
    if (firstToExpire == null || schedule.deadlineNanos() - firstToExpire.deadlineNanos() < 0) {
      firstToExpire = schedule;
    }
    return schedule.isUndecided(arrivalNanos, sourceId, keyHash)
        || (schedule.isDue(arrivalNanos, sourceId, keyHash) && !isCaughtUp.test(shard));
  }

  /** Must be called after the tables were found, because an expired replica may replace them. */
  boolean hasExpired() {
    return firstToExpire != null
        && firstToExpire.clock().getLeaseNanoTime() - firstToExpire.deadlineNanos() >= 0;
  }
}
