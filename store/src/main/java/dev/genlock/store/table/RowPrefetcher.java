package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

/**
 * Loads the slots and rows of a batch of keys into the CPU cache, ahead of their lookups or writes.
 * One thread uses it, under the same rules as {@link RowTable#copyRow}.
 *
 * <p>Java has no prefetch instruction, and a load that misses blocks the CPU's reorder buffer. So
 * all addresses are computed first and then loaded in a loop of a few instructions, which keeps
 * many misses in flight. See journal/row-tables.md.
 */
public final class RowPrefetcher {
  private static final int CAPACITY = 64;

  private final RowTable[] tables = new RowTable[CAPACITY];
  private final long[] hashes = new long[CAPACITY];
  private final long[] segments = new long[CAPACITY];
  private final int[] positions = new int[CAPACITY];
  private final long[] offsets = new long[3 * CAPACITY];
  private int keyCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int loadSum;

  /** Adds a key to the batch, and flushes the batch if that fills it. */
  public void addKey(RowTable table, long hash) {
    tables[keyCount] = table;
    hashes[keyCount] = hash;
    if (++keyCount == CAPACITY) {
      flush();
    }
  }

  /** Loads the batch. Call it before the reader exits, or before the owner next writes. */
  public void flush() {
    int count = findSegments();
    for (int key = 0; key < count; key++) {
      int homeIndex = SlotIndex.getHomeIndex(segments[key], positions[key]);
      offsets[2 * key] = SlotIndex.getSlotOffset(segments[key], homeIndex);
      offsets[2 * key + 1] = SlotIndex.getSlotOffset(segments[key], homeIndex + 4);
    }
    loadOffsets(2 * count);
    int offsetCount = 0;
    for (int key = 0; key < count; key++) {
      offsetCount = addRecord(offsetCount, SlotIndex.findCandidate(segments[key], positions[key]));
    }
    loadOffsets(offsetCount);
  }

  /** Empties the batch into the segments and positions of its keys, and returns their count. */
  private int findSegments() {
    for (int key = 0; key < keyCount; key++) {
      positions[key] = tables[key].computePosition(hashes[key]);
    }
    int count = 0;
    for (int key = 0; key < keyCount; key++) {
      segments[count] = tables[key].findSegment(positions[key]);
      positions[count] = positions[key];
      count += segments[count] == 0 ? 0 : 1;
    }
    keyCount = 0;
    return count;
  }

  /** Loads the records of the first {@code slotCount} slots. */
  void loadRecords(long[] slots, int slotCount) {
    for (int start = 0; start < slotCount; start += CAPACITY) {
      int offsetCount = 0;
      for (int index = start; index < Math.min(slotCount, start + CAPACITY); index++) {
        offsetCount = addRecord(offsetCount, SlotIndex.getRecord(slots[index]));
      }
      loadOffsets(offsetCount);
    }
  }

  /** Adds the lines of a record's first 96 bytes, since its length is not in the cache yet. */
  private int addRecord(int offsetCount, long record) {
    if (record == 0) {
      return offsetCount;
    }
    // The next page may be inaccessible.
    long pageEnd = record | (AddressSpace.PAGE_SIZE - 1);
    offsets[offsetCount] = record;
    offsets[offsetCount + 1] = Math.min(record + 48, pageEnd);
    offsets[offsetCount + 2] = Math.min(record + 95, pageEnd);
    return offsetCount + 3;
  }

  private void loadOffsets(int offsetCount) {
    int sum = 0;
    for (int index = 0; index < offsetCount; index++) {
      sum += MEMORY.get(JAVA_BYTE, offsets[index]);
    }
    loadSum = sum;
  }
}
