package dev.genlock.store.state;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Estimates how many reads of one shard replica would find their rows pending, by comparing each
 * new entry with a sample of the rows that were read since the entry before it.
 */
public final class ReadSamples {
  private static final int CAPACITY = 64;

  /** The count of conflicts covers about this many samples, so that chance does not decide. */
  private static final double WINDOW_SAMPLE_COUNT = 128;

  /** The approximate number of entries after which a window ends, even if it has few reads. */
  private static final double WINDOW_ENTRY_COUNT = 256;

  /** A client sends only this part of its keys to primaries; beyond it, readers ask them. */
  private static final double MIN_CONFLICT_FRACTION = 1 / 8.0;

  private final AtomicLongArray elements = new AtomicLongArray(CAPACITY);
  private final AtomicLong addedCount = new AtomicLong();
  private long comparedCount;
  private double conflictCount;

  /** Records the read of one row. Thread-safe. */
  public void addRead(int sourceId, long keyHash) {
    elements.setOpaque(
        (int) (addedCount.getAndIncrement() % CAPACITY), PendingKeys.combine(sourceId, keyHash));
  }

  /** Compares the reads since the last call with the keys of a new entry. Shard loop only. */
  public void compareEntry(PendingKeys keys) {
    long end = addedCount.get();
    conflictCount *= 1 - 1 / WINDOW_ENTRY_COUNT;
    for (long index = Math.max(comparedCount, end - CAPACITY); index < end; index++) {
      conflictCount *= 1 - 1 / WINDOW_SAMPLE_COUNT;
      conflictCount += keys.hasElement(elements.getOpaque((int) (index % CAPACITY))) ? 1 : 0;
    }
    comparedCount = end;
  }

  /** Returns whether the last entries have written the rows of many reads. Shard loop only. */
  public boolean hasHotRows() {
    return conflictCount >= MIN_CONFLICT_FRACTION * WINDOW_SAMPLE_COUNT;
  }
}
