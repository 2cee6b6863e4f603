package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the records of one table, so that dropping the table frees whole blocks.
 *
 * <p>Records are cut from blocks that grow with the heap. Sizes are rounded up to 8 bytes, and
 * above 256 bytes to one of 16 steps per doubling. A freed record joins the stack of its size
 * class, which is an array, because following a link in a free record would be a cache miss for
 * each write. Records that overflow the stack are linked through their first 8 bytes. Free records
 * never merge: {@link RowTable} replaces a heap that holds too many of them.
 */
final class RecordHeap {
  private static final int MIN_BLOCK_ORDER = 9;

  /** Blocks of this size fill the quarters that index segments leave. */
  private static final int MAX_BLOCK_ORDER = 14;

  private static final int MAX_EXACT_SIZE = 256;

  /** A class has a surplus once its free records are this fraction of the heap. */
  private static final int SURPLUS_DIVISOR = 64;

  private static final long[] EMPTY = {};
  private static final long[][] NO_STACKS = {};

  // A stack starts with its record count and the head of its overflow list.
  private static final int COUNT_INDEX = 0;
  private static final int OVERFLOW_INDEX = 1;
  private static final int STACK_HEADER_LENGTH = 2;
  private static final int MIN_STACK_LENGTH = 14;
  private static final int MAX_STACK_LENGTH = 16 * MIN_STACK_LENGTH;

  private final TableMemory memory;
  private long[] @Nullable [] freeStacksByClass = NO_STACKS;

  /** Each element is a block's offset, with its order in the low bits. */
  private long[] blocks = EMPTY;

  private int blockCount;
  private long blockBytes;
  private long freeBytes;
  private long liveBytes;
  private long nextOffset;
  private long endOffset;

  RecordHeap(TableMemory memory) {
    this.memory = memory;
  }

  long allocateRecord(int size) {
    int roundedSize = roundSize(size);
    liveBytes += roundedSize;
    long record = takeFreeRecord(roundedSize);
    if (record != 0) {
      return record;
    }
    if (endOffset - nextOffset < roundedSize) {
      record = splitSurplusRecord(roundedSize);
      if (record != 0) {
        return record;
      }
      addBlock(roundedSize);
    }
    record = nextOffset;
    nextOffset += roundedSize;
    return record;
  }

  /** Returns 0 if the size class has no free record. */
  private long takeFreeRecord(int roundedSize) {
    int sizeClass = getSizeClass(roundedSize);
    long[] stack = sizeClass < freeStacksByClass.length ? freeStacksByClass[sizeClass] : null;
    if (stack != null && stack[COUNT_INDEX] > 0) {
      freeBytes -= roundedSize;
      return stack[STACK_HEADER_LENGTH + (int) --stack[COUNT_INDEX]];
    }
    if (stack != null && stack[OVERFLOW_INDEX] != 0) {
      long record = stack[OVERFLOW_INDEX];
      stack[OVERFLOW_INDEX] = MEMORY.get(JAVA_LONG_UNALIGNED, record);
      freeBytes -= roundedSize;
      return record;
    }
    return 0;
  }

  /**
   * Cuts a record from a larger class whose free records pile up, so that shorter overwrites need
   * no new block. Returns 0 if there is none. The few free records of other classes will be reused.
   */
  private long splitSurplusRecord(int roundedSize) {
    for (int sizeClass = getSizeClass(roundedSize) + 1;
        sizeClass < freeStacksByClass.length;
        sizeClass++) {
      long[] stack = freeStacksByClass[sizeClass];
      int size = getClassSize(sizeClass);
      if (stack != null
          && (stack[OVERFLOW_INDEX] != 0
              || stack[COUNT_INDEX] * size > blockBytes / SURPLUS_DIVISOR)) {
        long record = takeFreeRecord(size);
        int remainder = size - roundedSize;
        freeRecord(record + roundedSize, remainder & -getSizeStep(remainder));
        return record;
      }
    }
    return 0;
  }

  /** Hands an unpublished record to deferred reclamation. */
  void retireRecord(long record, int size) {
    liveBytes -= roundSize(size);
    memory.retireRecord(this, record, size);
  }

  /** Makes a record reusable. No reader may still be able to reach it. */
  void freeRecord(long record, int size) {
    int roundedSize = roundSize(size);
    int sizeClass = getSizeClass(roundedSize);
    if (sizeClass >= freeStacksByClass.length) {
      freeStacksByClass = Arrays.copyOf(freeStacksByClass, sizeClass + 1);
    }
    long[] stack = freeStacksByClass[sizeClass];
    if (stack == null) {
      stack = new long[MIN_STACK_LENGTH];
      freeStacksByClass[sizeClass] = stack;
    }
    int index = STACK_HEADER_LENGTH + (int) stack[COUNT_INDEX];
    if (index == MAX_STACK_LENGTH) {
      MEMORY.set(JAVA_LONG_UNALIGNED, record, stack[OVERFLOW_INDEX]);
      stack[OVERFLOW_INDEX] = record;
    } else {
      if (index == stack.length) {
        stack = Arrays.copyOf(stack, 2 * index);
        freeStacksByClass[sizeClass] = stack;
      }
      stack[index] = record;
      stack[COUNT_INDEX]++;
    }
    freeBytes += roundedSize;
  }

  /** Hands every block to deferred reclamation. The heap is not used afterwards. */
  void retireBlocks() {
    long orderMask = (1 << BlockAllocator.MIN_ORDER) - 1;
    for (int index = 0; index < blockCount; index++) {
      memory.retireBlock(blocks[index] & ~orderMask, (int) (blocks[index] & orderMask));
    }
  }

  long getBlockBytes() {
    return blockBytes;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  /** Returns the size of the records that have not been retired. */
  long getLiveBytes() {
    return liveBytes;
  }

  private void addBlock(int recordSize) {
    // A 32nd of the heap bounds the unused space; 16 records bound the unusable remainder.
    int growthOrder = Math.clamp(floorLog2(blockBytes / 32), MIN_BLOCK_ORDER, MAX_BLOCK_ORDER);
    int packingOrder =
        Math.min(floorLog2(Math.min(blockBytes, 16L * recordSize)), AddressSpace.PAGE_ORDER);
    int order = Math.max(Math.max(growthOrder, packingOrder), floorLog2(recordSize - 1) + 1);
    nextOffset = memory.allocateBlock(order);
    endOffset = nextOffset + (1L << order);
    if (blockCount == blocks.length) {
      blocks = Arrays.copyOf(blocks, Math.max(4, 2 * blockCount));
    }
    blocks[blockCount++] = nextOffset | order;
    blockBytes += 1L << order;
  }

  static int roundSize(int size) {
    int step = getSizeStep(size);
    return (size + step - 1) & -step;
  }

  private static int getSizeStep(int size) {
    return size <= MAX_EXACT_SIZE ? 8 : Integer.highestOneBit(size) >> 4;
  }

  /** The inverse of {@link #getSizeClass}. */
  private static int getClassSize(int sizeClass) {
    return sizeClass <= MAX_EXACT_SIZE >> 3
        ? sizeClass << 3
        : (16 + sizeClass % 16) << (sizeClass / 16 + 2);
  }

  private static int getSizeClass(int roundedSize) {
    if (roundedSize <= MAX_EXACT_SIZE) {
      return roundedSize >> 3;
    }
    int exponent = floorLog2(roundedSize);
    return (exponent - 7) * 16 + (roundedSize >> (exponent - 4));
  }

  private static int floorLog2(long value) {
    return 63 - Long.numberOfLeadingZeros(value);
  }
}
