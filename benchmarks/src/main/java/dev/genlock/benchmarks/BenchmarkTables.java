package dev.genlock.benchmarks;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.RowPrefetcher;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableMemory;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The tables and the synthetic entries of {@link DiskBenchmark}: one table per shard. */
final class BenchmarkTables {
  static final int SHARD_COUNT = 48;
  static final int ROWS_PER_ENTRY = 384;
  private static final int ROW_LENGTH = 76;
  private static final int PREFETCH_BATCH_SIZE = 32;

  private final TableMemory memory = new TableMemory();
  private final RowTable[] tables = new RowTable[SHARD_COUNT];
  private final SplittableRandom random = new SplittableRandom();
  private final long[] hashes = new long[PREFETCH_BATCH_SIZE];
  private final byte[] key = new byte[Long.BYTES];
  private final byte[] row = new byte[ROW_LENGTH];
  private final RowBlockWriter block = new RowBlockWriter();
  private final RowPrefetcher prefetcher = new RowPrefetcher();

  BenchmarkTables() {
    Arrays.setAll(tables, _ -> memory.createTable(random.nextLong()));
  }

  RowTable getTable(int shardId) {
    return tables[shardId];
  }

  long getRowCount() {
    return Arrays.stream(tables).mapToLong(RowTable::getRowCount).sum();
  }

  /** The first {@code loadEntryCount} entries of a shard insert keys, and later ones overwrite. */
  byte[] createEntry(int shardId, long index, long loadEntryCount) {
    block.clear();
    for (int number = 0; number < ROWS_PER_ENTRY; number++) {
      long id =
          index <= loadEntryCount
              ? (index - 1) * ROWS_PER_ENTRY + number
              : random.nextLong(loadEntryCount * ROWS_PER_ENTRY);
      LittleEndian.putLong(key, 0, KeyHash.computeInt64(id));
      for (int offset = 0; offset + Long.BYTES <= ROW_LENGTH; offset += Long.BYTES) {
        LittleEndian.putLong(row, offset, random.nextLong());
      }
      block.append(shardId, key, 0, key.length, row, 0, row.length);
    }
    return block.toByteArray();
  }

  void applyBlock(int shardId, byte[] bytes) {
    RowTable table = tables[shardId];
    RowBlockReader ahead = new RowBlockReader(bytes);
    RowBlockReader rows = new RowBlockReader(bytes);
    for (int count = PREFETCH_BATCH_SIZE; count == PREFETCH_BATCH_SIZE; ) {
      for (count = 0; count < PREFETCH_BATCH_SIZE && ahead.next(); count++) {
        hashes[count] = KeyHash.compute(bytes, ahead.getKeyOffset(), ahead.getKeyLength());
        prefetcher.addKey(table, hashes[count]);
      }
      prefetcher.flush();
      for (int index = 0; index < count && rows.next(); index++) {
        table.put(
            hashes[index],
            bytes,
            rows.getKeyOffset(),
            rows.getKeyLength(),
            bytes,
            rows.getRowOffset(),
            rows.getRowLength());
      }
    }
  }
}
