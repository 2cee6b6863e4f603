package dev.genlock.harness.storage;

import static dev.genlock.harness.storage.BenchmarkTables.ROWS_PER_ENTRY;
import static dev.genlock.harness.storage.BenchmarkTables.SHARD_COUNT;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.VectorMemTableConfig;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The work of {@link DiskBenchmark} with every row in RocksDB: an entry is synced under a log key,
 * and its rows are then written without the write-ahead log, from which they could be replayed.
 *
 * <p>The third argument is the memtable, {@code skiplist} or {@code vector}. The latter suits a
 * database that is read only at start, but would need another store for catch-up reads.
 */
public final class RocksDbBenchmark {
  private static final int THREAD_COUNT = 4;

  private RocksDbBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    long loadEntryCount = Long.parseLong(arguments[1]) / SHARD_COUNT / ROWS_PER_ENTRY;
    BenchmarkTables tables = new BenchmarkTables();
    Stopwatch stopwatch = new Stopwatch();
    try (Options rowOptions = createOptions(arguments[2].equals("vector"));
        Options logOptions = createOptions(false);
        RocksDB rows = RocksDB.open(rowOptions, arguments[0] + "-rows");
        RocksDB log = RocksDB.open(logOptions, arguments[0] + "-log")) {
      recoverTables(rows, tables);
      if (tables.getRowCount() > 0) {
        stopwatch.printRate("recovered", tables.getRowCount());
      } else {
        writeEntries(rows, log, tables, loadEntryCount);
        stopwatch.printRate("wrote", 2 * loadEntryCount * SHARD_COUNT * ROWS_PER_ENTRY);
      }
    }
  }

  private static Options createOptions(boolean vectorMemtable) {
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferSize(128 << 20)
            .setMaxWriteBufferNumber(6)
            .setMaxBytesForLevelBase(512 << 20)
            .setMaxBackgroundJobs(6)
            .setBytesPerSync(1 << 20);
    return vectorMemtable
        ? options
            .setAllowConcurrentMemtableWrite(false)
            .setMemTableConfig(new VectorMemTableConfig())
        : options;
  }

  private static void writeEntries(
      RocksDB rows, RocksDB log, BenchmarkTables tables, long loadEntryCount) throws Exception {
    List<Future<?>> rowWrites = new ArrayList<>();
    try (WriteOptions synced = new WriteOptions().setSync(true);
        WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
        ExecutorService writers = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (long index = 1; index <= 2 * loadEntryCount; index++) {
        List<byte[]> entries = new ArrayList<>();
        try (WriteBatch group = new WriteBatch()) {
          for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            entries.add(tables.createEntry(shardId, index, loadEntryCount));
            group.put(encodeLogKey(shardId, index), entries.getLast());
            group.delete(encodeLogKey(shardId, index - 16));
          }
          log.write(synced, group);
        }
        // The previous group's rows were written during this group's sync.
        for (Future<?> write : rowWrites) {
          write.get();
        }
        rowWrites.clear();
        for (byte[] entry : entries) {
          rowWrites.add(writers.submit(() -> writeRows(rows, unlogged, entry)));
        }
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
          tables.applyBlock(shardId, entries.get(shardId));
        }
      }
    }
  }

  private static int writeRows(RocksDB rows, WriteOptions options, byte[] entry)
      throws RocksDBException {
    ByteBuffer key = ByteBuffer.allocateDirect(16);
    ByteBuffer value = ByteBuffer.allocateDirect(128);
    try (WriteBatch batch = new WriteBatch()) {
      for (RowBlockReader row = new RowBlockReader(entry); row.next(); ) {
        key.clear().putInt(row.getTableId()).put(entry, row.getKeyOffset(), row.getKeyLength());
        value.clear().put(entry, row.getRowOffset(), row.getRowLength());
        batch.put(key.flip(), value.flip());
      }
      rows.write(options, batch);
      return batch.count();
    }
  }

  private static void recoverTables(RocksDB rows, BenchmarkTables tables) throws Exception {
    try (ExecutorService readers = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<?>> scans = new ArrayList<>();
      for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
        int id = shardId;
        scans.add(readers.submit(() -> recoverShard(rows, tables, id)));
      }
      for (Future<?> scan : scans) {
        scan.get();
      }
    }
  }

  private static void recoverShard(RocksDB rows, BenchmarkTables tables, int shardId) {
    RowBlockWriter block = new RowBlockWriter();
    byte[] key = new byte[12];
    byte[] value = new byte[128];
    try (ReadOptions options = new ReadOptions().setFillCache(false).setReadaheadSize(1 << 20);
        RocksIterator iterator = rows.newIterator(options)) {
      iterator.seek(ByteBuffer.allocate(4).putInt(shardId).array());
      for (boolean more = true; more; ) {
        more = iterator.isValid() && iterator.key(key) > 0 && key[3] == shardId;
        if (more) {
          block.append(shardId, key, 4, 8, value, 0, iterator.value(value));
          iterator.next();
        }
        if (!more || block.size() > 1 << 20) {
          // The tables have one writer.
          synchronized (tables) {
            tables.applyBlock(shardId, block.toByteArray());
          }
          block.clear();
        }
      }
    }
  }

  private static byte[] encodeLogKey(int shardId, long index) {
    return ByteBuffer.allocate(12).putInt(shardId).putLong(index).array();
  }
}
