package dev.genlock.registry.time;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Derives cluster time from the wall clocks of the registry nodes, and advances it on the local
 * monotonic clock. A sole registry node also reads the store nodes' wall clocks.
 *
 * <p>With three or more readings it follows their median, which one wrong clock cannot move out of
 * the range of the right ones. With two it follows the one near its present value. While both are,
 * the store nodes' clocks choose between them, which exposes one that drifts. Otherwise it stays
 * between them. With one of several it runs free. It steps forwards, and corrects backwards by
 * running at half speed, so it never decreases.
 */
public final class ClusterClock {
  /** The value of a time that is not known yet. */
  public static final long UNKNOWN = Long.MIN_VALUE;

  /** Two clocks agree if they differ by at most this. */
  private static final long AGREEMENT_MICROS = 200_000;

  private static final long MAX_ROUND_TRIP_MICROS = 400_000;
  private static final long READING_LIFETIME_MICROS = 5_000_000;

  /** The clocks of a peer, as offsets from the local monotonic clock. */
  private record Reading(
      long wallOffset, long clusterOffset, long roundTripMicros, long takenMicros) {}

  private final EventLoop loop;
  private final BooleanSupplier isOnlyClock;
  private final long startNanos;
  private final Map<String, Reading> readings = new LinkedHashMap<>();
  private final Map<String, Reading> tieBreakers = new LinkedHashMap<>();
  private long offsetMicros = UNKNOWN;
  private long minimumTimeMicros = UNKNOWN;
  private long adjustedMicros;
  private long suspendedNanos;

  /** The monotonic time of a forward jump of the wall clock that may have been a suspension. */
  private long jumpMicros = UNKNOWN;

  /** While {@code isOnlyClock} is true, no readings can be had and the own wall clock decides. */
  public ClusterClock(EventLoop loop, BooleanSupplier isOnlyClock) {
    this.loop = loop;
    this.isOnlyClock = isOnlyClock;
    this.startNanos = loop.getNanoTime();
    this.suspendedNanos = loop.getSuspendedNanos();
  }

  public boolean isKnown() {
    return offsetMicros != UNKNOWN;
  }

  /**
   * Returns whether the time is known, and omits no suspension of this machine. A suspension looks
   * like a step of the wall clock, so only later readings tell them apart.
   */
  public boolean confirmTime() {
    long previousSuspendedNanos = suspendedNanos;
    suspendedNanos = loop.getSuspendedNanos();
    if ((suspendedNanos - previousSuspendedNanos) / 1000 > AGREEMENT_MICROS) {
      jumpMicros = getMonotonicMicros();
    }
    if (isKnown() && jumpMicros != UNKNOWN) {
      adjust();
      jumpMicros = isJumpResolved() ? UNKNOWN : jumpMicros;
    }
    return isKnown() && jumpMicros == UNKNOWN;
  }

  private boolean isJumpResolved() {
    List<Reading> later =
        readings.values().stream()
            .filter(reading -> reading.takenMicros - reading.roundTripMicros > jumpMicros)
            .toList();
    return loop.getWallTimeMicros() - getTimeMicros() <= AGREEMENT_MICROS
        || later.stream().anyMatch(r -> Math.abs(r.wallOffset - offsetMicros) <= AGREEMENT_MICROS)
        || (!later.isEmpty() && later.size() == readings.size());
  }

  /** Returns the cluster time, or {@link #UNKNOWN} until enough clocks have agreed. */
  public long getTimeMicros() {
    if (!isKnown()) {
      return UNKNOWN;
    }
    minimumTimeMicros = Math.max(minimumTimeMicros, getMonotonicMicros() + offsetMicros);
    return minimumTimeMicros;
  }

  /** Keeps the clock at or after the time of a committed log entry. */
  public void observeCommittedTime(long timeMicros) {
    if (timeMicros <= minimumTimeMicros) {
      // A time that this clock has shown must not undo a later correction.
      return;
    }
    minimumTimeMicros = timeMicros;
    if (isKnown()) {
      offsetMicros = Math.max(offsetMicros, timeMicros - getMonotonicMicros());
    }
  }

  /** Records the answer to a request that was sent at {@code sentNanos}. */
  public void recordReading(
      String peer, long sentNanos, long wallTimeMicros, long clusterTimeMicros) {
    putReading(readings, peer, sentNanos, wallTimeMicros, clusterTimeMicros);
  }

  /** Returns whether this clock has the reading of exactly one other. */
  public boolean needsTieBreakers() {
    return isKnown() && readings.size() == 1;
  }

  /** Like {@link #recordReading}, for a clock that may share a machine with a registry node. */
  public void recordTieBreaker(String nodeId, long sentNanos, long wallTimeMicros) {
    putReading(tieBreakers, nodeId, sentNanos, wallTimeMicros, UNKNOWN);
  }

  private void putReading(
      Map<String, Reading> target,
      String peer,
      long sentNanos,
      long wallTimeMicros,
      long clusterTimeMicros) {
    long nowMicros = getMonotonicMicros();
    long roundTripMicros = (loop.getNanoTime() - sentNanos) / 1000;
    Reading previous = target.get(peer);
    // The error of a reading is half its round trip, and grows by the relative drift of 2%.
    boolean lessPrecise =
        previous != null
            && roundTripMicros > previous.roundTripMicros + (nowMicros - previous.takenMicros) / 25;
    if (roundTripMicros > MAX_ROUND_TRIP_MICROS || lessPrecise) {
      return;
    }
    long midpointMicros = nowMicros - roundTripMicros / 2;
    long clusterOffset =
        clusterTimeMicros == UNKNOWN ? UNKNOWN : clusterTimeMicros - midpointMicros;
    target.put(
        peer,
        new Reading(wallTimeMicros - midpointMicros, clusterOffset, roundTripMicros, nowMicros));
  }

  /** Moves the clock towards the recent readings. */
  public void adjust() {
    long nowMicros = getMonotonicMicros();
    for (Map<String, Reading> group : List.of(readings, tieBreakers)) {
      group.values().removeIf(r -> nowMicros - r.takenMicros > READING_LIFETIME_MICROS);
    }
    List<Long> offsets = new ArrayList<>();
    offsets.add(loop.getWallTimeMicros() - nowMicros);
    readings.values().forEach(reading -> offsets.add(reading.wallOffset));
    Collections.sort(offsets);
    if (isKnown()) {
      long slowestOffset = offsetMicros - (nowMicros - adjustedMicros) / 2;
      offsetMicros = Math.max(chooseOffset(offsets), slowestOffset);
    } else {
      offsetMicros = chooseInitialOffset(offsets);
      if (isKnown()) {
        offsetMicros = Math.max(minimumTimeMicros, nowMicros + offsetMicros) - nowMicros;
      }
    }
    adjustedMicros = nowMicros;
  }

  private long chooseInitialOffset(List<Long> offsets) {
    long lower = offsets.get((offsets.size() - 1) / 2);
    long upper = offsets.get(offsets.size() / 2);
    if (offsets.size() >= 3
        || isOnlyClock.getAsBoolean()
        || (offsets.size() == 2 && upper - lower <= AGREEMENT_MICROS)) {
      return lower + (upper - lower) / 2;
    }
    return readings.values().stream().mapToLong(Reading::clusterOffset).max().orElse(UNKNOWN);
  }

  private long chooseOffset(List<Long> offsets) {
    if (offsets.size() == 1 && !isOnlyClock.getAsBoolean()) {
      return offsetMicros;
    }
    long lower = offsets.get((offsets.size() - 1) / 2);
    long upper = offsets.get(offsets.size() / 2);
    boolean lowerAgrees = Math.abs(lower - offsetMicros) <= AGREEMENT_MICROS;
    boolean upperAgrees = Math.abs(upper - offsetMicros) <= AGREEMENT_MICROS;
    if (lowerAgrees != upperAgrees) {
      return lowerAgrees ? lower : upper;
    }
    return Math.clamp(lowerAgrees ? breakTie(offsets) : offsetMicros, lower, upper);
  }

  /**
   * Returns the median of {@code offsets} and the tie-breakers that is nearest the present offset.
   */
  private long breakTie(List<Long> offsets) {
    List<Long> all =
        Stream.concat(offsets.stream(), tieBreakers.values().stream().map(Reading::wallOffset))
            .sorted()
            .toList();
    return Math.clamp(
        offsetMicros,
        all.get((all.size() - 1) / 2).longValue(),
        all.get(all.size() / 2).longValue());
  }

  private long getMonotonicMicros() {
    return (loop.getNanoTime() - startNanos) / 1000;
  }
}
