package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;

/**
 * The promises of one commit witness to the readers that poll it: for a time it records no decision
 * up to the end of the reader's log, and commits no such log as a new primary.
 */
final class CommitPromises {
  static final long MAX_PROMISE_NANOS = 250_000_000;

  private final EventLoop loop;
  private long promisedIndex;
  private long promiseEndNanos;
  private long refusalEndNanos;

  CommitPromises(EventLoop loop) {
    this.loop = loop;
    promiseEndNanos = loop.getNanoTime();
    refusalEndNanos = promiseEndNanos;
  }

  /** Returns the duration that is promised from now for the log up to {@code index}, or 0. */
  long grantPromise(long index, long requestedNanos) {
    long nowNanos = loop.getNanoTime();
    if (requestedNanos <= 0 || nowNanos - refusalEndNanos < 0) {
      return 0;
    }
    long durationNanos = Math.min(requestedNanos, MAX_PROMISE_NANOS);
    boolean hasEnded = nowNanos - promiseEndNanos >= 0;
    promisedIndex = hasEnded ? index : Math.max(promisedIndex, index);
    if (nowNanos + durationNanos - promiseEndNanos > 0) {
      promiseEndNanos = nowNanos + durationNanos;
    }
    return durationNanos;
  }

  /**
   * Returns whether a promise forbids committing the log that ends at {@code index}. If so, new
   * promises are refused for long enough that the commit can be repeated.
   */
  boolean deferCommit(long index) {
    if (index > promisedIndex || loop.getNanoTime() - promiseEndNanos >= 0) {
      return false;
    }
    refusalEndNanos = promiseEndNanos + MAX_PROMISE_NANOS;
    return true;
  }
}
