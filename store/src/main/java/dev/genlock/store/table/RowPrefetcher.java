package dev.genlock.store.table;

/**
 * Loads the slots and rows of a batch of keys into the CPU cache, ahead of their lookups or writes.
 * One thread uses it, under the same rules as {@link RowTable#copyRow}.
 */
public final class RowPrefetcher implements KeyPrefetcher {
  private final LookupBatch lookups = new LookupBatch();
  private int keyCount;

  @Override
  public void addKey(Table table, long hash) {
    RowTable rows = (RowTable) table.getPrefetchedTable();
    rows.completePuts();
    lookups.setLookup(keyCount, rows, hash);
    if (++keyCount == LookupBatch.WINDOW_SIZE) {
      flush();
    }
  }

  @Override
  public void flush() {
    lookups.findRecords(0, keyCount);
    keyCount = 0;
  }
}
