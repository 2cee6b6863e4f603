package dev.genlock.store.table;

/**
 * Loads the slots and rows of a batch of keys into the CPU cache, ahead of their lookups or writes.
 * One thread uses it, under the same rules as {@link RowTable#copyRow}.
 */
public final class RowPrefetcher {
  private final LookupBatch lookups = new LookupBatch();
  private int keyCount;

  /** Adds a key to the batch, and flushes the batch if that fills it. */
  public void addKey(RowTable table, long hash) {
    lookups.setLookup(keyCount, table, hash);
    if (++keyCount == LookupBatch.WINDOW_SIZE) {
      flush();
    }
  }

  /** Loads the batch. Call it before the reader exits, or before the owner next writes. */
  public void flush() {
    lookups.findRecords(0, keyCount);
    keyCount = 0;
  }
}
