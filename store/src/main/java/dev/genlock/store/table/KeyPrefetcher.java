package dev.genlock.store.table;

/** Prepares a batch of keys for their lookups or writes, so that the waits for them overlap. */
public interface KeyPrefetcher {
  /** Adds a key of a table from the same factory, and flushes the batch if that fills it. */
  void addKey(Table table, long hash);

  /** Loads the batch. Call it before any table changes. */
  void flush();
}
