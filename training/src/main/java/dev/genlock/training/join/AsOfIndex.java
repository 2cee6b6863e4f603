package dev.genlock.training.join;

import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.RowTrailer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each (key, time) lookup, the newest source row that was visible at that time, in one
 * unordered pass over the history and with memory for the lookups only.
 *
 * <p>Each key owns a range of slots, sorted by time. A history row is offered to the first slot
 * that can see it, which keeps the greatest offer. {@link #finish} takes the running maximum over
 * each range. Rows rank by {@link Layer}, {@link RowPosition} and index in the files. SQL's ASOF
 * JOIN cannot do this: rows are ordered by event time but become visible in another order.
 */
final class AsOfIndex {
  /**
   * Ranks the rows of snapshots, each of which replaces all that became visible before it.
   *
   * @param precedence orders layers of equal {@code visibleFromMicros}
   */
  record Layer(long asOfMicros, long visibleFromMicros, int precedence) {
    /** The rows that are in no snapshot. They count if they are dated after its as-of time. */
    static final Layer NONE = new Layer(Long.MIN_VALUE, Long.MIN_VALUE, 0);
  }

  private record Row(byte[] bytes, Layer layer, long fileIndex, RowPosition position) {
    Row(byte[] bytes, int length, Layer layer, long fileIndex) {
      this(bytes, layer, fileIndex, RowPosition.read(bytes, 0, length));
    }

    long getOrderMicros() {
      return position.orderMicros();
    }
  }

  private final KeyDictionary keyIds;
  private final int[] firstSlotByKeyId;
  private final long[] slotTimes;
  private final int[] slotByLookup;
  private final AtomicReferenceArray<@Nullable Row> writtenRows;
  private final AtomicReferenceArray<@Nullable Row> snapshotRows;

  AsOfIndex(int lookupCount, IntFunction<byte[]> getKey, IntToLongFunction getTimeMicros) {
    int[] keyIdByLookup = new int[lookupCount];
    keyIds = new KeyDictionary(lookupCount);
    Arrays.setAll(keyIdByLookup, lookup -> keyIds.addKey(getKey.apply(lookup)));
    // A counting sort: each entry moves from the end of its key's range to the start.
    firstSlotByKeyId = new int[keyIds.getKeys().size() + 1];
    for (int keyId : keyIdByLookup) {
      firstSlotByKeyId[keyId]++;
    }
    Arrays.parallelPrefix(firstSlotByKeyId, Integer::sum);
    slotTimes = new long[lookupCount];
    for (int lookup = 0; lookup < lookupCount; lookup++) {
      slotTimes[--firstSlotByKeyId[keyIdByLookup[lookup]]] = getTimeMicros.applyAsLong(lookup);
    }
    for (int keyId = 0; keyId < keyIds.getKeys().size(); keyId++) {
      Arrays.sort(slotTimes, firstSlotByKeyId[keyId], firstSlotByKeyId[keyId + 1]);
    }
    slotByLookup = new int[lookupCount];
    Arrays.setAll(
        slotByLookup, lookup -> findSlot(keyIdByLookup[lookup], getTimeMicros.applyAsLong(lookup)));
    writtenRows = new AtomicReferenceArray<>(lookupCount);
    snapshotRows = new AtomicReferenceArray<>(lookupCount);
  }

  /** Returns the key's first slot whose time is at least {@code micros}, or -1. */
  private int findSlot(int keyId, long micros) {
    int low = firstSlotByKeyId[keyId];
    int high = firstSlotByKeyId[keyId + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (slotTimes[middle] < micros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < firstSlotByKeyId[keyId + 1] ? low : -1;
  }

  /** Offers the first {@code length} bytes of {@code row}, and copies them if kept. Thread-safe. */
  void offerRow(
      byte[] key, long visibleFromMicros, Layer layer, long position, byte[] row, int length) {
    AtomicReferenceArray<@Nullable Row> rows =
        layer.equals(Layer.NONE) ? writtenRows : snapshotRows;
    int keyId = keyIds.findId(key);
    int slot = keyId == KeyDictionary.ABSENT ? -1 : findSlot(keyId, visibleFromMicros);
    while (slot >= 0) {
      Row current = rows.get(slot);
      if (!isGreater(new Row(row, length, layer, position), current)
          || rows.compareAndSet(
              slot, current, new Row(Arrays.copyOf(row, length), length, layer, position))) {
        return;
      }
    }
  }

  /** Like {@link #offerRow}, for every key. */
  void offerRowToAllKeys(long visibleFromMicros, Layer layer, byte[] row, int length) {
    keyIds.getKeys().forEach(key -> offerRow(key, visibleFromMicros, layer, 0, row, length));
  }

  /**
   * Must be called once, after the last {@link #offerRow}.
   *
   * @param corrections in the order of their effect. The key and visibility time of each must be
   *     among the lookups.
   * @param revokesRow matches the corrections that replaced a row dated in the future
   */
  void finish(List<HistoryRow> corrections, Predicate<HistoryRow> revokesRow) {
    Map<Integer, List<HistoryRow>> correctionsBySlot =
        corrections.stream()
            .collect(
                Collectors.groupingBy(
                    correction ->
                        findSlot(
                            keyIds.findId(correction.key()), correction.getVisibleFromMicros())));
    int correctionCount = 0;
    for (int keyId = 0; keyId < keyIds.getKeys().size(); keyId++) {
      for (int slot = firstSlotByKeyId[keyId]; slot < firstSlotByKeyId[keyId + 1]; slot++) {
        if (slot > firstSlotByKeyId[keyId]) {
          keepGreater(writtenRows, slot, writtenRows.get(slot - 1));
          keepGreater(snapshotRows, slot, snapshotRows.get(slot - 1));
        }
        for (HistoryRow correction : correctionsBySlot.getOrDefault(slot, List.of())) {
          applyCorrection(slot, correction, ++correctionCount, revokesRow.test(correction));
        }
      }
    }
  }

  /**
   * As in a store, a correction ranks just above the row that it replaces, and no lower than its
   * arrival if it revokes that row.
   */
  private void applyCorrection(int slot, HistoryRow correction, int number, boolean revokesRow) {
    Row served = findServedRow(slot);
    long orderMicros =
        Math.max(
            revokesRow ? correction.getVisibleFromMicros() : correction.getEventMicros(),
            served == null ? Long.MIN_VALUE : served.getOrderMicros());
    byte[] row = correction.bytes();
    byte[] ordered = RowTrailer.setTrailer(row, 0, row.length, orderMicros, number);
    RowPosition position = RowPosition.read(ordered, 0, ordered.length);
    keepGreater(writtenRows, slot, new Row(row, Layer.NONE, 0, position));
    Row loaded = snapshotRows.get(slot);
    if (loaded != null && orderMicros <= loaded.layer().asOfMicros()) {
      keepGreater(snapshotRows, slot, new Row(row, loaded.layer(), 0, position));
    }
  }

  private static void keepGreater(
      AtomicReferenceArray<@Nullable Row> rows, int slot, @Nullable Row row) {
    if (row != null && isGreater(row, rows.get(slot))) {
      rows.setPlain(slot, row);
    }
  }

  private static boolean isGreater(Row row, @Nullable Row other) {
    return other == null || compareRows(row, other) > 0;
  }

  private static int compareRows(Row row, Row other) {
    int order = Long.compare(row.layer().visibleFromMicros(), other.layer().visibleFromMicros());
    order =
        order != 0 ? order : Integer.compare(row.layer().precedence(), other.layer().precedence());
    order = order != 0 ? order : row.position().compareIgnoringContent(other.position());
    return order != 0 ? order : Long.compare(row.fileIndex(), other.fileIndex());
  }

  byte @Nullable [] findRow(int lookup) {
    Row served = findServedRow(slotByLookup[lookup]);
    return served == null ? null : served.bytes();
  }

  private @Nullable Row findServedRow(int slot) {
    Row written = writtenRows.get(slot);
    Row loaded = snapshotRows.get(slot);
    return written != null
            && (loaded == null || written.getOrderMicros() > loaded.layer().asOfMicros())
        ? written
        : loaded;
  }
}
