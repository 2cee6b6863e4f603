package dev.genlock.gateway.http;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.concurrent.Semaphore;

/** Bounds the estimated heap use of the requests in progress. Thread-safe. */
public final class MemoryBudget {
  private static final int UNIT_BYTES = 1024;

  private final int capacityUnits;
  private final long maxRequestBytes;
  private final Semaphore availableUnits;

  MemoryBudget(long capacityBytes) {
    this(capacityBytes, Long.MAX_VALUE);
  }

  /** {@code maxRequestBytes} is the estimate above which a request cannot run even alone. */
  public MemoryBudget(long capacityBytes, long maxRequestBytes) {
    this.maxRequestBytes = maxRequestBytes;
    capacityUnits = Math.clamp(capacityBytes / UNIT_BYTES, 1, Integer.MAX_VALUE);
    availableUnits = new Semaphore(capacityUnits);
  }

  /** One request's share. It is used by one thread at a time. */
  public final class Reservation {
    private int units;

    /**
     * Raises the share to {@code byteCount}, or throws OVERLOADED. A share is capped at the whole
     * budget, so that any request within maxRequestBytes succeeds on an idle gateway.
     */
    public void growTo(long byteCount) {
      if (byteCount > maxRequestBytes) {
        throw GenlockException.limitExceeded(
            "the request needs about %d MiB of memory, but this gateway allows %d MiB; split it, or raise --memory"
                .formatted(byteCount >> 20, maxRequestBytes >> 20));
      }
      int requiredUnits = Math.clamp(Math.ceilDiv(byteCount, UNIT_BYTES), units, capacityUnits);
      if (!availableUnits.tryAcquire(requiredUnits - units)) {
        throw new GenlockException(
            ErrorCode.OVERLOADED, "the gateway's memory for requests in progress is in use; retry");
      }
      units = requiredUnits;
    }

    public void release() {
      availableUnits.release(units);
      units = 0;
    }
  }

  public Reservation createReservation() {
    return new Reservation();
  }
}
