package dev.genlock.ingest.load;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a 64-bit hash of each row's key and event time in the heap, which proves for most loads
 * that no rows tie, at a fraction of the cost of {@link TiedRows}.
 */
final class TieFilter {
  /** The hashes take 8 bytes each, and up to as much again while their buffers grow. */
  static final long MAX_ROW_COUNT = Runtime.getRuntime().maxMemory() / 32;

  private static final int PARTITION_BITS = 6;

  private final long maxRowCount;
  private final AtomicLong rowCount = new AtomicLong();
  private final List<LongStream.Builder> partitions =
      Stream.generate(LongStream::builder).limit(1 << PARTITION_BITS).toList();

  TieFilter(long maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  /** Thread-safe. */
  void addRows(RowBlockWriter block) {
    if (rowCount.addAndGet(block.getRowCount()) > maxRowCount) {
      return;
    }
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
   * Returns a test that accepts at least every row that ties, or null if none does. Beyond {@code
   * maxRowCount} rows it accepts all. Must be called once, after the last {@link #addRows}.
   */
  @Nullable Predicate<RowBlockReader> findCandidates() {
    if (rowCount.get() > maxRowCount) {
      return _ -> true;
    }
    long[] repeatedHashes =
        partitions.parallelStream().flatMapToLong(TieFilter::findRepeatedHashes).toArray();
    Arrays.sort(repeatedHashes);
    return repeatedHashes.length == 0
        ? null
        : row -> Arrays.binarySearch(repeatedHashes, computeHash(row)) >= 0;
  }

  private static LongStream findRepeatedHashes(LongStream.Builder partition) {
    long[] hashes = partition.build().toArray();
    Arrays.sort(hashes);
    return IntStream.range(1, hashes.length)
        .filter(i -> hashes[i] == hashes[i - 1] && (i == 1 || hashes[i] != hashes[i - 2]))
        .mapToLong(i -> hashes[i]);
  }

  private static long computeHash(RowBlockReader row) {
    long eventTimeMicros = RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset());
    return KeyHash.computeInt64(row.computeKeyHash() ^ eventTimeMicros);
  }
}
