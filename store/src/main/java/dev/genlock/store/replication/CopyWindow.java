package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of the snapshot chunks and catch-up entries that one shard loop has read for a
 * joiner, and that the joiner has not acknowledged. Both nodes keep them on the heap. Each joiner
 * has its own window, so a slow one delays no other. An empty window admits a message of any size.
 */
final class CopyWindow {
  private final EventLoop loop;
  private final long maxBytes;
  private final ArrayDeque<Reservation> waitingReservations = new ArrayDeque<>(0);
  private long reservedBytes;

  CopyWindow(EventLoop loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /** The part of the window that the outstanding message of one {@link PeerStream} takes. */
  final class Reservation {
    private int byteCount;
    private int requestedBytes;
    private @Nullable Runnable onGranted;

    /** Releases the previous message, and runs {@code task} in its turn, possibly inline. */
    void requestBytes(int estimatedBytes, Runnable task) {
      releaseBytes();
      requestedBytes = estimatedBytes;
      onGranted = task;
      if (waitingReservations.isEmpty() && hasRoom()) {
        grantRequest();
      } else {
        waitingReservations.add(this);
      }
    }

    boolean isWaiting() {
      return onGranted != null;
    }

    /** Replaces the estimate by the size of the message. */
    void setBytes(int newByteCount) {
      if (newByteCount < byteCount) {
        scheduleGrants();
      }
      reservedBytes += newByteCount - byteCount;
      byteCount = newByteCount;
    }

    /** Also cancels a waiting request. */
    void releaseBytes() {
      setBytes(0);
      if (isWaiting()) {
        onGranted = null;
        waitingReservations.remove(this);
        scheduleGrants();
      }
    }

    private boolean hasRoom() {
      return reservedBytes == 0 || reservedBytes + requestedBytes <= maxBytes;
    }

    private void grantRequest() {
      Runnable task = Objects.requireNonNull(onGranted);
      onGranted = null;
      setBytes(requestedBytes);
      task.run();
    }
  }

  /** Requests of other shards must not run inside the caller's handler. */
  private void scheduleGrants() {
    if (!waitingReservations.isEmpty()) {
      loop.execute(this::grantRequests);
    }
  }

  private void grantRequests() {
    while (!waitingReservations.isEmpty() && waitingReservations.getFirst().hasRoom()) {
      waitingReservations.removeFirst().grantRequest();
    }
  }
}
