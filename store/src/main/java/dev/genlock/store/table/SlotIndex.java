package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.invoke.VarHandle;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Maps keys to records by extendible hashing over linear-probing segments.
 *
 * <p>A key has a 28-bit <em>position</em>, derived from its hash. The position's top bits select a
 * segment through the directory, and the following bits the home slot, so slots are nearly sorted
 * by position. A slot is 0 or holds the position (28 bits) and the record's offset divided by 8 (36
 * bits); growth therefore reads no record. A segment doubles up to 64 KiB, and then splits in two.
 * Either step builds new segments and publishes them before the next write, so a reader that is
 * still in the old segment sees a state that was current during its call.
 *
 * <p>A segment is described by one long: its offset, the number of position bits that select it
 * (depth), and the logarithm of its slot count. The <em>root</em> of an index is 0 if it is empty,
 * or else its only segment or its directory, which is described like a segment with a logarithm of
 * 0.
 */
final class SlotIndex {
  static final int POSITION_BITS = 28;
  static final int POSITION_LIMIT = 1 << POSITION_BITS;

  /** The most slots that {@link #collectSlots} reports. */
  static final int MAX_SEGMENT_SLOT_COUNT = 1 << 13;

  private static final int RECORD_BITS = Long.SIZE - POSITION_BITS;
  private static final int MIN_CAPACITY_BITS = BlockAllocator.MIN_ORDER - 3;
  private static final int WINDOW_BITS = 7;
  private static final int MAX_DEPTH = AddressSpace.PAGE_ORDER - 3;
  private static final VarHandle SLOTS = JAVA_LONG.varHandle();

  private final TableMemory memory;
  private volatile long root;
  private LongConsumer rootListener = _ -> {};

  /** The used slots of each segment, at the segment's first directory index. */
  private int[] slotCounts = {0};

  SlotIndex(TableMemory memory) {
    this.memory = memory;
  }

  static int getPosition(long slot) {
    return (int) (slot >>> RECORD_BITS);
  }

  static long getRecord(long slot) {
    return (slot & ((1L << RECORD_BITS) - 1)) << 3;
  }

  long getRoot() {
    return root;
  }

  void setRootListener(LongConsumer listener) {
    rootListener = listener;
    listener.accept(root);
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
      if (slot == 0
          || (getPosition(slot) == position
              && Records.hasKey(getRecord(slot), key, keyOffset, keyLength))) {
        return getRecord(slot);
      }
    }
  }

  /** Returns the first record at {@code position} without comparing keys, or 0. Any thread. */
  static long findCandidate(long segment, int position) {
    if (segment == 0) {
      return 0;
    }
    for (int index = getHomeIndex(segment, position); ; index++) {
      long slot = readSlot(segment, index);
      if (slot == 0 || getPosition(slot) == position) {
        return getRecord(slot);
      }
    }
  }

  /** Publishes {@code record} under its key, and returns the record that it replaces, or 0. */
  long putRecord(int position, byte[] key, int keyOffset, int keyLength, long record) {
    long segment = findSegment(position);
    while (segment == 0
        || slotCounts[getFirstIndex(segment, position)] >= getCapacity(segment) * 13 / 16) {
      growSegment(segment, position);
      segment = findSegment(position);
    }
    for (int index = getHomeIndex(segment, position); ; index++) {
      long slot = readSlot(segment, index);
      if (slot == 0) {
        slotCounts[getFirstIndex(segment, position)]++;
      } else if (getPosition(slot) != position
          || !Records.hasKey(getRecord(slot), key, keyOffset, keyLength)) {
        continue;
      }
      writeSlot(segment, index, (long) position << RECORD_BITS | record >>> 3);
      return getRecord(slot);
    }
  }

  /** Points {@code slot}, which must be present, to a copy of its record. */
  void moveRecord(long slot, long record) {
    int position = getPosition(slot);
    long segment = findSegment(position);
    int index = getHomeIndex(segment, position);
    while (readSlot(segment, index) != slot) {
      index++;
    }
    writeSlot(segment, index, (long) position << RECORD_BITS | record >>> 3);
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
      } else if (getPosition(slot) >= firstPosition && getPosition(slot) < endPosition) {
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

  /** Returns a uniformly chosen used slot. The index must not be empty. */
  long pickSlot(RandomGenerator random) {
    // Once there are several segments, all have the same capacity.
    while (true) {
      int position = random.nextInt(POSITION_LIMIT);
      long segment = findSegment(position);
      if (getDirectoryIndex(root, position) == getFirstIndex(segment, position)) {
        long slot = readSlot(segment, random.nextInt(getCapacity(segment)));
        if (slot != 0) {
          return slot;
        }
      }
    }
  }

  /** Empties the index and hands its segments to deferred reclamation. */
  void retireSegments() {
    long oldRoot = root;
    publishRoot(0);
    for (int position = 0; oldRoot != 0 && position < POSITION_LIMIT; ) {
      long segment = findSegment(oldRoot, position);
      retireSegment(segment);
      position += POSITION_LIMIT >> getDepth(segment);
    }
    retireDirectory(oldRoot);
  }

  private void growSegment(long segment, int position) {
    if (segment == 0) {
      publishRoot(allocateSegment(0, MIN_CAPACITY_BITS));
      return;
    }
    int depth = getDepth(segment);
    if (getCapacity(segment) < MAX_SEGMENT_SLOT_COUNT) {
      long larger = allocateSegment(0, getCapacityBits(segment) + 1);
      copySlots(segment, larger, larger);
      publishRoot(larger);
    } else {
      if (depth == MAX_DEPTH) {
        throw new IllegalStateException("too many keys have hashes near position " + position);
      }
      if (depth == getDepth(root)) {
        doubleDirectory();
      }
      long lower = allocateSegment(depth + 1, getCapacityBits(segment));
      long upper = allocateSegment(depth + 1, getCapacityBits(segment));
      int upperCount = copySlots(segment, lower, upper);
      int firstIndex = getFirstIndex(segment, position);
      int halfSpan = slotCounts.length >> (depth + 1);
      slotCounts[firstIndex] -= upperCount;
      slotCounts[firstIndex + halfSpan] = upperCount;
      for (int index = 0; index < 2 * halfSpan; index++) {
        SLOTS.setRelease(
            MEMORY, getEntryOffset(root, firstIndex + index), index < halfSpan ? lower : upper);
      }
    }
    retireSegment(segment);
  }

  private void doubleDirectory() {
    long oldRoot = root;
    int depth = getDepth(oldRoot) + 1;
    long doubled = memory.allocateBlock(getDirectoryOrder(depth)) << 16 | depth << 8;
    int[] counts = slotCounts;
    slotCounts = new int[1 << depth];
    for (int index = 0; index < slotCounts.length; index++) {
      slotCounts[index] = counts[index / 2];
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
    rootListener.accept(newRoot);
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

  /** Distributes the slots by their next position bit, and returns how many went to upper. */
  private static int copySlots(long source, long lower, long upper) {
    int upperCount = 0;
    for (int sourceIndex = 0; sourceIndex < getCapacity(source); sourceIndex++) {
      long slot = readSlot(source, sourceIndex);
      if (slot != 0) {
        boolean isUpper = (slot << getDepth(source)) < 0;
        long target = isUpper ? upper : lower;
        int index = getHomeIndex(target, getPosition(slot));
        while (readSlot(target, index) != 0) {
          index++;
        }
        writeSlot(target, index, slot);
        upperCount += isUpper ? 1 : 0;
      }
    }
    return upperCount;
  }

  private long allocateSegment(int depth, int capacityBits) {
    long offset = memory.allocateBlock(capacityBits + 3);
    MEMORY.asSlice(offset, 8L << capacityBits).fill((byte) 0);
    return offset << 16 | depth << 8 | capacityBits;
  }

  private void retireSegment(long segment) {
    memory.retireBlock(segment >>> 16, getCapacityBits(segment) + 3);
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
    return getDirectoryIndex(root, position) & -(slotCounts.length >> getDepth(segment));
  }

  private static int getDepth(long segment) {
    return (int) segment >>> 8 & 0xff;
  }

  private static int getCapacityBits(long segment) {
    return (int) segment & 0xff;
  }

  private static int getCapacity(long segment) {
    return 1 << getCapacityBits(segment);
  }

  static int getHomeIndex(long segment, int position) {
    return (int)
        ((long) position << (RECORD_BITS + getDepth(segment)) >>> -getCapacityBits(segment));
  }

  static long getSlotOffset(long segment, int index) {
    return (segment >>> 16) + 8L * (index & (getCapacity(segment) - 1));
  }

  private static long readSlot(long segment, int index) {
    return (long) SLOTS.getAcquire(MEMORY, getSlotOffset(segment, index));
  }

  private static void writeSlot(long segment, int index, long slot) {
    SLOTS.setRelease(MEMORY, getSlotOffset(segment, index), slot);
  }
}
