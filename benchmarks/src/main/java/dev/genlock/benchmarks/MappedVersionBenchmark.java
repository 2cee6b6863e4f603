package dev.genlock.benchmarks;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.table.RowPrefetcher;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Compares two ways to serve a data version: loaded into a table, and mapped from a file with a
 * hash index under a table of newer rows. Arguments: a new file and the row count.
 */
public final class MappedVersionBenchmark {
  private static final int BATCH_SIZE = 32;
  private static final int ROW_BYTES = RowHeader.SOURCE_HEADER_SIZE + 65;

  /** A key, an event time of 4 bytes and the values, as in the table's compact records. */
  private static final int RECORD_BYTES = 80;

  private static final int OFFSET_BITS = 40;

  private final int rowCount;
  private final long slotCount;
  private final byte[] keys = new byte[BATCH_SIZE * Long.BYTES];
  private final long[] hashes = new long[BATCH_SIZE];
  private final long[] offsets = new long[BATCH_SIZE];
  private final byte[] row = new byte[ROW_BYTES];
  private final RowPrefetcher prefetcher = new RowPrefetcher();
  private final SplittableRandom random = new SplittableRandom(1);
  private long loadSum;

  private MappedVersionBenchmark(int rowCount) {
    this.rowCount = rowCount;
    slotCount = rowCount * 3L / 2;
  }

  public static void main(String[] args) throws Exception {
    new MappedVersionBenchmark(Integer.parseInt(args[1])).compareDesigns(Path.of(args[0]));
  }

  private void compareDesigns(Path path) throws IOException, InterruptedException {
    long fileBytes = slotCount * Long.BYTES + (long) rowCount * RECORD_BYTES;
    try (FileChannel channel = FileChannel.open(path, CREATE_NEW, READ, WRITE);
        TableMemory memory = new TableMemory()) {
      writeFile(channel, fileBytes);
      Stopwatch stopwatch = new Stopwatch();
      RowTable loaded = fillTable(memory, 1);
      stopwatch.printRate("loaded", rowCount);
      RowTable noRows = memory.createTable(2);
      RowTable newerRows = fillTable(memory, 10);
      try (Arena arena = Arena.ofConfined()) {
        stopwatch = new Stopwatch();
        MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, fileBytes, arena);
        new CRC32C().update(file.asByteBuffer());
        stopwatch.printRate("mapped and verified", rowCount);
        for (int round = 0; round < 4; round++) {
          timeLookups("table: read", loaded, MemorySegment.NULL, 200_000);
          timeLookups("mapped: read", noRows, file, 200_000);
          timeLookups("mapped, 10% newer: read", newerRows, file, 200_000);
        }
      }
      new ProcessBuilder("dd", "if=" + path, "iflag=nocache", "count=0").start().waitFor();
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, fileBytes, arena);
        timeLookups("mapped, not cached: read", noRows, file, 10);
      }
    } finally {
      Files.deleteIfExists(path);
    }
    System.out.println("checksum " + loadSum);
  }

  private void writeFile(FileChannel channel, long fileBytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment file = arena.allocate(fileBytes);
      for (int key = 0; key < rowCount; key++) {
        long offset = slotCount * Long.BYTES + (long) key * RECORD_BYTES;
        file.set(JAVA_LONG_UNALIGNED, offset, key);
        file.set(JAVA_LONG_UNALIGNED, offset + RECORD_BYTES - Long.BYTES, ~key);
        long hash = setKey(0, key);
        long slot = getHomeSlot(hash);
        while (file.get(JAVA_LONG_UNALIGNED, slot * Long.BYTES) != 0) {
          slot = (slot + 1) % slotCount;
        }
        file.set(JAVA_LONG_UNALIGNED, slot * Long.BYTES, hash << OFFSET_BITS | offset);
      }
      for (ByteBuffer buffer = file.asByteBuffer(); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
      channel.force(false);
    }
  }

  private RowTable fillTable(TableMemory memory, int keyStep) {
    RowTable table = memory.createTable(keyStep);
    row[RowHeader.FLAGS_OFFSET] = RowHeader.SOURCE_FLAG;
    for (int first = 0; first < rowCount; first += BATCH_SIZE * keyStep) {
      for (int index = 0; index < BATCH_SIZE; index++) {
        prefetcher.addKey(table, setKey(index, first + index * keyStep));
      }
      prefetcher.flush();
      for (int index = 0; index < BATCH_SIZE; index++) {
        LittleEndian.putLong(row, ROW_BYTES - Long.BYTES, ~(first + index * keyStep));
        table.put(hashes[index], keys, index * Long.BYTES, Long.BYTES, row, 0, ROW_BYTES);
      }
      memory.reclaim();
    }
    return table;
  }

  private void timeLookups(String name, RowTable table, MemorySegment file, int batchCount) {
    long startNanos = System.nanoTime();
    for (int batch = 0; batch < batchCount; batch++) {
      readBatch(table, file);
    }
    System.out.printf(
        "%s %d ns/row%n", name, (System.nanoTime() - startNanos) / batchCount / BATCH_SIZE);
  }

  /** Both designs load the slots and then the records of a batch before they use any. */
  private void readBatch(RowTable table, MemorySegment file) {
    for (int index = 0; index < BATCH_SIZE; index++) {
      prefetcher.addKey(table, setKey(index, random.nextInt(rowCount)));
    }
    prefetcher.flush();
    if (file.byteSize() > 0) {
      for (int index = 0; index < BATCH_SIZE; index++) {
        loadSum += file.get(JAVA_BYTE, getHomeSlot(hashes[index]) * Long.BYTES);
      }
      for (int index = 0; index < BATCH_SIZE; index++) {
        offsets[index] = findRecord(file, index, false);
      }
      for (int index = 0; index < BATCH_SIZE; index++) {
        loadSum +=
            file.get(JAVA_BYTE, offsets[index])
                + file.get(JAVA_BYTE, offsets[index] + RECORD_BYTES - 1);
      }
    }
    for (int index = 0; index < BATCH_SIZE; index++) {
      if (table.copyRow(hashes[index], keys, index * Long.BYTES, Long.BYTES, row, 0) < 0) {
        int length = RECORD_BYTES - Long.BYTES;
        MemorySegment.copy(
            file,
            JAVA_BYTE,
            findRecord(file, index, true) + Long.BYTES,
            row,
            ROW_BYTES - length,
            length);
      }
      if (LittleEndian.getLong(row, ROW_BYTES - Long.BYTES)
          != ~LittleEndian.getLong(keys, index * Long.BYTES)) {
        throw new IllegalStateException("a lookup returned another row");
      }
    }
  }

  private long findRecord(MemorySegment file, int index, boolean comparesKey) {
    for (long slot = getHomeSlot(hashes[index]); ; slot = slot + 1 == slotCount ? 0 : slot + 1) {
      long offset = file.get(JAVA_LONG_UNALIGNED, slot * Long.BYTES) ^ hashes[index] << OFFSET_BITS;
      if (offset >>> OFFSET_BITS == 0
          && (!comparesKey
              || file.get(JAVA_LONG_UNALIGNED, offset)
                  == LittleEndian.getLong(keys, index * Long.BYTES))) {
        return offset;
      }
    }
  }

  private long setKey(int index, long key) {
    LittleEndian.putLong(keys, index * Long.BYTES, key);
    hashes[index] = KeyHash.compute(keys, index * Long.BYTES, Long.BYTES);
    return hashes[index];
  }

  private long getHomeSlot(long hash) {
    return Math.unsignedMultiplyHigh(hash, slotCount);
  }
}
