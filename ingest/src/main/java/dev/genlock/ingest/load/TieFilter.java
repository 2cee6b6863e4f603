package dev.genlock.ingest.load;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a 64-bit hash of each row's key and event time in the heap, which proves for most loads
 * that no rows tie, at a fraction of the cost of {@link TiedRows}.
 */
final class TieFilter implements AutoCloseable {
  /**
   * A permit for each hash that the loads of this process may hold. A hash takes 8 bytes, and up to
   * as much again while its buffer grows.
   */
  static final Semaphore HEAP_BUDGET =
      new Semaphore((int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 32));

  private static final int PARTITION_BITS = 8;

  private final Semaphore budget;
  private final Identity identity;
  private final AtomicInteger rowCount = new AtomicInteger();
  private volatile boolean exceedsBudget;
  private final List<LongStream.Builder> partitions =
      Stream.generate(LongStream::builder).limit(1 << PARTITION_BITS).toList();

  /** What makes rows candidates if they have it in common. */
  enum Identity {
    KEY,
    KEY_AND_TIME,
    /** Versions of an event with different keys may still tie in another grouping. */
    EVENT_ID_AND_TIME
  }

  TieFilter(Semaphore budget, Identity identity) {
    this.budget = budget;
    this.identity = identity;
  }

  /** Thread-safe. */
  void addRows(RowBlockWriter block) {
    if (exceedsBudget || !budget.tryAcquire(block.getRowCount())) {
      exceedsBudget = true;
      return;
    }
    rowCount.addAndGet(block.getRowCount());
    long[] hashes = new long[block.getRowCount()];
    RowBlockReader row = block.createReader();
    for (int index = 0; row.next(); index++) {
      hashes[index] = computeHash(row);
    }
    synchronized (this) {
      for (long hash : hashes) {
        partitions.get((int) (hash >>> -PARTITION_BITS)).add(hash);
      }
    }
  }

  /**
   * Returns a test that accepts at least every row that ties, or null if none does. Beyond the
   * budget it accepts all. Must be called once, after the last {@link #addRows}.
   */
  @Nullable Predicate<RowBlockReader> findCandidates() {
    if (exceedsBudget) {
      return _ -> true;
    }
    long[] repeatedHashes =
        partitions.parallelStream().flatMapToLong(TieFilter::findRepeatedHashes).toArray();
    Arrays.sort(repeatedHashes);
    return repeatedHashes.length == 0
        ? null
        : row -> Arrays.binarySearch(repeatedHashes, computeHash(row)) >= 0;
  }

  /** Inserts the hashes into a table with linear probing, in which 0 marks a free slot. */
  private static LongStream findRepeatedHashes(LongStream.Builder partition) {
    long[] hashes = partition.build().toArray();
    long[] slots = new long[Integer.highestOneBit(hashes.length + 1) * 4];
    LongStream.Builder repeatedHashes = LongStream.builder();
    for (long hash : hashes) {
      int slot = (int) hash & (slots.length - 1);
      while (slots[slot] != 0 && slots[slot] != hash) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == hash) {
        repeatedHashes.add(hash);
      }
      slots[slot] = hash;
    }
    return repeatedHashes.build();
  }

  @Override
  public void close() {
    budget.release(rowCount.getAndSet(0));
  }

  private long computeHash(RowBlockReader row) {
    long eventTimeMicros = RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset());
    return KeyHash.computeInt64(
        switch (identity) {
          case KEY -> row.computeKeyHash();
          case KEY_AND_TIME -> row.computeKeyHash() ^ eventTimeMicros;
          case EVENT_ID_AND_TIME -> computeEventIdHash(row) ^ eventTimeMicros;
        });
  }

  private static long computeEventIdHash(RowBlockReader row) {
    byte[] block = row.getBuffer();
    return KeyHash.compute(
        block,
        EventKey.getIdOffset(block, row.getKeyOffset(), row.getKeyLength()),
        EventKey.getIdLength(block, row.getKeyOffset(), row.getKeyLength()));
  }
}
