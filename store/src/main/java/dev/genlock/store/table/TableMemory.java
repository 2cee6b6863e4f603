package dev.genlock.store.table;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Owns the off-heap tables of one shard loop and decides when their memory may be reused.
 *
 * <p>The owner thread retires what it has unlinked in batches, each stamped with an epoch. A reader
 * announces the epoch in which it entered, and a batch is freed once every reader that entered in
 * or before its epoch has left. A stalled reader therefore delays reuse, never the writer.
 *
 * <p>Only {@link #registerReader} and {@link #getUsedBytes} may be called from other threads.
 */
public final class TableMemory implements TableFactory, AutoCloseable {
  private static final int MAX_BATCH_SIZE = 4096;
  private static final long MAX_BATCH_BYTES = 4 << 20;
  private static final int MAX_BATCHES_PER_RECLAIM = 4;
  private static final int COMPACTION_BYTES_PER_RECLAIM = 256 << 10;
  private static final long CLOSE_TIMEOUT_NANOS = 1_000_000_000;

  static {
    // Linking the native calls is slow, so it happens at start and not in a node's first write.
    try (TableMemory memory = new TableMemory()) {
      memory.createTable(0).put(0, new byte[0], 0, 0, new byte[0], 0, 0);
    }
  }

  /** Each takes up to 16 bytes of heap. */
  private static final long MAX_DEFERRED_SLOT_COUNT = Runtime.getRuntime().maxMemory() / 2048;

  private final ReaderEpochs epochs;
  private final LinkedHashSet<RowTable> deferringTables = new LinkedHashSet<>();
  private final LinkedHashSet<RowTable> tables = new LinkedHashSet<>();
  private final ArrayDeque<RowTable> compactionQueue = new ArrayDeque<>(0);
  private final ArrayDeque<RetiredBatch> sealedBatches = new ArrayDeque<>(0);
  private RetiredBatch openBatch = new RetiredBatch(0);

  private volatile long usedBytes;
  private boolean closed;

  public TableMemory() {
    this(new ReaderEpochs());
  }

  private TableMemory(ReaderEpochs epochs) {
    this.epochs = epochs;
  }

  /** Returns the memory of another owner thread, whose tables the same readers may read. */
  public TableMemory createSibling() {
    return new TableMemory(epochs);
  }

  /**
   * Creates an empty table, which holds no off-heap memory until its first row.
   *
   * @param seed determines the scan order. Use a random one: rows inserted in a table's own scan
   *     order cluster, and take many times longer.
   */
  public RowTable createTable(long seed) {
    if (closed) {
      throw new IllegalStateException("the table memory is closed");
    }
    RowTable table = new RowTable(this, seed);
    tables.add(table);
    return table;
  }

  @Override
  public SourceTable createSourceTable(long seed) {
    return createTable(seed);
  }

  @Override
  public KeyPrefetcher createPrefetcher() {
    return new RowPrefetcher();
  }

  @Override
  public Reader registerReader() {
    return epochs.registerReader();
  }

  @Override
  public long endEpoch() {
    return epochs.endEpoch();
  }

  @Override
  public boolean haveReadersLeft(long endedEpoch) {
    return epochs.getOldestReaderEpoch() > endedEpoch;
  }

  @Override
  public void reclaim() {
    while (deferringTables.stream().mapToLong(RowTable::getDeferredCount).sum()
        > MAX_DEFERRED_SLOT_COUNT) {
      deferringTables.getFirst().completePuts();
    }
    RowTable table = compactionQueue.peek();
    if (table != null && table.advanceCompaction(COMPACTION_BYTES_PER_RECLAIM)) {
      compactionQueue.remove();
    }
    sealBatch();
    freeBatches(MAX_BATCHES_PER_RECLAIM);
  }

  @Override
  public long getUsedBytes() {
    return usedBytes;
  }

  @Override
  public long estimateReclaimableBytes() {
    return compactionQueue.stream().mapToLong(RowTable::estimateReclaimableBytes).sum();
  }

  @Override
  public long getDuplicateBytes() {
    RowTable table = compactionQueue.peek();
    return table == null ? 0 : table.getDuplicateBytes();
  }

  /** Drops and frees every table. Memory that a reader pins for over a second is leaked instead. */
  @Override
  public void close() {
    closed = true;
    while (!tables.isEmpty()) {
      tables.getFirst().drop();
    }
    sealBatch();
    freeBatches(Integer.MAX_VALUE);
    long startNanos = System.nanoTime();
    while (!sealedBatches.isEmpty() && System.nanoTime() - startNanos < CLOSE_TIMEOUT_NANOS) {
      LockSupport.parkNanos(100_000);
      freeBatches(Integer.MAX_VALUE);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the owner thread writes.
  long allocateBlock(int order) {
    long offset = BlockAllocator.INSTANCE.allocateBlock(order);
    usedBytes += 1L << order;
    return offset;
  }

  /** Frees a part of a block that no reader has seen. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the owner thread writes.
  void freeBlock(long offset, int order) {
    BlockAllocator.INSTANCE.freeBlock(offset, order);
    usedBytes -= 1L << order;
  }

  void retireBlock(long offset, int order) {
    if (openBatch.addItem(null, offset, 1 << order)) {
      sealBatch();
    }
  }

  void retireRecord(RecordHeap heap, long record, int size) {
    if (openBatch.addItem(heap, record, size)) {
      // Freeing here too keeps up with a writer that outruns the periodic calls, as in recovery.
      sealBatch();
      freeBatches(2);
    }
  }

  void scheduleCompaction(RowTable table) {
    compactionQueue.add(table);
  }

  void removeTable(RowTable table) {
    tables.remove(table);
    removeDeferringTable(table);
  }

  void addDeferringTable(RowTable table) {
    deferringTables.add(table);
  }

  void removeDeferringTable(RowTable table) {
    deferringTables.remove(table);
  }

  private void sealBatch() {
    if (openBatch.itemCount > 0) {
      openBatch.epoch = endEpoch();
      sealedBatches.add(openBatch);
      openBatch = new RetiredBatch(openBatch.itemCount);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the owner thread writes.
  private void freeBatches(int maxBatchCount) {
    if (sealedBatches.isEmpty()) {
      return;
    }
    long oldestEpoch = epochs.getOldestReaderEpoch();
    for (int batchIndex = 0; batchIndex < maxBatchCount; batchIndex++) {
      RetiredBatch batch = sealedBatches.peek();
      if (batch == null || batch.epoch >= oldestEpoch) {
        return;
      }
      sealedBatches.remove();
      usedBytes -= batch.freeItems();
    }
  }

  /** Records and blocks in retirement order, so a record is freed before the block around it. */
  private static final class RetiredBatch {
    private static final int SIZE_BITS = Long.SIZE - AddressSpace.OFFSET_BITS;

    /** A record's heap, or null for a block. */
    private @Nullable RecordHeap[] heaps;

    private long[] items;
    private int itemCount;
    private long byteCount;
    private long epoch;

    RetiredBatch(int capacity) {
      heaps = new RecordHeap[capacity];
      items = new long[capacity];
    }

    /** Returns whether the batch is now full. */
    boolean addItem(@Nullable RecordHeap heap, long offset, int size) {
      if (itemCount == items.length) {
        heaps = Arrays.copyOf(heaps, Math.max(8, 2 * itemCount));
        items = Arrays.copyOf(items, heaps.length);
      }
      heaps[itemCount] = heap;
      items[itemCount++] = offset << SIZE_BITS | size;
      byteCount += size;
      return itemCount >= MAX_BATCH_SIZE || byteCount >= MAX_BATCH_BYTES;
    }

    /** Returns the size of the blocks that were freed. */
    long freeItems() {
      long blockBytes = 0;
      for (int index = 0; index < itemCount; index++) {
        long offset = items[index] >>> SIZE_BITS;
        int size = (int) (items[index] & ((1 << SIZE_BITS) - 1));
        RecordHeap heap = heaps[index];
        if (heap != null) {
          heap.freeRecord(offset, size);
        } else {
          BlockAllocator.INSTANCE.freeBlock(offset, Integer.numberOfTrailingZeros(size));
          blockBytes += size;
        }
      }
      return blockBytes;
    }
  }
}
