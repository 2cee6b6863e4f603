package dev.genlock.gateway.read;

import dev.genlock.core.error.GenlockException;

/** The limits of a read whose reply spells out every value, status and event time. */
public final class ReadLimits {
  private static final int MAX_VALUE_COUNT = 1_000_000;
  static final int MAX_REPLY_SIZE = 128 << 20;

  /** Covers a scalar in the store's reply, and three copies of its JSON with status and time. */
  private static final long HEAP_BYTES_PER_VALUE = 200;

  private ReadLimits() {}

  /** Returns an estimate of the heap that the reply takes, or throws LIMIT_EXCEEDED. */
  public static long estimateReplyBytes(int vectorCount, int featureCount) {
    if ((long) vectorCount * featureCount > MAX_VALUE_COUNT) {
      throw GenlockException.limitExceeded(
          "%d entities with %d features each exceed the limit of %d values"
              .formatted(vectorCount, featureCount, MAX_VALUE_COUNT));
    }
    return (vectorCount + 1L) * featureCount * HEAP_BYTES_PER_VALUE;
  }

  /** Throws LIMIT_EXCEEDED if a partly encoded reply of {@code byteCount} bytes is too large. */
  public static void checkReplySize(long byteCount) {
    if (byteCount > MAX_REPLY_SIZE) {
      throw GenlockException.limitExceeded(
          "the reply exceeds " + MAX_REPLY_SIZE + " bytes; request fewer entities");
    }
  }
}
