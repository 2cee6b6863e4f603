package dev.genlock.store.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.StreamOrigin;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RowTableTest {
  private final TableMemory memory = new TableMemory();
  private final RowTable table = memory.createTable(42);
  private final SplittableRandom random = new SplittableRandom(1);

  @AfterEach
  void closeReturnsAllMemory() {
    memory.close();
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void emptyTableHoldsNoMemoryAndNoRows() {
    assertThat(getRow(encodeKey(1))).isNull();
    assertThat(table.scan(0, 100, 1, new RowBlockWriter())).isEqualTo(RowTable.SCAN_END);
    assertThat(memory.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7000, 12_000, 500_000})
  void matchesAMapUnderRandomWritesOfAllSizes(int expectedRowCount) {
    table.expectRows(expectedRowCount);
    Map<ByteBuffer, byte[]> expected = new HashMap<>();
    for (int step = 0; step < 150_000; step++) {
      int id = random.nextInt(30_000);
      byte[] key = Arrays.copyOf(encodeKey(id), id % 100 == 0 ? id % 1025 : 8 + id % 13);
      byte[] row = new byte[random.nextInt(step % 5000 == 0 ? 1 << 20 : 50 + step / 300)];
      random.nextBytes(row);
      if (step % 2 == 0) {
        putRow(key, row);
      } else {
        table.putUnshared(computeHash(key), key, 0, key.length, row, 0, row.length);
      }
      expected.put(ByteBuffer.wrap(key), row);
      if (step % 500 == 0) {
        memory.reclaim();
      }
    }
    expected.forEach(
        (key, row) -> {
          byte[] keyBytes = new byte[key.capacity()];
          key.get(0, keyBytes);
          assertThat(getRow(keyBytes)).isEqualTo(row);
        });
    assertThat(getRow(encodeKey(-1))).isNull();
    assertThat(table.getRowCount()).isEqualTo(expected.size());
    assertThat(table.getByteCount())
        .isEqualTo(
            expected.entrySet().stream()
                .mapToLong(entry -> entry.getKey().capacity() + entry.getValue().length)
                .sum());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3000, 400_000})
  void deferredPutsTakeEffectInOrderBeforeAnyOtherCall(int putsPerCall) {
    SplittableRandom deferredRandom = new SplittableRandom(putsPerCall);
    Map<Integer, byte[]> expectedRows = new HashMap<>();
    byte[] output = new byte[64];
    for (int putCount = 1; putCount <= 400_000; putCount++) {
      int id = deferredRandom.nextInt(200_000);
      byte[] row = new byte[1 + deferredRandom.nextInt(output.length)];
      deferredRandom.nextBytes(row);
      // Pairs of keys share a hash.
      table.putDeferred(id / 2, encodeKey(id), 0, 8, row, 0, row.length);
      expectedRows.put(id, row);
      if (putCount % putsPerCall == 0) {
        assertThat(table.remove(id / 2, encodeKey(id), 0, 8)).isTrue();
        expectedRows.remove(id);
        memory.reclaim();
      }
    }
    assertThat(table.getRowCount()).isEqualTo(expectedRows.size());
    assertThat(table.getByteCount())
        .isEqualTo(expectedRows.values().stream().mapToLong(row -> 8 + row.length).sum());
    assertThat(expectedRows.keySet())
        .allMatch(
            id ->
                Arrays.equals(
                    expectedRows.get(id),
                    Arrays.copyOf(output, table.copyRow(id / 2, encodeKey(id), 0, 8, output, 0))));
  }

  @Test
  void keysWithEqualHashesStayDistinct() {
    byte[] output = new byte[1];
    for (int id = 0; id < 100; id++) {
      table.put(7, encodeKey(id), 0, 8, new byte[] {(byte) id}, 0, 1);
    }
    for (int id = 0; id < 100; id++) {
      assertThat(table.copyRow(7, encodeKey(id), 0, 8, output, 0)).isEqualTo(1);
      assertThat(output[0]).isEqualTo((byte) id);
    }
    assertThat(table.contains(7, encodeKey(100), 0, 8)).isFalse();
    RowBlockWriter block = new RowBlockWriter();
    assertThat(table.scan(0, 1, 1, block)).isEqualTo(RowTable.SCAN_END);
    assertThat(block.getRowCount()).isEqualTo(100);
  }

  @Test
  void segmentSplitsWhenAllOfItsKeysFallIntoOneHalf() {
    List<byte[]> keys =
        LongStream.iterate(0, id -> id + 1)
            .mapToObj(RowTableTest::encodeKey)
            .filter(key -> table.computePosition(computeHash(key)) < SlotIndex.POSITION_LIMIT / 2)
            .limit(7000)
            .toList();
    keys.forEach(key -> putRow(key, key));
    assertThat(keys).allMatch(key -> Arrays.equals(getRow(key), key));
  }

  @Test
  void reportsTheNeededLengthWithoutCopying() {
    byte[] key = encodeKey(1);
    putRow(key, encodeRow(5, 16));
    byte[] output = new byte[20];
    assertThat(table.copyRow(computeHash(key), key, 0, 8, output, 5)).isEqualTo(16);
    assertThat(output).containsOnly(0);
  }

  @Test
  void refusesOversizedKeysAndRows() {
    assertThatIllegalArgumentException().isThrownBy(() -> putRow(new byte[1025], new byte[1]));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> putRow(new byte[1], new byte[RowTable.MAX_ROW_LENGTH + 1]));
    assertThat(table.getRowCount()).isZero();
  }

  @Test
  void scanVisitsEachOriginalKeyOnceWithItsCurrentRowAcrossGrowth() {
    int originalCount = 3000;
    long[] versions = new long[originalCount];
    fillTable(originalCount, 16);
    List<Long> visitedIds = new ArrayList<>();
    long nextId = originalCount;
    for (long cursor = 0; cursor != RowTable.SCAN_END; ) {
      RowBlockWriter block = new RowBlockWriter();
      cursor = table.scan(cursor, 2000, 9, block);
      assertThat(block.size()).isLessThan(3000);
      decodeBlock(block)
          .forEach(
              (id, version) -> {
                if (id < originalCount) {
                  assertThat(version).isEqualTo(versions[id.intValue()]);
                  visitedIds.add(id);
                }
              });
      for (int step = 0; step < 1000 && nextId < 60_000; step++) {
        putRow(encodeKey(nextId++), encodeRow(0, 16));
        int id = random.nextInt(originalCount);
        putRow(encodeKey(id), encodeRow(++versions[id], 16));
      }
      memory.reclaim();
    }
    assertThat(visitedIds).hasSize(originalCount).doesNotHaveDuplicates();
  }

  @Test
  void sampleIsUniformAndDistinct() {
    // At this size some segments have split and others have not.
    int rowCount = 26_600;
    fillTable(rowCount, 8);
    RowBlockWriter scanned = new RowBlockWriter();
    table.scan(0, rowCount * 20 / 4, 9, scanned);
    Set<Long> firstQuarter = new HashSet<>(decodeBlock(scanned).keySet());
    RowBlockWriter sampled = new RowBlockWriter();
    table.sample(random, 8000, 9, sampled);
    Set<Long> sampledIds = decodeBlock(sampled).keySet();
    assertThat(sampledIds).hasSize(8000);
    assertThat(sampledIds.stream().filter(firstQuarter::contains).count()).isBetween(1850L, 2150L);

    sampled.clear();
    table.sample(random, rowCount, 9, sampled);
    assertThat(decodeBlock(sampled)).hasSize(rowCount);
  }

  @Test
  void overwritesReuseMemoryEvenWhenRowsChangeSize() {
    for (int rowLength = 64; rowLength <= 256; rowLength += 8) {
      fillTable(20_000, rowLength);
      reclaimAll();
    }
    assertThat(memory.getUsedBytes()).isLessThan(2 * table.getByteCount());
    assertThat(getRow(encodeKey(77))).hasSize(256);
  }

  @Test
  void overwritesReuseMoreRecordsThanAFreeStackHolds() {
    fillTable(3000, 64);
    fillTable(3000, 64);
    reclaimAll();
    long usedBytes = memory.getUsedBytes();
    for (int pass = 0; pass < 10; pass++) {
      fillTable(3000, 64);
      reclaimAll();
    }
    assertThat(memory.getUsedBytes()).isEqualTo(usedBytes);
  }

  @Test
  void droppedMemoryReturnsOnlyAfterReadersLeave() {
    fillTable(10_000, 64);
    reclaimAll();
    long usedBytes = memory.getUsedBytes();
    TableFactory.Reader reader = memory.registerReader();
    reader.enter();
    table.drop();
    reclaimAll();
    assertThat(memory.getUsedBytes()).isEqualTo(usedBytes);
    assertThat(getRow(encodeKey(1))).isNull();
    assertThat(table.isDropped()).isTrue();
    reader.exit();
    reclaimAll();
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void readersSeeNoTornAbsentOrOlderRowDuringGrowthAndCompaction() throws Exception {
    int keyCount = 4000;
    fillTable(keyCount, 8);
    AtomicLongArray seenVersions = new AtomicLongArray(keyCount);
    AtomicBoolean writing = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      List<Future<?>> results = new ArrayList<>();
      for (int thread = 0; thread < 3; thread++) {
        SplittableRandom readerRandom = random.split();
        results.add(executor.submit(() -> checkReads(readerRandom, seenVersions, writing)));
      }
      try {
        for (int version = 1; version <= 1_500_000; version++) {
          int id = random.nextInt(version % 2 == 0 ? 4 : keyCount);
          putRow(encodeKey(id), encodeRow(version, getRowLength(version)));
          seenVersions.accumulateAndGet(id, version, Math::max);
          if (version % 30 == 0) {
            putRow(encodeKey(keyCount + version), encodeRow(0, 8));
            memory.reclaim();
          }
        }
      } finally {
        writing.set(false);
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  @Test
  void matchesASetWhileItGrowsAndShrinks() {
    Set<Long> expected = new HashSet<>();
    for (int step = 0; step < 1_200_000; step++) {
      long id = random.nextInt(40_000);
      if (random.nextInt(100) < (step / 200_000 % 2 == 0 ? 80 : 2)) {
        putRow(encodeKey(id), encodeRow(id, 16));
        expected.add(id);
      } else if (removeRow(id) != expected.remove(id)) {
        throw new AssertionError("remove gave the wrong result for id " + id + " at step " + step);
      }
      if (step % 5000 == 0) {
        memory.reclaim();
      }
      if (step % 100_000 == 0) {
        RowBlockWriter block = new RowBlockWriter();
        table.scan(0, Integer.MAX_VALUE, 9, block);
        assertThat(decodeBlock(block).keySet()).isEqualTo(expected);
        block.clear();
        table.sample(random, 50, 9, block);
        assertThat(expected.containsAll(decodeBlock(block).keySet())).isTrue();
      }
    }
    assertThat(table.getRowCount()).isEqualTo(expected.size());
    assertThat(table.getByteCount()).isEqualTo(24L * expected.size());
  }

  @Test
  void memoryStaysFlatWhileNewKeysReplaceOldOnes() {
    int liveCount = 20_000;
    fillTable(liveCount, 64);
    long earlyBytes = 0;
    for (int id = liveCount; id < 100 * liveCount; id++) {
      putRow(encodeKey(id), encodeRow(0, 64));
      removeRow(id - liveCount);
      if (id % 1000 == 0) {
        memory.reclaim();
        if (id <= 10 * liveCount) {
          earlyBytes = Math.max(earlyBytes, memory.getUsedBytes());
        }
      }
    }
    reclaimAll();
    assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(earlyBytes * 11 / 10);
    assertThat(earlyBytes).isLessThan(2 * table.getByteCount());
  }

  @Test
  void shrinkingTableReturnsItsRecordsAndItsIndex() {
    fillTable(300_000, 64);
    for (int id = 3000; id < 300_000; id++) {
      removeRow(id);
    }
    reclaimAll();
    assertThat(memory.getUsedBytes()).isLessThan(3 * table.getByteCount());
    for (int id = 0; id < 3000; id++) {
      assertThat(removeRow(id)).isTrue();
    }
    reclaimAll();
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void scanVisitsEachRemainingKeyOnceWhileSegmentsMerge() {
    int keyCount = 100_000;
    fillTable(keyCount, 16);
    List<Long> visitedIds = new ArrayList<>();
    long nextId = 2000;
    for (long cursor = 0; cursor != RowTable.SCAN_END; ) {
      RowBlockWriter block = new RowBlockWriter();
      cursor = table.scan(cursor, 2000, 9, block);
      visitedIds.addAll(decodeBlock(block).keySet());
      for (int step = 0; step < 1500 && nextId < keyCount; step++) {
        removeRow(nextId++);
      }
      memory.reclaim();
    }
    assertThat(nextId).isEqualTo(keyCount);
    assertThat(visitedIds).doesNotHaveDuplicates().filteredOn(id -> id < 2000).hasSize(2000);
  }

  @Test
  void scanThatRemovesItsRowsEmptiesTheTable() {
    fillTable(100_000, 16);
    for (long cursor = 0; cursor != RowTable.SCAN_END; ) {
      RowBlockWriter block = new RowBlockWriter();
      cursor = table.scan(cursor, 20_000, 9, block);
      decodeBlock(block).keySet().forEach(this::removeRow);
      memory.reclaim();
    }
    reclaimAll();
    assertThat(table.getRowCount()).isZero();
    assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(64 << 10);
  }

  @Test
  void readersMissNoRowWhileOtherKeysComeAndGo() throws Exception {
    int keyCount = 500;
    fillTable(keyCount, 8);
    AtomicLongArray seenVersions = new AtomicLongArray(keyCount);
    AtomicBoolean writing = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      SplittableRandom readerRandom = random.split();
      Future<?> result = executor.submit(() -> checkReads(readerRandom, seenVersions, writing));
      try {
        for (int round = 0; round < 30; round++) {
          int firstId = keyCount + round * 50_000;
          int liveCount = 1 + random.nextInt(30_000);
          for (int step = 0; step < 50_000 + liveCount; step++) {
            if (step < 50_000) {
              putRow(encodeKey(firstId + step), encodeRow(1, 8));
            }
            if (step >= liveCount) {
              removeRow(firstId + step - liveCount);
            }
            if (step % 100 == 0) {
              memory.reclaim();
            }
          }
        }
      } finally {
        writing.set(false);
      }
      result.get();
    }
    assertThat(table.getRowCount()).isEqualTo(keyCount);
  }

  private boolean removeRow(long id) {
    byte[] key = encodeKey(id);
    return table.remove(computeHash(key), key, 0, key.length);
  }

  private void checkReads(
      SplittableRandom readerRandom, AtomicLongArray seenVersions, AtomicBoolean writing) {
    TableFactory.Reader reader = memory.registerReader();
    RowPrefetcher prefetcher = new RowPrefetcher();
    byte[] output = new byte[1024];
    do {
      int id = readerRandom.nextInt(readerRandom.nextBoolean() ? 4 : seenVersions.length());
      byte[] key = encodeKey(id);
      long minVersion = seenVersions.get(id);
      reader.enter();
      prefetcher.addKey(table, computeHash(key));
      prefetcher.flush();
      int length = table.copyRow(computeHash(key), key, 0, 8, output, 0);
      reader.exit();
      long version = ByteBuffer.wrap(output).getLong();
      byte[] expected = encodeRow(version, getRowLength(version));
      if (length < 0
          || version < minVersion
          || !Arrays.equals(output, 0, length, expected, 0, expected.length)) {
        throw new AssertionError("key " + id + ": length " + length + ", version " + version);
      }
      seenVersions.accumulateAndGet(id, version, Math::max);
    } while (writing.get());
  }

  private static int getRowLength(long version) {
    return 8 + 8 * (int) (version / 50_000);
  }

  private void reclaimAll() {
    for (int call = 0; call < 100; call++) {
      memory.reclaim();
    }
  }

  private void fillTable(int rowCount, int rowLength) {
    for (int id = 0; id < rowCount; id++) {
      putRow(encodeKey(id), encodeRow(0, rowLength));
    }
  }

  private void putRow(byte[] key, byte[] row) {
    table.put(computeHash(key), key, 0, key.length, row, 0, row.length);
  }

  private byte[] getRow(byte[] key) {
    int length = table.copyRow(computeHash(key), key, 0, key.length, new byte[0], 0);
    if (length < 0) {
      return null;
    }
    byte[] row = new byte[length];
    table.copyRow(computeHash(key), key, 0, key.length, row, 0);
    return row;
  }

  private static Map<Long, Long> decodeBlock(RowBlockWriter block) {
    Map<Long, Long> versionsById = new HashMap<>();
    RowBlockReader reader = new RowBlockReader(block.toByteArray());
    ByteBuffer buffer = ByteBuffer.wrap(reader.getBuffer());
    while (reader.next()) {
      assertThat(reader.getTableId()).isEqualTo(9);
      long id = buffer.getLong(reader.getKeyOffset());
      assertThat(versionsById.put(id, buffer.getLong(reader.getRowOffset()))).isNull();
    }
    return versionsById;
  }

  private static long computeHash(byte[] key) {
    return KeyHash.compute(key, 0, key.length);
  }

  private static byte[] encodeKey(long id) {
    return ByteBuffer.allocate(8).putLong(id).array();
  }

  private static byte[] encodeRow(long version, int length) {
    ByteBuffer row = ByteBuffer.allocate(length);
    while (row.remaining() >= 8) {
      row.putLong(version);
    }
    return row.array();
  }

  @Test
  void rowOfStreamOriginIsAsCompactAsAPushedRow() {
    byte[] pushed = new byte[RowHeader.SOURCE_HEADER_SIZE + 9];
    long eventMicros = 1_800_000_000_000_000L;
    LittleEndian.putLong(pushed, RowHeader.EVENT_TIME_OFFSET, eventMicros);
    LittleEndian.putLong(pushed, RowHeader.CREATED_TIME_OFFSET, eventMicros + 60_000_000);
    pushed[RowHeader.FLAGS_OFFSET] = RowHeader.SOURCE_FLAG;
    long template = Records.createTemplate(pushed, 0, pushed.length);
    byte[] key = new byte[8];
    byte[] streamed = StreamOrigin.markRow(pushed, pushed.length, 0, 30_000_000);

    assertThat(
            Records.getSize(
                Records.encodeHeader(template, key, 0, 8, streamed, 0, streamed.length)))
        .isEqualTo(
            Records.getSize(Records.encodeHeader(template, key, 0, 8, pushed, 0, pushed.length)));

    for (int flags = 0; flags < 256; flags++) {
      for (long recordOffset : new long[] {0, 1, 1L << 40, StreamOrigin.MAX_OFFSET}) {
        byte[] row = StreamOrigin.markRow(pushed, pushed.length, flags % 3, recordOffset);
        row[RowHeader.FLAGS_OFFSET] = (byte) flags;
        putRow(key, row);
        byte[] output = new byte[row.length];
        table.copyRow(KeyHash.compute(key, 0, 8), key, 0, 8, output, 0);
        assertThat(output).isEqualTo(row);
      }
    }
  }

  @Test
  void holdsTheLargestRecordAfterItHasGainedATrailer() {
    putRow(new byte[1], new byte[DerivedColumns.MAX_RECORD_SIZE + RowTrailer.MAX_SIZE]);

    assertThat(table.getRowCount()).isEqualTo(1);
  }
}
