package dev.genlock.training.join;

import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.RowTrailer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  /** {@code isTied} means that it has beaten a row with other values only by {@code fileIndex}. */
  private record Row(
      byte[] bytes, Layer layer, long fileIndex, RowPosition position, boolean isTied) {
    Row(byte[] bytes, Layer layer, long fileIndex, RowPosition position) {
      this(bytes, layer, fileIndex, position, false);
    }

    Row(byte[] bytes, Layer layer, long fileIndex) {
      this(bytes, layer, fileIndex, RowPosition.read(bytes, 0, bytes.length));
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

  /**
   * For each slot, at most the order time of its written row, so that most offers lose without
   * reading that row. The last element belongs to no slot.
   */
  private final AtomicLongArray minWrittenOrderTimes;

  /** Several threads call {@code getTimeMicros}. */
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
    IntStream.range(0, keyIds.getKeys().size())
        .parallel()
        .forEach(id -> Arrays.sort(slotTimes, firstSlotByKeyId[id], firstSlotByKeyId[id + 1]));
    slotByLookup = new int[lookupCount];
    Arrays.parallelSetAll(
        slotByLookup, lookup -> findSlot(keyIdByLookup[lookup], getTimeMicros.applyAsLong(lookup)));
    writtenRows = new AtomicReferenceArray<>(lookupCount);
    snapshotRows = new AtomicReferenceArray<>(lookupCount);
    minWrittenOrderTimes = new AtomicLongArray(lookupCount + 1);
    for (int slot = 0; slot < lookupCount; slot++) {
      minWrittenOrderTimes.setPlain(slot, Long.MIN_VALUE);
    }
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

  /**
   * Collects offers of rows of one layer, and looks them up together. Each step of a lookup misses
   * the CPU cache, and the misses of one step overlap if it runs for many rows. Several batches may
   * be used at once, each by one thread.
   */
  final class OfferBatch {
    private static final int MAX_ROW_COUNT = 256;
    private static final int MAX_BYTE_COUNT = 64 << 10;

    private final Layer layer;
    private final byte[][] keys = new byte[MAX_ROW_COUNT][];
    private final long[] visibleTimes = new long[MAX_ROW_COUNT];
    private final long[] fileIndexes = new long[MAX_ROW_COUNT];
    private final int[] rowOffsets = new int[MAX_ROW_COUNT + 1];
    private final int[] slots = new int[MAX_ROW_COUNT];
    private final int[] endSlots = new int[MAX_ROW_COUNT];
    private final int[] rangeSizes = new int[MAX_ROW_COUNT];
    private final long[] minOrderTimes = new long[MAX_ROW_COUNT];
    private byte[] rowBytes = {};
    private int rowCount;

    OfferBatch(Layer layer) {
      this.layer = layer;
    }

    /** Keeps {@code key}, and copies the first {@code length} bytes of {@code row}. */
    void offerRow(byte[] key, long visibleFromMicros, long fileIndex, byte[] row, int length) {
      int offset = rowOffsets[rowCount];
      if (offset + length > rowBytes.length) {
        rowBytes = Arrays.copyOf(rowBytes, 2 * (offset + length));
      }
      System.arraycopy(row, 0, rowBytes, offset, length);
      keys[rowCount] = key;
      visibleTimes[rowCount] = Math.max(layer.visibleFromMicros(), visibleFromMicros);
      fileIndexes[rowCount] = fileIndex;
      rowOffsets[++rowCount] = offset + length;
      if (rowCount == MAX_ROW_COUNT || offset + length > MAX_BYTE_COUNT) {
        flush();
      }
    }

    /** Must be called after the last {@link #offerRow}. */
    void flush() {
      findSlots();
      boolean isWritten = layer.equals(Layer.NONE);
      for (int index = 0; index < rowCount; index++) {
        minOrderTimes[index] =
            isWritten ? minWrittenOrderTimes.getOpaque(slots[index]) : Long.MIN_VALUE;
      }
      for (int index = 0; index < rowCount; index++) {
        int offset = rowOffsets[index];
        int end = rowOffsets[index + 1];
        if (slots[index] < endSlots[index]
            && RowTrailer.getOrderMicros(rowBytes, offset, end - offset) >= minOrderTimes[index]) {
          Row row = new Row(Arrays.copyOfRange(rowBytes, offset, end), layer, fileIndexes[index]);
          Row kept =
              (isWritten ? writtenRows : snapshotRows)
                  .accumulateAndGet(slots[index], row, AsOfIndex::selectGreater);
          if (isWritten) {
            minWrittenOrderTimes.setOpaque(slots[index], kept.getOrderMicros());
          }
        }
      }
      rowCount = 0;
    }

    /** Like {@link #findSlot} for each row. A row that no slot sees gets its {@link #endSlots}. */
    private void findSlots() {
      keyIds.findIds(keys, rowCount, slots);
      int maxRangeSize = 0;
      for (int index = 0; index < rowCount; index++) {
        int keyId = slots[index];
        slots[index] = firstSlotByKeyId[Math.max(0, keyId)];
        endSlots[index] = firstSlotByKeyId[keyId + 1];
        rangeSizes[index] = endSlots[index] - slots[index];
        maxRangeSize = Math.max(maxRangeSize, rangeSizes[index]);
      }
      for (; maxRangeSize > 0; maxRangeSize /= 2) {
        for (int index = 0; index < rowCount; index++) {
          int size = rangeSizes[index];
          if (size > 0) {
            // Arithmetic, because a mispredicted branch would discard the later rows' loads.
            // The range of timestamps is too small for an overflow.
            long difference = slotTimes[slots[index] + size / 2] - visibleTimes[index];
            slots[index] += (int) (difference >> 63) & (size - size / 2);
            rangeSizes[index] = size / 2;
          }
        }
      }
    }
  }

  /** Offers the first {@code length} bytes of {@code row} for every key. */
  void offerRowToAllKeys(Layer layer, byte[] row, int length) {
    OfferBatch batch = new OfferBatch(layer);
    keyIds.getKeys().forEach(key -> batch.offerRow(key, Long.MIN_VALUE, 0, row, length));
    batch.flush();
  }

  /**
   * Must be called once, after the last {@link OfferBatch#flush}.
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

  private static Row selectGreater(@Nullable Row current, Row offered) {
    if (current == null) {
      return offered;
    }
    Row winner = isGreater(offered, current) ? offered : current;
    boolean isTied =
        offered.layer().equals(Layer.NONE)
            && offered.position().compareIgnoringContent(current.position()) == 0
            && (current.isTied() || !Arrays.equals(offered.bytes(), current.bytes()));
    return isTied
        ? new Row(winner.bytes(), winner.layer(), winner.fileIndex(), winner.position(), true)
        : winner;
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

  /** Returns how many of the first {@code lookupCount} lookups only the files' order decides. */
  long countTiedLookups(int lookupCount) {
    return IntStream.range(0, lookupCount)
        .parallel()
        .mapToObj(lookup -> findServedRow(slotByLookup[lookup]))
        .filter(row -> row != null && row.isTied())
        .count();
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
