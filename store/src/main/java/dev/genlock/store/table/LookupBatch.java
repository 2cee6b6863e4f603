package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.util.Arrays;

/**
 * Looks up many keys in stages. One thread uses it, under the same rules as {@link
 * RowTable#copyRow}, from the first {@code setLookup} to the last {@link #copyRange}.
 *
 * <p>Java has no prefetch instruction, and a load that misses blocks the CPU's reorder buffer. So
 * each stage loads one or two cache lines per key in a loop of a few instructions, which keeps many
 * misses in flight. See journal/row-tables.md.
 */
public final class LookupBatch {
  /** The most lookups of one {@link #findRecords} call. */
  public static final int WINDOW_SIZE = 256;

  public static final int MAX_SHORT_ROW_BYTES = 256;

  private static final int CACHE_LINE_BYTES = 64;

  /** The distance from the home slot within which most probes end. */
  private static final int PROBED_BYTES = 5 * Long.BYTES;

  /** The root of each lookup's index, and after {@link #findRecords} its segment. */
  private long[] segments = new long[WINDOW_SIZE];

  private int[] positions = new int[WINDOW_SIZE];
  private long[] templates = new long[WINDOW_SIZE];
  private long[] records = new long[WINDOW_SIZE];
  private int[] dataVersionIds = new int[WINDOW_SIZE];
  private boolean loadsDataVersions;
  private final long[] offsets = new long[2 * WINDOW_SIZE];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int loadSum;

  public void reserveLookups(int count) {
    if (count > segments.length) {
      segments = Arrays.copyOf(segments, count);
      positions = Arrays.copyOf(positions, count);
      templates = Arrays.copyOf(templates, count);
      records = Arrays.copyOf(records, count);
      dataVersionIds = Arrays.copyOf(dataVersionIds, count);
    }
  }

  /** Sets whether the next lookups support {@link #getDataVersionId}, which costs a cache line. */
  public void setLoadsDataVersions(boolean newLoadsDataVersions) {
    loadsDataVersions = newLoadsDataVersions;
  }

  /** Returns the data version of the table that the lookup reads. */
  public int getDataVersionId(int index) {
    return dataVersionIds[index];
  }

  /** Returns false, and sets a lookup that finds nothing, if the table's version is too low. */
  public boolean setLookup(
      int index, TableDirectory tables, int tableId, long minVersion, long hash) {
    long[] entries = tables.getEntries();
    int offset = TableDirectory.findEntry(entries, tableId);
    if (offset < 0
        || TableDirectory.getField(entries, offset + TableDirectory.VERSION_INDEX)
            < Math.max(1, minVersion)) {
      clearLookup(index);
      return false;
    }
    segments[index] = TableDirectory.getField(entries, offset + TableDirectory.ROOT_INDEX);
    templates[index] = entries[offset + TableDirectory.TEMPLATE_INDEX];
    int seed = (int) (entries[offset + TableDirectory.KEY_INDEX] >>> Integer.SIZE);
    positions[index] = RowTable.computePosition(seed, hash);
    if (loadsDataVersions) {
      dataVersionIds[index] = (int) entries[TableDirectory.getDataVersionIndex(entries, offset)];
    }
    return true;
  }

  /** Sets a lookup for {@link #findRecords} alone. */
  void setLookup(int index, RowTable table, long hash) {
    positions[index] = table.computePosition(hash);
    segments[index] = table.getRoot();
  }

  /** Sets a lookup that finds nothing. */
  public void clearLookup(int index) {
    segments[index] = 0;
  }

  /** Finds the probable record of each lookup in the range, and loads it into the CPU cache. */
  public void findRecords(int start, int end) {
    loadOffsets(findHomeSlots(segments, positions, records, offsets, start, end));
    findCandidates(segments, positions, records, start, end);
    loadRecords(start, end);
  }

  /**
   * Sets the lookups' segments and home slots, and returns the number of {@code offsets} to load.
   */
  private static int findHomeSlots(
      long[] segments, int[] positions, long[] homeOffsets, long[] offsets, int start, int end) {
    int offsetCount = 0;
    for (int i = start; i < end; i++) {
      long segment = SlotIndex.findSegment(segments[i], positions[i]);
      segments[i] = segment;
      if (segment != 0) {
        long home = SlotIndex.getSlotOffset(segment, SlotIndex.getHomeIndex(segment, positions[i]));
        homeOffsets[i] = home;
        offsets[offsetCount++] = home;
        offsets[offsetCount++] = addWithinPage(home, PROBED_BYTES);
      }
    }
    return offsetCount;
  }

  /** Replaces the home slots in {@code records}. */
  private static void findCandidates(
      long[] segments, int[] positions, long[] records, int start, int end) {
    for (int i = start; i < end; i++) {
      long segment = segments[i];
      records[i] = segment == 0 ? 0 : SlotIndex.findCandidate(segment, records[i], positions[i]);
    }
  }

  /** The next page may be inaccessible. */
  private static long addWithinPage(long offset, int byteCount) {
    return Math.min(offset + byteCount, offset | (AddressSpace.PAGE_SIZE - 1));
  }

  /**
   * Returns the length of the key's row, or -1 if it has none, for a lookup that has been through
   * {@link #findRecords}.
   */
  public int findRow(int index, byte[] key, int keyOffset, int keyLength) {
    long record = records[index];
    if (record != 0 && !Records.hasKey(record, key, keyOffset, keyLength)) {
      record = SlotIndex.findRecord(segments[index], positions[index], key, keyOffset, keyLength);
      records[index] = record;
    }
    return record == 0 ? -1 : Records.getRowLength(Records.readHeader(record));
  }

  /**
   * As {@link #findRow}, and also copies a row of at most {@link #MAX_SHORT_ROW_BYTES} to the start
   * of {@code output}.
   */
  public int findAndCopyRow(int index, byte[] key, int keyOffset, int keyLength, byte[] output) {
    long record = records[index];
    if (record == 0) {
      return -1;
    }
    long header = Records.readHeader(record);
    if (!Records.hasKey(record, header, key, keyOffset, keyLength)) {
      return findRow(index, key, keyOffset, keyLength) < 0
          ? -1
          : findAndCopyRow(index, key, keyOffset, keyLength, output);
    }
    return Records.copyShortRow(record, header, templates[index], MAX_SHORT_ROW_BYTES, output);
  }

  /**
   * Copies a part of the row that {@link #findRow} found to the same offsets of {@code output}. It
   * includes either all or none of the row's header.
   */
  public void copyRange(int index, int start, int end, byte[] output) {
    Records.copyRange(records[index], templates[index], start, end, output, 0);
  }

  /** Loads into the CPU cache where the index with {@code root} would hold a window of slots. */
  void loadHomeSlots(long root, long[] slots, int start, int end) {
    for (int i = start; i < end; i++) {
      int position = SlotIndex.getPosition(slots[i]);
      long segment = SlotIndex.findSegment(root, position);
      offsets[i - start] =
          SlotIndex.getSlotOffset(segment, SlotIndex.getHomeIndex(segment, position));
    }
    loadOffsets(end - start);
  }

  /** Loads the records of the first {@code slotCount} slots into the CPU cache. */
  void loadSlotRecords(long[] slots, int slotCount) {
    for (int start = 0; start < slotCount; start += WINDOW_SIZE) {
      int count = Math.min(WINDOW_SIZE, slotCount - start);
      for (int i = 0; i < count; i++) {
        records[i] = SlotIndex.getRecord(slots[start + i]);
      }
      loadRecords(0, count);
    }
  }

  /** Loads two lines of each record, and then, with its length in the cache, its last line. */
  private void loadRecords(int start, int end) {
    long[] found = records;
    long[] addresses = offsets;
    int offsetCount = 0;
    for (int i = start; i < end; i++) {
      long record = found[i];
      addresses[offsetCount] = record;
      addresses[offsetCount + 1] = addWithinPage(record, CACHE_LINE_BYTES);
      offsetCount += 2 * Long.signum(record);
    }
    loadOffsets(offsetCount);
    for (int i = 0; i < offsetCount / 2; i++) {
      long record = addresses[2 * i];
      addresses[i] = record + Records.getSize(Records.readHeader(record)) - 1;
    }
    loadOffsets(offsetCount / 2);
  }

  private void loadOffsets(int offsetCount) {
    long[] addresses = offsets;
    int sum = 0;
    for (int index = 0; index < offsetCount; index++) {
      sum += MEMORY.get(JAVA_BYTE, addresses[index]);
    }
    loadSum = sum;
  }
}
