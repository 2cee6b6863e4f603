package dev.genlock.backup;

import java.util.concurrent.TimeUnit;

/** Backfills of any length end or fail, unless a shard is unavailable. Only that time counts. */
final class BackfillTimeout {
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private long availableNanos;

  BackfillTimeout(long nowNanos) {
    availableNanos = nowNanos;
  }

  boolean hasExpired(int unavailableShardCount, long nowNanos) {
    if (unavailableShardCount == 0) {
      availableNanos = nowNanos;
    }
    return nowNanos - availableNanos >= TIMEOUT_NANOS;
  }
}
