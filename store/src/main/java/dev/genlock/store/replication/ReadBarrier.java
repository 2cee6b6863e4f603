package dev.genlock.store.replication;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Holds reads of pending rows until the replica has applied everything that was committed when they
 * arrived. A read is released when the entries that the log held then are applied, or when the
 * primary answers a commit query that was sent after the read arrived. All waiting reads share one
 * query.
 */
final class ReadBarrier {
  private static final int TIMEOUT_TICKS = 20;
  private static final long NO_QUERY = 0;

  private final ShardLog log;
  private final ReplicaContext context;
  private final LongConsumer sendQuery;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long outstandingQueryId = NO_QUERY;
  private long tickCount;

  /** {@code arrivalId} is smaller than the id of every query sent after the read arrived. */
  private record Waiter(
      long lastIndex, long arrivalId, long arrivalTick, Consumer<Boolean> callback) {}

  ReadBarrier(ShardLog log, ReplicaContext context, LongConsumer sendQuery) {
    this.log = log;
    this.context = context;
    this.sendQuery = sendQuery;
  }

  void add(Consumer<Boolean> callback) {
    waiters.add(new Waiter(log.getLastIndex(), context.createId(), tickCount, callback));
    if (outstandingQueryId == NO_QUERY) {
      restartQuery();
    }
  }

  void handleCommit(boolean leading) {
    release(waiter -> leading || waiter.lastIndex <= log.getCommitIndex(), true);
  }

  /** The commit index in the reply to {@code queryId} has been applied. */
  void handleReply(long queryId) {
    // An id outside this range was issued by another process.
    if (queryId <= outstandingQueryId) {
      release(waiter -> waiter.arrivalId < queryId, true);
    }
    if (queryId == outstandingQueryId) {
      restartQuery();
    }
  }

  void restartQuery() {
    outstandingQueryId = waiters.isEmpty() ? NO_QUERY : context.createId();
    if (outstandingQueryId != NO_QUERY) {
      sendQuery.accept(outstandingQueryId);
    }
  }

  void tick() {
    tickCount++;
    release(waiter -> tickCount - waiter.arrivalTick > TIMEOUT_TICKS, false);
    restartQuery();
  }

  void failAll() {
    release(_ -> true, false);
  }

  private void release(Predicate<Waiter> condition, boolean result) {
    while (!waiters.isEmpty() && condition.test(waiters.getFirst())) {
      waiters.removeFirst().callback.accept(result);
    }
  }
}
