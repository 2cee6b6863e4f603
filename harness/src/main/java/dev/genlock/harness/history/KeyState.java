package dev.genlock.harness.history;

import dev.genlock.harness.history.Operation.RowWrite;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One key of one source generation, as the promises define it.
 *
 * @param served the row or tombstone that reads return
 * @param written the winner of all writes and corrections, whatever the data versions. A version
 *     serves it if it is ordered after the version's as-of time, and otherwise its own row.
 * @param correctedRowsByVersion the corrections that replaced a version's own row
 * @param correctionNumber that of the newest correction that has taken effect
 * @param revocationNumber that of the newest correction that was ordered before the row that it
 *     replaced
 * @param erasureCount the erasures of the key that have taken effect
 * @param expiredThroughMicros the highest order time of a row that has expired
 */
record KeyState(
    Version version,
    @Nullable StoredRow served,
    @Nullable StoredRow written,
    Map<Integer, StoredRow> correctedRowsByVersion,
    long correctionNumber,
    long revocationNumber,
    int erasureCount,
    long expiredThroughMicros) {
  static final KeyState EMPTY =
      new KeyState(
          new Version(0, Long.MIN_VALUE, 0), null, null, Map.of(), 0, 0, 0, Long.MIN_VALUE);

  /** A served data version. {@code changeId} grows with each switch. */
  record Version(int number, long asOfMicros, int changeId) {}

  /**
   * A row with its position in the row order. A correction has the position of the row that it
   * replaced, if that is later than its own, but none in the future.
   *
   * @param correctionNumber the correction that gives it that position, or 0
   */
  record StoredRow(RowWrite row, long orderMicros, long correctionNumber) {
    private static final Comparator<StoredRow> ORDER =
        Comparator.comparingLong(StoredRow::orderMicros)
            .thenComparingLong(StoredRow::correctionNumber)
            .thenComparing(StoredRow::row, RowWrite.ORDER);

    StoredRow(RowWrite row) {
      this(row, row.eventTimeMicros(), 0);
    }

    boolean isErased() {
      return row.eventTimeMicros() == Long.MIN_VALUE;
    }
  }

  /** Returns the state after a write that no erasure or retention supersedes. */
  KeyState addWrite(StoredRow row) {
    return new KeyState(
        version,
        row.orderMicros > version.asOfMicros ? selectNewer(served, row) : served,
        selectNewer(written, row),
        correctedRowsByVersion,
        correctionNumber,
        revocationNumber,
        erasureCount,
        expiredThroughMicros);
  }

  KeyState addCorrection(RowWrite row, long number, long orderMicros) {
    boolean revokes = served != null && served.orderMicros > orderMicros;
    StoredRow stored = new StoredRow(row, orderMicros, number);
    Map<Integer, StoredRow> corrected = new HashMap<>(correctedRowsByVersion);
    if (orderMicros <= version.asOfMicros) {
      corrected.put(version.number, stored);
    }
    return new KeyState(
        version,
        stored,
        revokes ? stored : selectNewer(written, stored),
        corrected,
        number,
        revokes ? number : revocationNumber,
        erasureCount,
        expiredThroughMicros);
  }

  /**
   * Returns the state in which {@code next} is served, whose load gave the key {@code fileRow}. It
   * forgets the versions that no later switch restores, which would multiply the possible states.
   */
  KeyState switchVersion(Version next, @Nullable RowWrite fileRow, IntPredicate isRestoredLater) {
    Map<Integer, StoredRow> corrected = new HashMap<>(correctedRowsByVersion);
    corrected.keySet().removeIf(number -> !isRestoredLater.test(number));
    StoredRow row =
        servesWrittenRowIn(next)
            ? written
            : correctedRowsByVersion.getOrDefault(
                next.number, fileRow == null ? null : new StoredRow(fileRow));
    return new KeyState(
        next,
        row,
        written,
        corrected,
        correctionNumber,
        revocationNumber,
        erasureCount,
        expiredThroughMicros);
  }

  boolean servesWrittenRowIn(Version other) {
    return written != null && written.orderMicros > other.asOfMicros;
  }

  /** Returns the state without the rows that are dated up to {@code timeMicros}. */
  KeyState erase(int newErasureCount, long timeMicros) {
    Map<Integer, StoredRow> corrected = new HashMap<>();
    correctedRowsByVersion.forEach(
        (number, row) -> corrected.compute(number, (_, _) -> eraseRow(row, timeMicros)));
    return new KeyState(
        version,
        eraseRow(served, timeMicros),
        eraseRow(written, timeMicros),
        corrected,
        correctionNumber,
        revocationNumber,
        newErasureCount,
        expiredThroughMicros);
  }

  /**
   * Returns the state without the rows that are ordered up to {@code timeMicros}. The store forgets
   * an expired correction, so an earlier one that is still in flight can take effect.
   */
  KeyState expireThrough(long timeMicros) {
    boolean isServedKept = served != null && served.orderMicros > timeMicros;
    return new KeyState(
        version,
        isServedKept ? served : null,
        written != null && written.orderMicros > timeMicros ? written : null,
        correctedRowsByVersion,
        isServedKept ? correctionNumber : 0,
        revocationNumber,
        erasureCount,
        Math.max(expiredThroughMicros, timeMicros));
  }

  /**
   * Returns the state in which the version has lost {@code ownRow} to an earlier retention. An
   * older written row remains, because another version may have served it beyond that retention.
   */
  KeyState expireOwnRow(StoredRow ownRow) {
    return new KeyState(
        version,
        null,
        ownRow.equals(written) ? null : written,
        correctedRowsByVersion,
        0,
        revocationNumber,
        erasureCount,
        Math.max(expiredThroughMicros, ownRow.orderMicros));
  }

  /** Returns the state in which the written row that the as-of time hides has expired. */
  KeyState dropWrittenRow() {
    return new KeyState(
        version,
        served,
        null,
        correctedRowsByVersion,
        correctionNumber,
        revocationNumber,
        erasureCount,
        expiredThroughMicros);
  }

  /** Returns the state without its record of expired rows. */
  KeyState clearExpiry() {
    return new KeyState(
        version,
        served,
        written,
        correctedRowsByVersion,
        correctionNumber,
        revocationNumber,
        erasureCount,
        Long.MIN_VALUE);
  }

  /** An erased correction keeps a position that follows {@code timeMicros}. */
  private static @Nullable StoredRow eraseRow(@Nullable StoredRow stored, long timeMicros) {
    if (stored == null || stored.orderMicros <= timeMicros) {
      return null;
    }
    return stored.row.eventTimeMicros() > timeMicros
        ? stored
        : new StoredRow(
            new RowWrite(stored.row.key(), Long.MIN_VALUE, Long.MIN_VALUE, true),
            stored.orderMicros,
            stored.correctionNumber);
  }

  private static StoredRow selectNewer(@Nullable StoredRow stored, StoredRow row) {
    return stored == null || StoredRow.ORDER.compare(row, stored) > 0 ? row : stored;
  }
}
