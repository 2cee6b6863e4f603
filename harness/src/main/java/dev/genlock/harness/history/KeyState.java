package dev.genlock.harness.history;

import dev.genlock.harness.history.DataCall.Correction;
import dev.genlock.harness.history.DataCall.StreamRecord;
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
 * @param erasureCount the erasures of the key that have taken effect
 * @param expiredThroughMicros the highest order time of a row that has expired
 */
record KeyState(
    Version version,
    @Nullable StoredRow served,
    @Nullable StoredRow written,
    Map<Integer, StoredRow> correctedRowsByVersion,
    int erasureCount,
    long expiredThroughMicros) {
  static final KeyState EMPTY =
      new KeyState(new Version(0, Long.MIN_VALUE, 0), null, null, Map.of(), 0, Long.MIN_VALUE);

  /** A served data version. {@code changeId} grows with each switch. */
  record Version(int number, long asOfMicros, int changeId) {}

  /**
   * A row with its position in the row order.
   *
   * @param correctionNumber 0 unless it is a correction
   * @param record null unless it has stream origin
   */
  record StoredRow(
      RowWrite row, long orderMicros, long correctionNumber, @Nullable StreamRecord record) {
    private static final Comparator<StoredRow> ORDER =
        Comparator.comparingLong(StoredRow::orderMicros)
            .thenComparingLong(StoredRow::correctionNumber)
            .thenComparing(
                StoredRow::record,
                Comparator.nullsFirst(
                    Comparator.comparingLong(StreamRecord::tieValue)
                        .thenComparingLong(StreamRecord::offset)))
            .thenComparing(StoredRow::row, RowWrite.ORDER);

    StoredRow(RowWrite row) {
      this(row, row.eventTimeMicros(), 0, null);
    }

    /** A stream row is ordered at the last microsecond of its millisecond. */
    StoredRow(RowWrite row, StreamRecord record) {
      this(row, Math.floorDiv(record.orderMicros(), 1000) * 1000 + 999, 0, record);
    }

    StoredRow(Correction correction) {
      this(correction.row(), correction.orderMicros(), correction.number(), null);
    }

    boolean isErased() {
      return row.eventTimeMicros() == Long.MIN_VALUE;
    }

    boolean isOrderedAfter(StoredRow other) {
      return ORDER.compare(this, other) > 0;
    }

    /** Returns the earliest time of an erasure that removes the row's values. */
    long getErasableMicros() {
      return truncateStreamTime(Math.min(row.eventTimeMicros(), orderMicros));
    }

    private long truncateStreamTime(long micros) {
      return record == null || micros == Long.MIN_VALUE
          ? micros
          : Math.floorDiv(micros, 1000) * 1000;
    }
  }

  /** Returns the state after a write or correction that no erasure or retention supersedes. */
  KeyState addWrite(StoredRow row) {
    boolean isLate = row.orderMicros <= version.asOfMicros;
    StoredRow nextServed = isLate && row.correctionNumber == 0 ? served : selectNewer(served, row);
    Map<Integer, StoredRow> corrected = correctedRowsByVersion;
    if (isLate && nextServed != null && !nextServed.equals(served)) {
      corrected = new HashMap<>(correctedRowsByVersion);
      corrected.put(version.number, nextServed);
    }
    return new KeyState(
        version,
        nextServed,
        selectNewer(written, row),
        corrected,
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
    return new KeyState(next, row, written, corrected, erasureCount, expiredThroughMicros);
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
        newErasureCount,
        expiredThroughMicros);
  }

  /** Returns the state without the rows that are ordered up to {@code timeMicros}. */
  KeyState expireThrough(long timeMicros) {
    boolean isServedKept = served != null && served.orderMicros > timeMicros;
    return new KeyState(
        version,
        isServedKept ? served : null,
        written != null && written.orderMicros > timeMicros ? written : null,
        correctedRowsByVersion,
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
        erasureCount,
        Math.max(expiredThroughMicros, ownRow.orderMicros));
  }

  /** Returns the state in which the written row that the as-of time hides has expired. */
  KeyState dropWrittenRow() {
    return new KeyState(
        version, served, null, correctedRowsByVersion, erasureCount, expiredThroughMicros);
  }

  /** Returns the state without its record of expired rows. */
  KeyState clearExpiry() {
    return new KeyState(
        version, served, written, correctedRowsByVersion, erasureCount, Long.MIN_VALUE);
  }

  /** An erased row keeps a position that follows {@code timeMicros}. */
  private static @Nullable StoredRow eraseRow(@Nullable StoredRow stored, long timeMicros) {
    if (stored == null || stored.truncateStreamTime(stored.orderMicros) <= timeMicros) {
      return null;
    }
    return stored.getErasableMicros() > timeMicros
        ? stored
        : new StoredRow(
            new RowWrite(stored.row.key(), Long.MIN_VALUE, Long.MIN_VALUE, true),
            stored.orderMicros,
            stored.correctionNumber,
            stored.record);
  }

  private static StoredRow selectNewer(@Nullable StoredRow stored, StoredRow row) {
    return stored == null || row.isOrderedAfter(stored) ? row : stored;
  }
}
