package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.CheckpointMarker.Kind;
import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.protocol.serving.ClientReply.StoredTimes;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders a record without a value, whose timestamp has only milliseconds, by offset among the rows
 * of its key within that millisecond. Not thread-safe.
 *
 * <p>Such a delete, and each row that follows it in its millisecond, is created at its {@link
 * DecodedRow#offsetMicros}, which exceeds the created times of all earlier records. So the times of
 * a stored row tell on which side of the delete it lies, in a replay too, and the entries here are
 * a cache of the store. See journal/kafka-ordering.md.
 */
final class DeleteOrderTracker {
  static final int MAX_BYTES = 16 << 20;
  private static final long MICROS_PER_MILLI = 1000;

  /** Approximates the heap that the map takes for each key. */
  private static final int ENTRY_BYTES = 200;

  /**
   * The record of a key and millisecond that wins so far.
   *
   * @param statedMicros the created time before it was raised, or the minimum for a delete
   * @param isOrdered whether it is a delete, or follows one of its millisecond
   */
  private record Winner(
      long eventMicros, long createdMicros, long statedMicros, boolean isOrdered) {
    boolean precedesInMillisecond(DecodedRow row) {
      return createdMicros < row.offsetMicros()
          && roundDown(eventMicros) == roundDown(row.getEventMicros());
    }

    boolean supersedesRecord(@Nullable Winner other) {
      return other == null
          || eventMicros > other.eventMicros
          || (eventMicros == other.eventMicros && createdMicros > other.createdMicros);
    }
  }

  /** The greatest of some time among all records, and among those that the cache lacks. */
  private static final class TimeBound {
    private long maxMicros;
    private long maxEvictedMicros;

    TimeBound(List<CreatedTimeBase> savedBases, Kind kind) {
      CheckpointMarker.decodeMarkers(savedBases, kind)
          .forEach(saved -> addTime(saved.value(), true));
    }

    void addTime(long timeMicros, boolean isEvicted) {
      maxMicros = Math.max(maxMicros, timeMicros);
      if (isEvicted) {
        maxEvictedMicros = Math.max(maxEvictedMicros, timeMicros);
      }
    }
  }

  private record CacheKey(ByteBuffer key, long millisecondMicros) {}

  private final SequencedMap<CacheKey, Winner> winners = new LinkedHashMap<>();
  private final int maxByteCount;
  private final TimeBound fractionalEventTimes;
  private final TimeBound deleteTimes;
  private final TimeBound flaggedDeleteTimes;
  private long byteCount;

  /** {@code savedBases} include those of other writers, whose records may have left the log. */
  DeleteOrderTracker(List<CreatedTimeBase> savedBases, int maxByteCount) {
    this.maxByteCount = maxByteCount;
    fractionalEventTimes = new TimeBound(savedBases, Kind.MAX_EVENT_TIME);
    deleteTimes = new TimeBound(savedBases, Kind.MAX_DELETE_TIME);
    flaggedDeleteTimes = new TimeBound(savedBases, Kind.MAX_FLAGGED_DELETE_TIME);
  }

  /** Returns the values that a checkpoint must keep for the whole topic. */
  Map<Kind, Long> getMarkerValues() {
    return Map.of(
        Kind.MAX_EVENT_TIME, fractionalEventTimes.maxMicros,
        Kind.MAX_DELETE_TIME, deleteTimes.maxMicros,
        Kind.MAX_FLAGGED_DELETE_TIME, flaggedDeleteTimes.maxMicros);
  }

  /**
   * Sets the times with which {@code rows} are saved.
   *
   * @param store returns the stored times of keys, after all earlier batches are saved
   */
  void orderRows(
      List<DecodedRow> rows, Function<List<ByteBuffer>, Map<ByteBuffer, StoredTimes>> store) {
    List<ByteBuffer> keys =
        rows.stream().filter(this::mayFollowEvictedRecord).map(DecodedRow::key).distinct().toList();
    Map<ByteBuffer, StoredTimes> storedTimes = keys.isEmpty() ? Map.of() : store.apply(keys);
    rows.forEach(row -> orderRow(row, storedTimes.get(row.key())));
    evictEntries();
  }

  /** Caches a row that an earlier process saved. Its neighbours may have left the log. */
  void observeSavedRow(DecodedRow row) {
    raiseBounds(orderRow(row, null), true);
    evictEntries();
  }

  private boolean mayFollowEvictedRecord(DecodedRow row) {
    return switch (row.kind()) {
      case DELETE -> row.getEventMicros() < fractionalEventTimes.maxEvictedMicros;
      case ROW_WITH_CREATED_TIME ->
          Math.max(roundDown(row.getEventMicros()), row.getCreatedMicros())
              <= deleteTimes.maxEvictedMicros;
      case ROW -> false;
    };
  }

  private Winner orderRow(DecodedRow row, @Nullable StoredTimes stored) {
    CacheKey cacheKey = new CacheKey(row.key(), roundDown(row.getEventMicros()));
    Winner cached = winners.get(cacheKey);
    Winner previous = findPredecessor(row, cached, stored);
    long eventMicros = row.getEventMicros();
    long statedMicros = row.getCreatedMicros();
    Winner next;
    if (row.kind() == DecodedRow.Kind.DELETE) {
      eventMicros = previous == null ? eventMicros : previous.eventMicros();
      next = new Winner(eventMicros, row.offsetMicros(), Long.MIN_VALUE, true);
    } else if (previous != null
        && previous.isOrdered()
        && (eventMicros > previous.eventMicros() || statedMicros >= previous.statedMicros())) {
      next = new Winner(eventMicros, row.offsetMicros(), statedMicros, true);
    } else {
      next = new Winner(eventMicros, statedMicros, statedMicros, false);
    }
    row.setTimes(next.eventMicros(), next.createdMicros());
    if (row.kind() != DecodedRow.Kind.DELETE && row.isTombstone()) {
      flaggedDeleteTimes.addTime(next.createdMicros(), false);
    }
    // Every later delete supersedes an unordered row of a whole millisecond without an entry.
    if (next.supersedesRecord(cached)
        && (cached != null || next.isOrdered() || eventMicros != roundDown(eventMicros))) {
      raiseBounds(next, false);
      if (winners.putLast(cacheKey, next) == null) {
        byteCount += row.key().capacity() + ENTRY_BYTES;
      }
    }
    return next;
  }

  /** Returns the winner among the earlier records of the key and millisecond of {@code row}. */
  private @Nullable Winner findPredecessor(
      DecodedRow row, @Nullable Winner cached, @Nullable StoredTimes stored) {
    Winner previous = cached != null && cached.precedesInMillisecond(row) ? cached : null;
    if (stored == null) {
      return previous;
    }
    long createdMicros = stored.createdMicros();
    boolean isDelete =
        stored.isTombstone()
            && createdMicros <= deleteTimes.maxEvictedMicros
            && createdMicros > flaggedDeleteTimes.maxMicros;
    Winner saved = new Winner(stored.eventMicros(), createdMicros, Long.MIN_VALUE, isDelete);
    return (isDelete || row.kind() == DecodedRow.Kind.DELETE)
            && saved.precedesInMillisecond(row)
            && saved.supersedesRecord(previous)
        ? saved
        : previous;
  }

  private void evictEntries() {
    while (byteCount > maxByteCount) {
      Map.Entry<CacheKey, Winner> eldest = winners.pollFirstEntry();
      byteCount -= eldest.getKey().key().capacity() + ENTRY_BYTES;
      raiseBounds(eldest.getValue(), true);
    }
  }

  private void raiseBounds(Winner winner, boolean isEvicted) {
    if (winner.eventMicros() != roundDown(winner.eventMicros())) {
      fractionalEventTimes.addTime(winner.eventMicros(), isEvicted);
    }
    if (winner.statedMicros() == Long.MIN_VALUE) {
      deleteTimes.addTime(winner.createdMicros(), isEvicted);
    }
  }

  /** Returns the first microsecond of the millisecond of {@code timeMicros}. */
  private static long roundDown(long timeMicros) {
    return timeMicros - Math.floorMod(timeMicros, MICROS_PER_MILLI);
  }
}
