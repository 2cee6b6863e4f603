package dev.genlock.store.replication;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Holds reads of pending rows until the replica has applied everything that was committed when they
 * arrived. A read is released when the entries that the log held then are applied, or when the
 * primary or the witnesses answer a query that was sent after the read arrived. All waiting reads
 * share one query. The witnesses are asked from the time that the primary is late until it answers.
 * Nobody is asked about an entry that the replica is about to apply at its scheduled time.
 */
final class ReadBarrier {
  private static final long NO_QUERY = 0;
  private static final int TIMEOUT_TICKS = 20;

  /** The primary is late if the same query is outstanding at two consecutive checks. */
  private static final long CHECK_INTERVAL_NANOS = 2_000_000;

  private final int shardId;
  private final ShardLog log;
  private final EntryVisibility visibility;
  private final ReplicaContext context;
  private final LongConsumer queryPrimary;
  private final LongConsumer queryWitnesses;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long outstandingQueryId = NO_QUERY;
  private long tickCount;
  private boolean isPrimaryLate;
  private boolean isCheckScheduled;

  /** {@code arrivalId} is smaller than the id of every query sent after the read arrived. */
  private record Waiter(
      long lastIndex, long arrivalId, long arrivalTick, Consumer<Boolean> callback) {}

  ReadBarrier(
      int shardId,
      ShardLog log,
      EntryVisibility visibility,
      ReplicaContext context,
      LongConsumer queryPrimary,
      LongConsumer queryWitnesses) {
    this.shardId = shardId;
    this.log = log;
    this.visibility = visibility;
    this.context = context;
    this.queryPrimary = queryPrimary;
    this.queryWitnesses = queryWitnesses;
  }

  void add(Consumer<Boolean> callback) {
    waiters.add(new Waiter(log.getLastIndex(), context.createId(), tickCount, callback));
    if (outstandingQueryId == NO_QUERY) {
      restartQuery();
    }
  }

  /** {@code isCurrent} says that no other replica can have applied more than this one. */
  void handleCommit(boolean isCurrent) {
    release(waiter -> isCurrent || waiter.lastIndex <= log.getCommitIndex(), true);
  }

  /** The commit index in the primary's reply to {@code queryId} has been applied. */
  void handlePrimaryReply(long queryId) {
    isPrimaryLate = false;
    completeQuery(queryId);
  }

  /**
   * The commit indexes in the replies of all witnesses to {@code queryId} have been applied.
   *
   * @param isPromised whether their promises cover later reads too
   */
  void handleWitnessReplies(long queryId, boolean isPromised) {
    context.metrics.witnessedReads.increment(
        release(_ -> isPromised, true) + completeQuery(queryId));
  }

  /** A new primary answers no query until its first entry has committed. */
  void handleNewTerm() {
    isPrimaryLate |= log.getLastIndex() > log.getCommitIndex();
    restartQuery();
  }

  void handleNewWitnesses() {
    if (isPrimaryLate) {
      restartQuery();
    }
  }

  void restartQuery() {
    if (waiters.isEmpty() || visibility.isApplyImminent()) {
      outstandingQueryId = NO_QUERY;
      return;
    }
    outstandingQueryId = context.createId();
    queryPrimary.accept(outstandingQueryId);
    if (isPrimaryLate) {
      queryWitnesses.accept(outstandingQueryId);
    } else if (!isCheckScheduled) {
      scheduleCheck(outstandingQueryId);
    }
  }

  void tick() {
    tickCount++;
    release(waiter -> tickCount - waiter.arrivalTick > TIMEOUT_TICKS, false);
    restartQuery();
  }

  void failAll() {
    release(_ -> true, false);
    outstandingQueryId = NO_QUERY;
  }

  private void scheduleCheck(long queryId) {
    isCheckScheduled = true;
    // The many readers of a relayed shard would ask together, and exhaust the witnesses' frames.
    long delayNanos = CHECK_INTERVAL_NANOS + context.links.estimateMulticastNanos(shardId) / 2;
    context.loop.schedule(delayNanos, () -> checkQuery(queryId));
  }

  private void checkQuery(long queryId) {
    isCheckScheduled = false;
    if (outstandingQueryId == queryId) {
      isPrimaryLate = true;
      restartQuery();
    } else if (outstandingQueryId != NO_QUERY) {
      scheduleCheck(outstandingQueryId);
    }
  }

  /** Returns the number of released reads. */
  private int completeQuery(long queryId) {
    if (!context.isOwnId(queryId)) {
      return 0;
    }
    int releasedCount = release(waiter -> waiter.arrivalId < queryId, true);
    if (queryId == outstandingQueryId) {
      restartQuery();
    }
    return releasedCount;
  }

  private int release(Predicate<Waiter> condition, boolean result) {
    int releasedCount = 0;
    for (; !waiters.isEmpty() && condition.test(waiters.getFirst()); releasedCount++) {
      waiters.removeFirst().callback.accept(result);
    }
    return releasedCount;
  }
}
