package dev.genlock.store.table;

/**
 * Creates the tables of one shard loop, and decides when their memory may be reused. Only {@link
 * #registerReader} and {@link #getUsedBytes} may be called off that loop.
 */
public interface TableFactory {
  /** Creates an empty table. {@code seed} determines its scan order, and should be random. */
  SourceTable createSourceTable(long seed);

  KeyPrefetcher createPrefetcher();

  /** Returns a handle for one read thread. It covers the tables of all shard loops. */
  Reader registerReader();

  /** Ends the epoch and returns it. Readers that enter later see all earlier writes. */
  long endEpoch();

  /** Returns whether every reader that entered in or before {@code endedEpoch} has left. */
  boolean haveReadersLeft(long endedEpoch);

  /** Frees and compacts a bounded amount of memory. Call it about every 10 ms. */
  void reclaim();

  /** Returns the memory held, including what awaits reclamation. */
  long getUsedBytes();

  /** Returns the part of {@link #getUsedBytes} that the scheduled compactions will free. */
  long estimateReclaimableBytes();

  /** Returns the part of the reclaimable bytes that is the second copy of a running compaction. */
  long getDuplicateBytes();

  /** Protects one thread's reads. Calls do not nest. */
  interface Reader {
    /** Starts a batch of reads. Keep it short, because no memory is reused until it ends. */
    void enter();

    void exit();
  }
}
