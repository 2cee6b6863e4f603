package dev.genlock.client.connection;

import dev.genlock.core.image.TimeLimits;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Estimates cluster time from the replies to pings, and assigns created times. Thread-safe. */
public final class ClientClock {
  /** A wall clock that is within this of cluster time counts as correct. */
  public static final long MAX_CLOCK_SKEW_MICROS = TimeLimits.MAX_CLOCK_SKEW_MICROS;

  /** Monotonic clocks run within 1% of real time. */
  private static final long DRIFT_DIVISOR = 100;

  /** A reading of both local clocks. */
  public record Reading(long wallMicros, long monotonicMicros) {
    long getWallOffsetMicros() {
      return wallMicros - monotonicMicros;
    }
  }

  /**
   * Bounds on cluster time minus monotonic time, at the monotonic time {@code measuredMicros}.
   *
   * @param sent when the newest answered ping was sent
   */
  private record Offset(long lowerMicros, long upperMicros, long measuredMicros, Reading sent) {}

  private final EventLoop loop;
  private final ArrayDeque<CompletableFuture<Long>> pendingReservations = new ArrayDeque<>();
  private final long initialOffsetMicros;
  private long lastCreatedMicros;
  private volatile @Nullable Offset offset;

  ClientClock(EventLoop loop) {
    this.loop = loop;
    initialOffsetMicros = loop.getWallTimeMicros() - loop.getNanoTime() / 1000;
  }

  public Reading readLocalClocks() {
    return new Reading(loop.getWallTimeMicros(), loop.getNanoTime() / 1000);
  }

  /**
   * Takes a cluster time that a node read between {@code sent} and now. It narrows the earlier
   * bounds, so a late reply does not move the estimate back. If it contradicts them, it replaces
   * them. Loop only.
   */
  public void observeReply(long clusterTimeMicros, Reading sent) {
    long nowMicros = loop.getNanoTime() / 1000;
    Offset sample =
        new Offset(
            clusterTimeMicros - nowMicros,
            clusterTimeMicros - sent.monotonicMicros(),
            nowMicros,
            sent);
    Offset previous = offset;
    if (previous != null) {
      long driftMicros = (nowMicros - previous.measuredMicros()) / DRIFT_DIVISOR;
      long lowerMicros = Math.max(sample.lowerMicros(), previous.lowerMicros() - driftMicros);
      long upperMicros = Math.min(sample.upperMicros(), previous.upperMicros() + driftMicros);
      if (lowerMicros <= upperMicros) {
        sample = new Offset(lowerMicros, upperMicros, nowMicros, sent);
      }
    }
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      offset = sample;
      while (!pendingReservations.isEmpty()) {
        Long createdMicros = tryReserveCreatedTime();
        if (createdMicros == null) {
          break;
        }
        CompletableFuture<Long> reservation = pendingReservations.remove();
        completions.add(() -> reservation.complete(createdMicros));
      }
    }
    completions.forEach(Runnable::run);
  }

  /** Returns a lower bound of cluster time, or the wall clock before the first reply. */
  public long getClusterTimeMicros() {
    Offset current = offset;
    return loop.getNanoTime() / 1000
        + (current == null ? initialOffsetMicros : current.lowerMicros());
  }

  /**
   * Like {@link #getClusterTimeMicros}, but takes a new forward jump of the wall clock for a
   * suspension.
   */
  public long getMaxClusterTimeMicros() {
    Offset current = offset;
    Reading now = readLocalClocks();
    return current == null
        ? now.wallMicros()
        : now.monotonicMicros()
            + current.lowerMicros()
            + Math.max(0, computeJumpMicros(current, now));
  }

  private static long computeJumpMicros(Offset bounds, Reading now) {
    return now.getWallOffsetMicros() - bounds.sent().getWallOffsetMicros();
  }

  /** Returns the distance of the wall clock from the bounds, positive if it is ahead. */
  public long getSkewMicros() {
    Offset current = offset;
    return current == null ? 0 : computeSkewMicros(current, readLocalClocks());
  }

  private static long computeSkewMicros(Offset bounds, Reading now) {
    return Math.max(0, now.getWallOffsetMicros() - bounds.upperMicros())
        + Math.min(0, now.getWallOffsetMicros() - bounds.lowerMicros());
  }

  /**
   * Completes with a created time that is later than those of all earlier calls: at once, or on the
   * loop when a reply has measured cluster time again.
   */
  synchronized CompletableFuture<Long> reserveCreatedTime() {
    while (!pendingReservations.isEmpty() && pendingReservations.element().isDone()) {
      pendingReservations.remove();
    }
    Long createdMicros = pendingReservations.isEmpty() ? tryReserveCreatedTime() : null;
    if (createdMicros != null) {
      return CompletableFuture.completedFuture(createdMicros);
    }
    CompletableFuture<Long> reservation = new CompletableFuture<>();
    pendingReservations.add(reservation);
    return reservation;
  }

  /**
   * The wall clock is preferred unless the bounds prove it wrong, because the estimate lags by a
   * network delay. Returns null if the wall clock has jumped forward since they were measured:
   * after a step it is wrong, but after a suspension of the machine the bounds are.
   */
  private @Nullable Long tryReserveCreatedTime() {
    Offset current = offset;
    Reading now = readLocalClocks();
    long nowMicros = now.wallMicros();
    if (current != null) {
      if (computeJumpMicros(current, now) > MAX_CLOCK_SKEW_MICROS) {
        return null;
      }
      if (Math.abs(computeSkewMicros(current, now)) > MAX_CLOCK_SKEW_MICROS) {
        nowMicros = now.monotonicMicros() + current.lowerMicros();
      }
    }
    lastCreatedMicros = Math.max(lastCreatedMicros + 1, nowMicros);
    return lastCreatedMicros;
  }
}
