package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Maps keys to records by extendible hashing over linear-probing segments.
 *
 * <p>A key has a 28-bit <em>position</em>, derived from its hash. The position's top bits select a
 * segment through the directory, and the following bits the home slot, so slots are nearly sorted
 * by position. A slot is 0 or holds the position (28 bits) and the record's offset divided by 8 (36
 * bits); growth therefore reads no record. A segment grows by a half and a third in turn, up to 64
 * KiB, and then splits in two. Either step builds new segments and publishes them before the next
 * write, so a reader that is still in the old segment sees a state that was current during its
 * call.
 *
 * <p>A slot never moves within its segment, because a reader could miss it. A removal therefore
 * leaves a marker that probes pass over and that an insertion reuses. Markers count towards a
 * segment's load, and a segment is rebuilt once they fill a sixteenth of it. Sparse segments merge
 * or halve, also by rebuilding.
 *
 * <p>A segment is described by one long: its offset, the number of position bits that select it
 * (depth), and the logarithm of its slot count, which a flag can reduce by a quarter. The
 * <em>root</em> of an index is 0 if it is empty, or else its only segment or its directory, which
 * is described like a segment with a logarithm of 0.
 */
final class SlotIndex {
  static final int POSITION_BITS = 28;
  static final int POSITION_LIMIT = 1 << POSITION_BITS;

  /** The most slots that {@link #collectSlots} reports. */
  static final int MAX_SEGMENT_SLOT_COUNT = 1 << 13;

  private static final int RECORD_BITS = Long.SIZE - POSITION_BITS;
  private static final int MIN_CAPACITY_BITS = BlockAllocator.MIN_ORDER - 3;
  private static final int THREE_QUARTERS_SHIFT = 7;
  private static final int THREE_QUARTERS = 1 << THREE_QUARTERS_SHIFT;
  private static final int WINDOW_BITS = 7;
  private static final int MAX_DEPTH = AddressSpace.PAGE_ORDER - 3;

  /** The marker of a removed slot. No record has offset 0. */
  private static final long REMOVED = -1L << RECORD_BITS;

  private static final int MAX_PROBE_LENGTH_AFTER_SHRINKING = 32;
  private static final VarHandle SLOTS = JAVA_LONG.varHandle();

  private final TableMemory memory;
  private volatile long root;
  private final List<LongConsumer> rootListeners = new ArrayList<>(0);

  /** The keys of each segment, at the segment's first directory index. */
  private int[] keyCounts = {0};

  /** The {@link #REMOVED} slots of each segment, at the same index. */
  private int[] markerCounts = {0};

  private long expectedKeyCount;

  SlotIndex(TableMemory memory) {
    this.memory = memory;
  }

  static int getPosition(long slot) {
    return (int) (slot >>> RECORD_BITS);
  }

  static long getRecord(long slot) {
    return (slot & ((1L << RECORD_BITS) - 1)) << 3;
  }

  static long createSlot(int position, long record) {
    return (long) position << RECORD_BITS | record >>> 3;
  }

  /** Takes effect with the first key, because the root must not precede the table's template. */
  void expectKeys(long keyCount) {
    expectedKeyCount = keyCount;
  }

  /** Creates the segments of an empty index for {@code keyCount} keys, or more if expected. */
  void expectAtLeast(int keyCount) {
    if (root == 0) {
      expectedKeyCount = Math.max(expectedKeyCount, keyCount);
      createFirstSegments();
    }
  }

  /** Returns the number of position bits that select the smallest segments. */
  int getDirectoryDepth() {
    return getDepth(root);
  }

  long getRoot() {
    return root;
  }

  void addRootListener(LongConsumer listener) {
    rootListeners.add(listener);
    listener.accept(root);
  }

  void removeRootListener(LongConsumer listener) {
    rootListeners.remove(listener);
  }

  /** Returns the key's record, or 0. Any thread. */
  long findRecord(int position, byte[] key, int keyOffset, int keyLength) {
    return findRecord(findSegment(position), position, key, keyOffset, keyLength);
  }

  static long findRecord(long segment, int position, byte[] key, int keyOffset, int keyLength) {
    if (segment == 0) {
      return 0;
    }
    for (int index = getHomeIndex(segment, position); ; index++) {
      long slot = readSlot(segment, index);
      if (slot == 0 || hasKey(slot, position, key, keyOffset, keyLength)) {
        return getRecord(slot);
      }
    }
  }

  /**
   * Returns the first record at {@code position} without comparing keys, or 0. Any thread.
   *
   * @param homeOffset the offset of the position's home slot in {@code segment}, which is not 0
   */
  static long findCandidate(long segment, long homeOffset, int position) {
    long start = segment >>> 16;
    long end = start + 8L * getCapacity(segment);
    for (long offset = homeOffset; ; offset = offset + 8 == end ? start : offset + 8) {
      long slot = (long) SLOTS.getAcquire(MEMORY, offset);
      if (slot == 0 || (getPosition(slot) == position && slot != REMOVED)) {
        return getRecord(slot);
      }
    }
  }

  /** Publishes {@code record} under its key, and returns the record that it replaces, or 0. */
  long putRecord(int position, byte[] key, int keyOffset, int keyLength, long record) {
    long segment = findSegment(position);
    while (segment == 0 || isFull(segment, position)) {
      growSegment(segment, position);
      segment = findSegment(position);
    }
    int markerIndex = -1;
    for (int index = getHomeIndex(segment, position); ; index++) {
      long slot = readSlot(segment, index);
      if (slot == 0) {
        keyCounts[getFirstIndex(segment, position)]++;
        if (markerIndex >= 0) {
          markerCounts[getFirstIndex(segment, position)]--;
          index = markerIndex;
        }
      } else if (!hasKey(slot, position, key, keyOffset, keyLength)) {
        if (slot == REMOVED && markerIndex < 0) {
          markerIndex = index;
        }
        continue;
      }
      writeSlot(segment, index, createSlot(position, record));
      return getRecord(slot);
    }
  }

  /**
   * Publishes {@code slot} without reading a record. It returns false, and changes nothing, if the
   * key may be present or the segment has to grow.
   */
  boolean tryAddSlot(long slot) {
    int position = getPosition(slot);
    long segment = findSegment(position);
    if (segment == 0 || isFull(segment, position)) {
      return false;
    }
    long startOffset = segment >>> 16;
    long endOffset = startOffset + 8L * getCapacity(segment);
    long offset = startOffset + 8L * getHomeIndex(segment, position);
    for (long other; (other = MEMORY.get(JAVA_LONG_UNALIGNED, offset)) != 0; ) {
      if (getPosition(other) == position) {
        return false;
      }
      offset = offset + 8 == endOffset ? startOffset : offset + 8;
    }
    SLOTS.setRelease(MEMORY, offset, slot);
    keyCounts[getFirstIndex(segment, position)]++;
    return true;
  }

  /** Unpublishes the key, and returns its record, or 0 if it was absent. */
  long removeRecord(int position, byte[] key, int keyOffset, int keyLength) {
    long segment = findSegment(position);
    if (segment == 0) {
      return 0;
    }
    for (int index = getHomeIndex(segment, position); ; index++) {
      long slot = readSlot(segment, index);
      if (slot == 0) {
        return 0;
      }
      if (hasKey(slot, position, key, keyOffset, keyLength)) {
        clearSlot(segment, position, index);
        return getRecord(slot);
      }
    }
  }

  private void clearSlot(long segment, int position, int slotIndex) {
    int firstIndex = getFirstIndex(segment, position);
    writeSlot(segment, slotIndex, REMOVED);
    markerCounts[firstIndex]++;
    if (readSlot(segment, slotIndex + 1) == 0) {
      // No probe has to pass the markers at the end of a run.
      for (int index = slotIndex; readSlot(segment, index) == REMOVED; index--) {
        writeSlot(segment, index, 0);
        markerCounts[firstIndex]--;
      }
    }
    // An attempt reads whole segments and can fail, so it is repeated when the keys have halved.
    if (Integer.bitCount(--keyCounts[firstIndex]) <= 1) {
      boolean hasShrunk;
      do {
        hasShrunk = shrinkSegment(position);
      } while (hasShrunk);
    }
  }

  private static boolean hasKey(long slot, int position, byte[] key, int keyOffset, int keyLength) {
    return getPosition(slot) == position
        && slot != REMOVED
        && Records.hasKey(getRecord(slot), key, keyOffset, keyLength);
  }

  /** Points {@code slot}, which must be present, to a copy of its record. */
  void moveRecord(long slot, long record) {
    int position = getPosition(slot);
    long segment = findSegment(position);
    int index = getHomeIndex(segment, position);
    while (readSlot(segment, index) != slot) {
      index++;
    }
    writeSlot(segment, index, createSlot(position, record));
  }

  /** Returns the end of the range of positions that one {@link #collectSlots} call covers. */
  int getWindowEnd(int firstPosition) {
    long segment = findSegment(firstPosition);
    int prefixBits = getDepth(segment) + Math.max(0, getCapacityBits(segment) - WINDOW_BITS);
    return (firstPosition | (POSITION_LIMIT - 1) >>> Math.min(prefixBits, POSITION_BITS)) + 1;
  }

  /** Writes the window's slots to {@code slots} by ascending position, and returns their count. */
  int collectSlots(int firstPosition, long[] slots) {
    long segment = findSegment(firstPosition);
    if (segment == 0) {
      return 0;
    }
    int endPosition = getWindowEnd(firstPosition);
    int firstIndex = getHomeIndex(segment, firstPosition);
    int lastHomeIndex = getHomeIndex(segment, endPosition - 1);
    int slotCount = 0;
    for (int index = firstIndex; index < firstIndex + getCapacity(segment); index++) {
      long slot = readSlot(segment, index);
      if (slot == 0) {
        if (index >= lastHomeIndex) {
          break;
        }
      } else if (slot != REMOVED
          && getPosition(slot) >= firstPosition
          && getPosition(slot) < endPosition) {
        // An insertion sort, because the slots are nearly in order already.
        int target = slotCount++;
        for (; target > 0 && getPosition(slots[target - 1]) > getPosition(slot); target--) {
          slots[target] = slots[target - 1];
        }
        slots[target] = slot;
      }
    }
    return slotCount;
  }

  /** Returns the segments by ascending position. */
  long[] listSegments() {
    return IntStream.iterate(
            0,
            position -> root != 0 && position < POSITION_LIMIT,
            position -> position + (POSITION_LIMIT >> getDepth(findSegment(position))))
        .mapToLong(this::findSegment)
        .toArray();
  }

  /** Returns the slot of a uniformly chosen key of {@code segments}, which must hold one. */
  static long pickSlot(long[] segments, RandomGenerator random) {
    // Once there are several segments, all have the same logarithm.
    while (true) {
      long segment = segments[random.nextInt(segments.length)];
      int index = random.nextInt(1 << getCapacityBits(segment));
      long slot = index < getCapacity(segment) ? readSlot(segment, index) : 0;
      if (getRecord(slot) != 0) {
        return slot;
      }
    }
  }

  /** Empties the index and hands its segments to deferred reclamation. */
  void retireSegments() {
    long[] segments = listSegments();
    publishOnlySegment(0, 0);
    for (long segment : segments) {
      retireSegment(segment);
    }
  }

  private boolean isFull(long segment, int position) {
    int firstIndex = getFirstIndex(segment, position);
    int markerCount = markerCounts[firstIndex];
    return keyCounts[firstIndex] + markerCount >= getCapacity(segment) * 13 / 16
        || markerCount > Math.max(1 << MIN_CAPACITY_BITS, getCapacity(segment) / 16);
  }

  /**
   * Replaces the full {@code segment} by a copy without removal markers, by a larger segment, or by
   * two segments.
   */
  private void growSegment(long segment, int position) {
    if (segment == 0) {
      createFirstSegments();
      return;
    }
    int depth = getDepth(segment);
    int keyCount = keyCounts[getFirstIndex(segment, position)];
    boolean needsMoreSlots = keyCount >= getCapacity(segment) * 12 / 16;
    if (!needsMoreSlots || getCapacity(segment) < MAX_SEGMENT_SLOT_COUNT) {
      long rebuilt =
          allocateSegment(depth, needsMoreSlots ? getNextSizeCode(segment) : getSizeCode(segment));
      copySlots(segment, rebuilt, rebuilt, Integer.MAX_VALUE);
      publishSegment(rebuilt, position, keyCount);
    } else {
      if (depth == MAX_DEPTH) {
        throw new IllegalStateException("too many keys have hashes near position " + position);
      }
      if (depth == getDepth(root)) {
        doubleDirectory();
      }
      int upperCount = countUpperKeys(segment);
      long lower = allocateSegment(depth + 1, getSplitSizeCode(segment, keyCount - upperCount));
      long upper = allocateSegment(depth + 1, getSplitSizeCode(segment, upperCount));
      copySlots(segment, lower, upper, Integer.MAX_VALUE);
      int upperBit = POSITION_LIMIT >> (depth + 1);
      publishSegment(lower, position & ~upperBit, keyCount - upperCount);
      publishSegment(upper, position | upperBit, upperCount);
    }
    retireSegment(segment);
  }

  /** Creates as many segments as the expected keys fill to at most 25/32, just below a split. */
  private void createFirstSegments() {
    long slotCount = expectedKeyCount * 32 / 25;
    expectedKeyCount = 0;
    if (slotCount <= MAX_SEGMENT_SLOT_COUNT) {
      publishRoot(allocateSegment(0, MIN_CAPACITY_BITS));
      return;
    }
    int depth =
        Math.min(
            MAX_DEPTH,
            Long.SIZE - Long.numberOfLeadingZeros((slotCount - 1) / MAX_SEGMENT_SLOT_COUNT));
    int sizeCode =
        Integer.numberOfTrailingZeros(MAX_SEGMENT_SLOT_COUNT)
            | (slotCount >> depth <= MAX_SEGMENT_SLOT_COUNT * 3 / 4 ? THREE_QUARTERS : 0);
    long directory = memory.allocateBlock(getDirectoryOrder(depth)) << 16 | depth << 8;
    keyCounts = new int[1 << depth];
    markerCounts = new int[1 << depth];
    for (int index = 0; index < keyCounts.length; index++) {
      MEMORY.set(JAVA_LONG, getEntryOffset(directory, index), allocateSegment(depth, sizeCode));
    }
    publishRoot(directory);
  }

  private static int countUpperKeys(long segment) {
    int upperCount = 0;
    for (int index = 0; index < getCapacity(segment); index++) {
      long slot = readSlot(segment, index);
      upperCount += getRecord(slot) != 0 && isUpper(segment, slot) ? 1 : 0;
    }
    return upperCount;
  }

  private static boolean isUpper(long segment, long slot) {
    return (slot << getDepth(segment)) < 0;
  }

  /** A half gets three quarters of the slots, unless most of the keys fall into it. */
  private static int getSplitSizeCode(long segment, int keyCount) {
    return getSizeCode(segment) | (keyCount < getCapacity(segment) / 2 ? THREE_QUARTERS : 0);
  }

  /** Merges a sparse segment with its sparse sibling, or halves the only one, if it can. */
  private boolean shrinkSegment(int position) {
    long segment = findSegment(position);
    int depth = getDepth(segment);
    int keyCount = keyCounts[getFirstIndex(segment, position)];
    if (keyCount > getCapacity(segment) / 8) {
      return false;
    }
    if (depth == 0) {
      if (keyCount == 0) {
        retireSegments();
        return false;
      }
      return getCapacityBits(segment) > MIN_CAPACITY_BITS
          && replaceSegments(
              allocateSegment(0, getCapacityBits(segment) - 1), position, keyCount, segment);
    }
    int siblingPosition = position ^ (POSITION_LIMIT >> depth);
    long sibling = findSegment(siblingPosition);
    int siblingKeyCount = keyCounts[getFirstIndex(sibling, siblingPosition)];
    return getDepth(sibling) == depth
        && siblingKeyCount <= getCapacity(sibling) / 8
        && replaceSegments(
            allocateSegment(depth - 1, getCapacityBits(segment)),
            position,
            keyCount + siblingKeyCount,
            segment,
            sibling);
  }

  /**
   * Moves the keys of {@code sources} to {@code target}, unless they would form long runs there, as
   * they do when the others were removed in scan order.
   */
  private boolean replaceSegments(long target, int position, int keyCount, long... sources) {
    for (long source : sources) {
      if (!copySlots(source, target, target, MAX_PROBE_LENGTH_AFTER_SHRINKING)) {
        retireSegment(target);
        return false;
      }
    }
    publishSegment(target, position, keyCount);
    for (long source : sources) {
      retireSegment(source);
    }
    return true;
  }

  /** Makes {@code segment}, which has no markers, serve its range around {@code position}. */
  private void publishSegment(long segment, int position, int keyCount) {
    if (getDepth(segment) == 0) {
      publishOnlySegment(segment, keyCount);
      return;
    }
    int firstIndex = getFirstIndex(segment, position);
    keyCounts[firstIndex] = keyCount;
    markerCounts[firstIndex] = 0;
    for (int index = 0; index < keyCounts.length >> getDepth(segment); index++) {
      SLOTS.setRelease(MEMORY, getEntryOffset(root, firstIndex + index), segment);
    }
  }

  private void publishOnlySegment(long segment, int keyCount) {
    long oldRoot = root;
    keyCounts = new int[] {keyCount};
    markerCounts = new int[1];
    publishRoot(segment);
    retireDirectory(oldRoot);
  }

  private void doubleDirectory() {
    long oldRoot = root;
    int depth = getDepth(oldRoot) + 1;
    long doubled = memory.allocateBlock(getDirectoryOrder(depth)) << 16 | depth << 8;
    int[] oldKeyCounts = keyCounts;
    int[] oldMarkerCounts = markerCounts;
    keyCounts = new int[1 << depth];
    markerCounts = new int[1 << depth];
    for (int index = 0; index < keyCounts.length; index++) {
      keyCounts[index] = oldKeyCounts[index / 2];
      markerCounts[index] = oldMarkerCounts[index / 2];
      MEMORY.set(
          JAVA_LONG,
          getEntryOffset(doubled, index),
          findSegment(oldRoot, index << (POSITION_BITS - depth)));
    }
    publishRoot(doubled);
    retireDirectory(oldRoot);
  }

  private void publishRoot(long newRoot) {
    root = newRoot;
    rootListeners.forEach(listener -> listener.accept(newRoot));
  }

  private void retireDirectory(long oldRoot) {
    if (getDepth(oldRoot) > 0) {
      memory.retireBlock(oldRoot >>> 16, getDirectoryOrder(getDepth(oldRoot)));
    }
  }

  private static int getDirectoryOrder(int depth) {
    return Math.max(BlockAllocator.MIN_ORDER, depth + 3);
  }

  private static long getEntryOffset(long directory, int index) {
    return (directory >>> 16) + 8L * index;
  }

  /**
   * Distributes the keys by their next position bit. Returns false as soon as one needs more than
   * {@code maxProbeLength} probes.
   */
  private static boolean copySlots(long source, long lower, long upper, int maxProbeLength) {
    for (int sourceIndex = 0; sourceIndex < getCapacity(source); sourceIndex++) {
      long slot = readSlot(source, sourceIndex);
      if (getRecord(slot) != 0) {
        long target = isUpper(source, slot) ? upper : lower;
        int homeIndex = getHomeIndex(target, getPosition(slot));
        int index = homeIndex;
        while (readSlot(target, index) != 0) {
          index++;
        }
        if (index - homeIndex >= maxProbeLength) {
          return false;
        }
        writeSlot(target, index, slot);
      }
    }
    return true;
  }

  /** {@code sizeCode} is the logarithm of the slot count, with its flag. */
  private long allocateSegment(int depth, int sizeCode) {
    int order = getCapacityBits(sizeCode) + 3;
    long offset = memory.allocateBlock(order);
    if ((sizeCode & THREE_QUARTERS) != 0) {
      memory.freeBlock(offset + (3L << (order - 2)), order - 2);
    }
    MEMORY.asSlice(offset, 8L * getCapacity(sizeCode)).fill((byte) 0);
    return offset << 16 | depth << 8 | sizeCode;
  }

  private void retireSegment(long segment) {
    int order = getCapacityBits(segment) + 3;
    if ((segment & THREE_QUARTERS) == 0) {
      memory.retireBlock(segment >>> 16, order);
    } else {
      memory.retireBlock(segment >>> 16, order - 1);
      memory.retireBlock((segment >>> 16) + (1L << (order - 1)), order - 2);
    }
  }

  private static int getNextSizeCode(long segment) {
    int bits = getCapacityBits(segment);
    if ((segment & THREE_QUARTERS) != 0) {
      return bits;
    }
    // A quarter of the smallest segments is less than a block.
    return bits > MIN_CAPACITY_BITS ? (bits + 1) | THREE_QUARTERS : bits + 1;
  }

  /** Returns the segment that covers {@code position}, or 0 if the index is empty. Any thread. */
  private long findSegment(int position) {
    return findSegment(root, position);
  }

  static long findSegment(long root, int position) {
    return getDepth(root) == 0
        ? root
        : (long) SLOTS.getAcquire(MEMORY, getEntryOffset(root, getDirectoryIndex(root, position)));
  }

  private static int getDirectoryIndex(long root, int position) {
    return position >>> (POSITION_BITS - getDepth(root));
  }

  private int getFirstIndex(long segment, int position) {
    return getDirectoryIndex(root, position) & -(keyCounts.length >> getDepth(segment));
  }

  private static int getDepth(long segment) {
    return (int) segment >>> 8 & 0xff;
  }

  private static int getSizeCode(long segment) {
    return (int) segment & 0xff;
  }

  private static int getCapacityBits(long segment) {
    return (int) segment & (THREE_QUARTERS - 1);
  }

  private static int getCapacity(long segment) {
    return (4 - (getSizeCode(segment) >>> THREE_QUARTERS_SHIFT)) << getCapacityBits(segment) >>> 2;
  }

  static int getHomeIndex(long segment, int position) {
    long fraction = (long) position << (RECORD_BITS + getDepth(segment)) >>> Integer.SIZE;
    return (int) ((fraction * getCapacity(segment)) >>> Integer.SIZE);
  }

  /** {@code index} wraps around once, in either direction. */
  static long getSlotOffset(long segment, int index) {
    int capacity = getCapacity(segment);
    int wrapped = index < 0 ? index + capacity : index < capacity ? index : index - capacity;
    return (segment >>> 16) + 8L * wrapped;
  }

  private static long readSlot(long segment, int index) {
    return (long) SLOTS.getAcquire(MEMORY, getSlotOffset(segment, index));
  }

  private static void writeSlot(long segment, int index, long slot) {
    SLOTS.setRelease(MEMORY, getSlotOffset(segment, index), slot);
  }
}
