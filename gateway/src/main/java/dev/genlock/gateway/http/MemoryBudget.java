package dev.genlock.gateway.http;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.concurrent.Semaphore;

/**
 * Bounds the estimated heap use of the requests in progress. Large requests leave an eighth of the
 * capacity to the small ones, so they cannot make the gateway refuse those. Writes of rows, which
 * can wait for a shard until their timeout, leave a quarter to the other requests, and large writes
 * an eighth of the rest to small writes. All writes together leave an eighth to other requests.
 * Thread-safe.
 */
public final class MemoryBudget {
  private static final int UNIT_BYTES = 1024;

  private final int maxSmallUnits;
  private final int maxWriteShareUnits;
  private final long maxRequestBytes;
  private final Pool requests;
  private final Pool writes;

  MemoryBudget(long capacityBytes) {
    this(capacityBytes, Long.MAX_VALUE);
  }

  /** {@code maxRequestBytes} is the estimate above which a request cannot run even alone. */
  public MemoryBudget(long capacityBytes, long maxRequestBytes) {
    this.maxRequestBytes = maxRequestBytes;
    int capacityUnits = Math.clamp(capacityBytes / UNIT_BYTES, 1, Integer.MAX_VALUE);
    maxSmallUnits = capacityUnits / 128;
    requests = new Pool(capacityUnits);
    writes = new Pool(capacityUnits - capacityUnits / 4);
    maxWriteShareUnits =
        requests.maxLargeUnits - (capacityUnits - capacityUnits / 4 - writes.maxLargeUnits);
  }

  /** One request's share. It is used by one thread at a time. */
  public final class Reservation {
    private long estimatedBytes;
    private long addedBytes;
    private int units;
    private int writeUnits;
    private boolean isWrite;

    /**
     * The part of {@link #units} that this write leaves to small writes, but to no large request.
     */
    private int sharedUnits;

    /** Counts the share, now and as it grows, against the part for writes, or throws OVERLOADED. */
    public void markAsWrite() {
      isWrite = true;
      acquireUnits();
    }

    /**
     * Raises the estimate to {@code byteCount}, or throws OVERLOADED. A share is capped at the part
     * for large requests, so that any request within maxRequestBytes succeeds on an idle gateway.
     */
    public void growTo(long byteCount) {
      estimatedBytes = Math.max(estimatedBytes, byteCount);
      acquireUnits();
    }

    /** Like {@link #growTo}, for {@code byteCount} bytes that the estimate does not cover. */
    public void addBytes(long byteCount) {
      addedBytes += byteCount;
      acquireUnits();
    }

    private void acquireUnits() {
      long byteCount = estimatedBytes + addedBytes;
      if (byteCount > maxRequestBytes) {
        throw GenlockException.limitExceeded(
            "the request needs about %d MiB of memory, but this gateway allows %d MiB; split it, or raise --memory"
                .formatted(Math.ceilDiv(byteCount, 1 << 20), maxRequestBytes >> 20));
      }
      if (isWrite) {
        writeUnits = writes.growShare(writeUnits, byteCount);
      }
      units = requests.growShare(units, byteCount);
      if (isWrite && units > maxWriteShareUnits) {
        requests.availableUnits.release(units - maxWriteShareUnits - sharedUnits);
        sharedUnits = units - maxWriteShareUnits;
      }
    }

    public void release() {
      if (isWrite) {
        writes.releaseShare(writeUnits, 0);
      }
      requests.releaseShare(units, sharedUnits);
      isWrite = false;
      writeUnits = 0;
      sharedUnits = 0;
      units = 0;
      estimatedBytes = 0;
      addedBytes = 0;
    }
  }

  /** A capacity of which the large shares get at most seven eighths. */
  private final class Pool {
    private final int maxLargeUnits;
    private final Semaphore availableUnits;
    private final Semaphore availableLargeUnits;

    Pool(int capacityUnits) {
      maxLargeUnits = capacityUnits - capacityUnits / 8;
      availableUnits = new Semaphore(capacityUnits);
      availableLargeUnits = new Semaphore(maxLargeUnits);
    }

    /** Returns the new size of a share of {@code units}, or throws OVERLOADED. */
    int growShare(int units, long byteCount) {
      int requiredUnits = Math.clamp(Math.ceilDiv(byteCount, UNIT_BYTES), units, maxLargeUnits);
      int addedLargeUnits = getLargeUnits(requiredUnits) - getLargeUnits(units);
      if (addedLargeUnits > 0 && !availableLargeUnits.tryAcquire(addedLargeUnits)) {
        throw createOverloadError();
      }
      if (requiredUnits > units && !availableUnits.tryAcquire(requiredUnits - units)) {
        availableLargeUnits.release(addedLargeUnits);
        throw createOverloadError();
      }
      return requiredUnits;
    }

    void releaseShare(int units, int sharedUnits) {
      availableUnits.release(units - sharedUnits);
      if (units > maxSmallUnits) {
        availableLargeUnits.release(units);
      }
    }

    private int getLargeUnits(int units) {
      return units > maxSmallUnits ? units : 0;
    }
  }

  private static GenlockException createOverloadError() {
    return new GenlockException(
        ErrorCode.OVERLOADED, "the gateway's memory for requests in progress is in use; retry");
  }

  public Reservation createReservation() {
    return new Reservation();
  }
}
