package dev.genlock.client.write;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of unacknowledged writes. Sources with few of them have a reserve, so that one
 * source whose rows are saved slowly does not stop the writes of the others. Thread-safe.
 */
public final class WriteBuffer {
  public static final long MAX_BYTES = 64 << 20;

  private static final long RESERVE_BYTES = 16 << 20;

  /** A source may use the reserve while it holds at most this many bytes. */
  private static final long MAX_RESERVE_BYTES_PER_SOURCE = 2 << 20;

  private final Map<Integer, Long> bytesBySourceId = new HashMap<>();
  private long totalBytes;

  /** If the buffer is full, it blocks with {@code waitForSpace} and throws OVERLOADED without. */
  synchronized void reserveSpace(int sourceId, int byteCount, boolean waitForSpace) {
    // Every buffered call is saved or times out, so the wait is bounded.
    while (!hasSpace(sourceId, byteCount)) {
      if (!waitForSpace) {
        throw new GenlockException(
            ErrorCode.OVERLOADED,
            "the client holds %d bytes of unacknowledged writes; the limit is %d"
                .formatted(totalBytes, MAX_BYTES));
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new GenlockException(ErrorCode.UNAVAILABLE, "interrupted before the write", e);
      }
    }
    totalBytes += byteCount;
    bytesBySourceId.merge(sourceId, (long) byteCount, Long::sum);
  }

  synchronized void releaseSpace(int sourceId, int byteCount) {
    totalBytes -= byteCount;
    bytesBySourceId.computeIfPresent(
        sourceId, (id, bytes) -> bytes == byteCount ? null : bytes - byteCount);
    notifyAll();
  }

  private boolean hasSpace(int sourceId, int byteCount) {
    long sourceBytes = bytesBySourceId.getOrDefault(sourceId, 0L) + byteCount;
    long limit = MAX_BYTES + (sourceBytes <= MAX_RESERVE_BYTES_PER_SOURCE ? RESERVE_BYTES : 0);
    return totalBytes == 0 || totalBytes + byteCount <= limit;
  }
}
