package dev.genlock.store.serving;

import dev.genlock.store.state.ReadSchedule;
import dev.genlock.store.state.ShardState;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the lookups of one request against the {@link ReadSchedule}s of its delayed shards. */
final class DelayCheck {
  private @Nullable ReadSchedule firstToExpire;
  private long arrivalNanos;
  private final List<VoterRow> voterRows = new ArrayList<>();

  /** A row of a voter, which may be ahead of its visibility time. */
  record VoterRow(ShardState shard, int sourceId, long keyHash) {}

  /** Returns for how long a reply must be withheld. Must be called after the rows were read. */
  static long computeWithheldNanos(List<VoterRow> rows, long nowNanos) {
    VarHandle.loadLoadFence();
    long withheldNanos = 0;
    for (VoterRow row : rows) {
      long visibleNanos = row.shard.getInvisibleWrites().getVisibleNanos(row.sourceId, row.keyHash);
      withheldNanos = Math.max(withheldNanos, visibleNanos - nowNanos);
    }
    return withheldNanos;
  }

  List<VoterRow> copyVoterRows() {
    return List.copyOf(voterRows);
  }

  void reset() {
    if (firstToExpire != null) {
      voterRows.clear();
    }
    firstToExpire = null;
  }

  /** Returns whether the row cannot be read yet. */
  boolean holdsRow(
      ReadSchedule schedule,
      ShardState shard,
      int sourceId,
      long keyHash,
      Predicate<ShardState> isCaughtUp) {
    if (schedule.isVoter()) {
      voterRows.add(new VoterRow(shard, sourceId, keyHash));
    }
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
