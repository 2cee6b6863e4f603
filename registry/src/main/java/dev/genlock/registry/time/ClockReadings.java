package dev.genlock.registry.time;

import static dev.genlock.registry.time.ClusterClock.UNKNOWN;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The recent readings of other processes' clocks. The processes of one machine share their wall
 * clock, and are recognized by their common monotonic clock.
 */
final class ClockReadings {
  private static final long MAX_ROUND_TRIP_MICROS = 400_000;
  private static final long LIFETIME_MICROS = 5_000_000;

  /** Covers the truncation of three times to microseconds. */
  private static final long ROUNDING_MICROS = 3;

  /** The clocks of a process, as offsets from the local monotonic clock. */
  record Reading(
      long monotonicOffset,
      long wallOffset,
      long clusterOffset,
      long roundTripMicros,
      long takenMicros) {
    static Reading createOwn(long wallOffset, long nowMicros) {
      return new Reading(0, wallOffset, UNKNOWN, 0, nowMicros);
    }

    private long getMinMonotonicOffset() {
      return monotonicOffset - roundTripMicros / 2 - ROUNDING_MICROS;
    }

    private long getMaxMonotonicOffset() {
      return monotonicOffset + roundTripMicros / 2 + ROUNDING_MICROS;
    }
  }

  private final Map<String, Reading> readingsByPeer = new LinkedHashMap<>();

  /** Keeps {@code reading} unless the earlier one of {@code peer} is more precise. */
  void addReading(String peer, Reading reading) {
    Reading previous = readingsByPeer.get(peer);
    // The error of a reading is half its round trip, and grows by the relative drift of 2%.
    boolean isLessPrecise =
        previous != null
            && reading.roundTripMicros
                > previous.roundTripMicros + (reading.takenMicros - previous.takenMicros) / 25;
    if (reading.roundTripMicros <= MAX_ROUND_TRIP_MICROS && !isLessPrecise) {
      readingsByPeer.put(peer, reading);
    }
  }

  void removeExpired(long nowMicros) {
    readingsByPeer.values().removeIf(reading -> nowMicros - reading.takenMicros > LIFETIME_MICROS);
  }

  Collection<Reading> getReadings() {
    return readingsByPeer.values();
  }

  /** Returns for each peer whether it has the local monotonic clock. */
  Map<String, Boolean> mapLocalPeers() {
    return Maps.transformValues(
        readingsByPeer,
        reading -> reading.getMinMonotonicOffset() <= 0 && reading.getMaxMonotonicOffset() >= 0);
  }

  /**
   * Returns the sorted wall offsets of each machine. Machines that booted within a round trip of
   * each other count as one, which only weakens their vote.
   */
  static List<List<Long>> groupByMachine(Reading own, Collection<Reading> others) {
    List<Reading> sorted = new ArrayList<>(others);
    sorted.add(own);
    sorted.sort(Comparator.comparingLong(Reading::getMinMonotonicOffset));
    List<List<Long>> machines = new ArrayList<>();
    long maxOffset = Long.MIN_VALUE;
    for (Reading reading : sorted) {
      if (reading.getMinMonotonicOffset() > maxOffset) {
        machines.add(new ArrayList<>());
        maxOffset = Long.MAX_VALUE;
      }
      machines.getLast().add(reading.wallOffset);
      maxOffset = Math.min(maxOffset, reading.getMaxMonotonicOffset());
    }
    machines.forEach(offsets -> offsets.sort(null));
    return machines;
  }
}
