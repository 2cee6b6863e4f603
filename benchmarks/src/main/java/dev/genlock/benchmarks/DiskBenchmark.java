package dev.genlock.benchmarks;

import static dev.genlock.benchmarks.BenchmarkTables.ROWS_PER_ENTRY;
import static dev.genlock.benchmarks.BenchmarkTables.SHARD_COUNT;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.disk.DiskStorage;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.table.RowTable;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/**
 * Measures one node's durable writes and its recovery. Each shard keeps one entry in flight and
 * applies it once it is durable, while checkpoints run as they fall due.
 *
 * <p>The arguments are a directory and a row count. A directory without data is filled, and then as
 * many random rows are overwritten. A directory with data is only recovered.
 */
public final class DiskBenchmark implements ShardDisk.RecoveryVisitor {
  private static final int CHUNK_BYTES = 1 << 20;

  private final BenchmarkTables tables = new BenchmarkTables();
  private final long[] appliedIndexes = new long[SHARD_COUNT];
  private final Histogram commitNanos = new Histogram(2);
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final long loadEntryCount;
  private final DiskStorage disk;
  private int finishedShardCount;
  private boolean checkpointing;
  private long checkpointBytes;

  private DiskBenchmark(Path directory, long rowCount, EventLoop loop) {
    loadEntryCount = rowCount / SHARD_COUNT / ROWS_PER_ENTRY;
    disk = DiskStorage.open(directory, loop, completion::completeExceptionally);
  }

  public static void main(String[] arguments) {
    try (NettyNetwork network = new NettyNetwork()) {
      EventLoop loop = network.createLoop("benchmark");
      Stopwatch stopwatch = new Stopwatch();
      DiskBenchmark benchmark =
          new DiskBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[1]), loop);
      System.out.printf("opened in %.1f s%n", stopwatch.getSeconds());
      benchmark.disk.recover(benchmark);
      if (benchmark.tables.getRowCount() > 0) {
        stopwatch.printRate("recovered", benchmark.tables.getRowCount());
      } else {
        benchmark.measureWrites(loop);
      }
      System.out.printf("%d MB on disk%n", benchmark.disk.getUsedBytes() / 1_000_000);
      CompletableFuture.runAsync(benchmark.disk::close, loop::execute).join();
    }
  }

  @Override
  public void onCheckpoint(int shardId, long index, byte[] header) {}

  @Override
  public void onChunk(int shardId, byte[] chunk) {
    tables.applyBlock(shardId, chunk);
  }

  @Override
  public void onEntry(int shardId, long index, byte[] entry) {
    tables.applyBlock(shardId, entry);
  }

  private void measureWrites(EventLoop loop) {
    Stopwatch stopwatch = new Stopwatch();
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      int id = shardId;
      loop.execute(() -> appendEntry(id));
    }
    completion.join();
    stopwatch.printRate("wrote", 2 * loadEntryCount * SHARD_COUNT * ROWS_PER_ENTRY);
    System.out.printf(
        "commit %s; %d MB of checkpoints%n",
        TableBenchmark.formatDurations(commitNanos), checkpointBytes / 1_000_000);
  }

  private void appendEntry(int shardId) {
    long index = appliedIndexes[shardId] + 1;
    byte[] entry = tables.createEntry(shardId, index, loadEntryCount);
    long startNanos = System.nanoTime();
    disk.append(
        shardId,
        index,
        entry,
        () -> {
          commitNanos.recordValue(System.nanoTime() - startNanos);
          tables.applyBlock(shardId, entry);
          appliedIndexes[shardId] = index;
          if (index < 2 * loadEntryCount) {
            appendEntry(shardId);
            startDueCheckpoint();
          } else if (++finishedShardCount == SHARD_COUNT) {
            completion.complete(null);
          }
        });
  }

  private void startDueCheckpoint() {
    List<Integer> shardIds = checkpointing ? List.of() : disk.listShardsToCheckpoint();
    if (!shardIds.isEmpty()) {
      checkpointing = true;
      int shardId = shardIds.getFirst();
      writeChunks(shardId, 0, disk.beginCheckpoint(shardId, appliedIndexes[shardId], new byte[0]));
    }
  }

  /** Writes several chunks per pass of the loop, so that checkpoints keep up with the entries. */
  private void writeChunks(int shardId, long firstCursor, ShardDisk.CheckpointWriter writer) {
    RowBlockWriter block = new RowBlockWriter(2 * CHUNK_BYTES);
    long cursor = firstCursor;
    for (int chunk = 0; chunk < 4 && cursor != RowTable.SCAN_END; chunk++, block.clear()) {
      cursor = tables.getTable(shardId).scan(cursor, CHUNK_BYTES, shardId, block);
      checkpointBytes += block.size();
      writer.write(block.toByteArray(), () -> {});
    }
    long nextCursor = cursor;
    if (cursor == RowTable.SCAN_END) {
      writer.finish(0, () -> checkpointing = false);
    } else {
      writer.write(new byte[0], () -> writeChunks(shardId, nextCursor, writer));
    }
  }
}
