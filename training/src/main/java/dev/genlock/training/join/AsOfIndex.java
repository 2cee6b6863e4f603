package dev.genlock.training.join;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each (key, time) lookup, the greatest source row in {@link RowOrder} that was visible
 * at that time, in one unordered pass over the history and with memory for the lookups only.
 *
 * <p>Each key owns a range of slots, sorted by time. A history row is offered to the first slot
 * that can see it, which keeps the greatest offer. {@link #finish} takes the running maximum over
 * each range. SQL's ASOF JOIN cannot do this: rows are ordered by event time but become visible in
 * another order.
 */
final class AsOfIndex {
  private record Key(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      return (int) KeyHash.compute(bytes, 0, bytes.length);
    }
  }

  private final Map<Key, Integer> keyIds = new HashMap<>();
  private final int[] firstSlotByKeyId;
  private final long[] slotTimes;
  private final int[] slotByLookup;
  private final AtomicReferenceArray<byte @Nullable []> rows;

  AsOfIndex(int lookupCount, IntFunction<byte[]> getKey, IntToLongFunction getTimeMicros) {
    int[] keyIdByLookup = new int[lookupCount];
    Arrays.setAll(
        keyIdByLookup,
        lookup -> keyIds.computeIfAbsent(new Key(getKey.apply(lookup)), _ -> keyIds.size()));
    // A counting sort: each entry moves from the end of its key's range to the start.
    firstSlotByKeyId = new int[keyIds.size() + 1];
    for (int keyId : keyIdByLookup) {
      firstSlotByKeyId[keyId]++;
    }
    Arrays.parallelPrefix(firstSlotByKeyId, Integer::sum);
    slotTimes = new long[lookupCount];
    for (int lookup = 0; lookup < lookupCount; lookup++) {
      slotTimes[--firstSlotByKeyId[keyIdByLookup[lookup]]] = getTimeMicros.applyAsLong(lookup);
    }
    for (int keyId = 0; keyId < keyIds.size(); keyId++) {
      Arrays.sort(slotTimes, firstSlotByKeyId[keyId], firstSlotByKeyId[keyId + 1]);
    }
    slotByLookup = new int[lookupCount];
    Arrays.setAll(
        slotByLookup, lookup -> findSlot(keyIdByLookup[lookup], getTimeMicros.applyAsLong(lookup)));
    rows = new AtomicReferenceArray<>(lookupCount);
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
  void offerRow(byte[] key, long visibleFromMicros, byte[] row, int length) {
    Integer keyId = keyIds.get(new Key(key));
    int slot = keyId == null ? -1 : findSlot(keyId, visibleFromMicros);
    while (slot >= 0) {
      byte[] current = rows.get(slot);
      if (!isGreater(row, length, current)
          || rows.compareAndSet(slot, current, Arrays.copyOf(row, length))) {
        return;
      }
    }
  }

  /** Must be called once, after the last {@link #offerRow}. */
  void finish() {
    for (int keyId = 0; keyId < keyIds.size(); keyId++) {
      for (int slot = firstSlotByKeyId[keyId] + 1; slot < firstSlotByKeyId[keyId + 1]; slot++) {
        byte[] previous = rows.get(slot - 1);
        if (previous != null && isGreater(previous, previous.length, rows.get(slot))) {
          rows.setPlain(slot, previous);
        }
      }
    }
  }

  private static boolean isGreater(byte[] row, int length, byte @Nullable [] other) {
    return other == null || RowOrder.compare(row, 0, length, other, 0, other.length) > 0;
  }

  byte @Nullable [] findRow(int lookup) {
    return rows.get(slotByLookup[lookup]);
  }
}
