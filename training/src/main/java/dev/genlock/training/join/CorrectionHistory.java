package dev.genlock.training.join;

import dev.genlock.core.image.TimeLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The corrections of one source, and the rows that they revoke: those that were still dated in the
 * future when they were corrected, and their replays.
 *
 * <p>Only releases before 0.4.0 acknowledged such a correction. A store now makes it wait until the
 * row's time has passed, so its created time shows which rule applied.
 */
final class CorrectionHistory {
  private record KeyAndTime(ByteBuffer key, long eventMicros) {
    KeyAndTime(HistoryRow row) {
      this(ByteBuffer.wrap(row.key()), row.getEventMicros());
    }
  }

  private record Arrival(ByteBuffer key, long createdMicros) {}

  private final Collection<HistoryRow> corrections;

  /** For each key and visibility time, the latest created time of a correction. */
  private final Map<ByteBuffer, NavigableMap<Long, Long>> createdTimesByKey = new HashMap<>();

  private final Map<KeyAndTime, List<HistoryRow>> deferredRows = new HashMap<>();

  private final Set<KeyAndTime> revokedCorrections = new HashSet<>();

  CorrectionHistory(Collection<HistoryRow> corrections) {
    this.corrections = corrections;
    for (HistoryRow row : corrections) {
      createdTimesByKey
          .computeIfAbsent(ByteBuffer.wrap(row.key()), _ -> new TreeMap<>())
          .merge(row.getVisibleFromMicros(), row.getCreatedMicros(), Math::max);
    }
    corrections.stream()
        .filter(this::isRevoked)
        .map(KeyAndTime::new)
        .forEach(revokedCorrections::add);
  }

  /** Returns the corrections that are not revoked, in the order of their effect. */
  List<HistoryRow> listCorrections() {
    return corrections.stream()
        .filter(row -> !isRevoked(row))
        .sorted(
            Comparator.comparingLong(HistoryRow::getVisibleFromMicros)
                .thenComparingLong(HistoryRow::getCreatedMicros)
                .thenComparingLong(HistoryRow::getEventMicros)
                .thenComparingLong(HistoryRow::position))
        .toList();
  }

  boolean mayRevoke(HistoryRow row) {
    return !corrections.isEmpty() && streamCreatedTimes(row).findAny().isPresent();
  }

  /**
   * Holds {@code row} until all rows of its key and event time are known, unless it replays a
   * revoked correction.
   */
  synchronized void deferRow(HistoryRow row) {
    KeyAndTime identity = new KeyAndTime(row);
    if (!revokedCorrections.contains(identity)) {
      deferredRows.computeIfAbsent(identity, _ -> new ArrayList<>()).add(row);
    }
  }

  synchronized List<HistoryRow> listUnrevokedRows() {
    return deferredRows.values().stream()
        .filter(rows -> rows.stream().noneMatch(this::isRevoked))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Matches the corrections that were the first to revoke a row. A store drops the replay of a
   * revoked row, so no later correction finds it. Must be called after the last {@link #deferRow}.
   */
  synchronized Predicate<HistoryRow> findRevokingCorrections() {
    List<HistoryRow> originalRows = new ArrayList<>(corrections);
    for (List<HistoryRow> rows : deferredRows.values()) {
      originalRows.add(
          Collections.min(rows, Comparator.comparingLong(HistoryRow::getCreatedMicros)));
    }
    Set<Arrival> arrivals = new HashSet<>();
    for (HistoryRow row : originalRows) {
      streamCreatedTimes(row)
          .filter(micros -> row.getCreatedMicros() < micros)
          .min(Comparator.naturalOrder())
          .ifPresent(micros -> arrivals.add(new Arrival(ByteBuffer.wrap(row.key()), micros)));
    }
    return row ->
        arrivals.contains(new Arrival(ByteBuffer.wrap(row.key()), row.getCreatedMicros()));
  }

  private boolean isRevoked(HistoryRow row) {
    return streamCreatedTimes(row).anyMatch(micros -> row.getCreatedMicros() < micros);
  }

  /** Returns the created times of the corrections for which {@code row} is a future row. */
  private Stream<Long> streamCreatedTimes(HistoryRow row) {
    NavigableMap<Long, Long> times = createdTimesByKey.get(ByteBuffer.wrap(row.key()));
    return times == null
        ? Stream.empty()
        : times
            .subMap(row.getEventMicros() - TimeLimits.MAX_FUTURE_MICROS, row.getEventMicros())
            .values()
            .stream();
  }
}
