package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;

/**
 * Limits the bytes of the pages that the {@link SourceCopier}s of one shard loop have requested.
 * Pages share their links with the closures, so the limit follows the pages' round trip, and keeps
 * the queues on both nodes' links far shorter than a closure lasts. The windows of several loops or
 * nodes see the same queue, and so share a link.
 */
final class SourceCopyWindow {
  static final long TARGET_ROUND_TRIP_NANOS = DelayTimes.INTERVAL_NANOS * 3 / 4;

  /** Several pages are in flight, so that one silent donor does not stop the other copies. */
  private static final int PAGES_PER_WINDOW = 4;

  private static final int MIN_WINDOW_BYTES = 4 << 10;

  /** A window that was unused for this long says nothing about the link. */
  private static final long IDLE_TIMEOUT_NANOS = 1_000_000_000L;

  private final EventLoop loop;
  private final int maxPageBytes;
  private final ArrayDeque<Requester> waitingRequesters = new ArrayDeque<>();
  private double windowBytes = MIN_WINDOW_BYTES;
  private int reservedBytes;
  private long releasedNanos;

  interface Requester {
    /** Requests a page and later releases {@code reservation}, or returns false. */
    boolean tryRequestPage(Reservation reservation);
  }

  /** The part of the window that one page takes. */
  record Reservation(int byteCount, long startNanos) {}

  SourceCopyWindow(EventLoop loop, int maxPageBytes) {
    this.loop = loop;
    this.maxPageBytes = maxPageBytes;
    releasedNanos = loop.getNanoTime();
  }

  /** Calls {@code requester} in its turn, possibly inline. */
  void submit(Requester requester) {
    if (reservedBytes == 0 && loop.getNanoTime() - releasedNanos > IDLE_TIMEOUT_NANOS) {
      windowBytes = MIN_WINDOW_BYTES;
    }
    waitingRequesters.add(requester);
    startRequests();
  }

  /** Follows the arrival of a page of {@code receivedBytes}, or with 0 the end of the wait. */
  void release(Reservation reservation, int receivedBytes) {
    releasedNanos = loop.getNanoTime();
    reservedBytes -= reservation.byteCount;
    double ratio =
        (double) TARGET_ROUND_TRIP_NANOS / Math.max(1, releasedNanos - reservation.startNanos);
    // One round trip changes the window by that ratio, but at most doubles or halves it.
    double changeBytes =
        (Math.clamp(ratio, 0.5, 2) - 1) * (ratio < 1 ? reservation.byteCount : receivedBytes);
    windowBytes =
        Math.max(
            MIN_WINDOW_BYTES,
            Math.min(windowBytes + changeBytes, (double) PAGES_PER_WINDOW * maxPageBytes));
    startRequests();
  }

  private void startRequests() {
    int pageBytes =
        Math.min(maxPageBytes, Math.max(MIN_WINDOW_BYTES, (int) windowBytes / PAGES_PER_WINDOW));
    while (!waitingRequesters.isEmpty() && reservedBytes + pageBytes <= windowBytes) {
      Reservation reservation = new Reservation(pageBytes, loop.getNanoTime());
      if (waitingRequesters.removeFirst().tryRequestPage(reservation)) {
        reservedBytes += pageBytes;
      }
    }
  }
}
