package dev.genlock.store.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTableTest {
  private final TableMemory memory = new TableMemory();
  private final LargeKeyIndex largeKeys = new LargeKeyIndex();
  private final EventTable table = new EventTable(memory.createTable(1), memory, 2, largeKeys);
  private final EventBatch batch = new EventBatch(memory.createPrefetcher());
  private final Map<ByteBuffer, ByteBuffer> expectedRows = new HashMap<>();
  private final List<byte[]> usedKeys = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(1);

  /** Takes the changes instead of the table, unless it is null. */
  private RowBlockWriter block;

  @AfterEach
  void closeMemory() {
    memory.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void behavesLikeAMapWhileKeysGrowAndShrink(int seed) {
    random = new SplittableRandom(seed);
    for (int phase = 0; phase < 4; phase++) {
      for (int step = 0; step < 3000; step++) {
        changeRandomRow(phase % 2 == 0 ? 20 : 95);
      }
      assertThat(scanRows(1 + random.nextInt(4000), () -> {})).isEqualTo(expectedRows);
      assertSizes();
    }
    usedKeys.forEach(this::removeRow);

    assertThat(table.getByteCount()).isZero();
    assertThat(largeKeys.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void scanVisitsEachLastingRowOnceWhileChunksSplitAndKeysChangeTheirForm(int seed) {
    random = new SplittableRandom(seed);
    for (int step = 0; step < 1500; step++) {
      changeRandomRow(10);
    }
    Set<ByteBuffer> lastingKeys = new HashSet<>(expectedRows.keySet());

    Map<ByteBuffer, ByteBuffer> scannedRows =
        scanRows(
            300,
            () -> {
              for (int step = 0; step < 5; step++) {
                changeRandomRow(seed % 2 == 0 ? 20 : 80);
                lastingKeys.retainAll(expectedRows.keySet());
              }
            });

    assertThat(lastingKeys).isNotEmpty();
    assertThat(scannedRows.keySet().containsAll(lastingKeys)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void batchHasTheEffectOfItsChangesInOrder(int seed) {
    random = new SplittableRandom(seed);
    for (int round = 0; round < 60; round++) {
      block = new RowBlockWriter();
      for (int count = random.nextInt(1 + random.nextInt(900)); count >= 0; count--) {
        changeRandomRow(round / 15 % 2 == 0 ? 20 : 95);
      }
      applyBlock();

      assertThat(scanRows(4000, () -> {}).equals(expectedRows)).isTrue();
      assertSizes();
    }
    for (byte[] key : usedKeys) {
      assertThat(table.contains(0, key, 0, key.length))
          .isEqualTo(expectedRows.containsKey(ByteBuffer.wrap(key)));
    }
  }

  /** An entry may add to the head, change sealed events, overflow the head or shrink the key. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void streamWithLateEventsAndRemovalsKeepsEveryEventInOrder(int seed) {
    random = new SplittableRandom(seed);
    long nowMicros = 0;
    for (int round = 0; round < 1200; round++) {
      block = new RowBlockWriter();
      int removalPercent = round / 100 % 2 == 0 ? 5 : 90;
      for (int count = random.nextInt(round % 10 == 0 ? 90 : 6); count >= 0; count--) {
        if (!usedKeys.isEmpty() && random.nextInt(100) < removalPercent) {
          removeRow(usedKeys.remove(random.nextInt(1 + random.nextInt(usedKeys.size()))));
        } else {
          nowMicros += random.nextInt(3);
          long ageMicros = random.nextInt(8) == 0 ? random.nextInt(200) : 0;
          usedKeys.add(EventKey.encode(new byte[0], nowMicros - ageMicros, random.nextLong()));
          putRow(usedKeys.getLast(), 30);
        }
      }
      applyBlock();

      assertThat(scanRows(500, () -> {}).equals(expectedRows)).isTrue();
      assertThat(usedKeys.stream().allMatch(key -> table.contains(0, key, 0, key.length))).isTrue();
      assertSizes();
    }
  }

  @Test
  void lateEventNeitherSealsTheHeadNorSplitsAChunk() {
    for (long id = 0; id < 70; id++) {
      putRow(EventKey.encode(new byte[0], 10 * id, id), 30);
    }
    ChunkReader head = new ChunkReader();
    table.loadRecord(new byte[0], 0, 0, head);
    int chunkCount = table.getLargeKey(head, new byte[0]).listChunks().size();

    block = new RowBlockWriter();
    putRow(EventKey.encode(new byte[0], 15, 70L), 30);
    putRow(EventKey.encode(new byte[0], 700, 71L), 30);
    applyBlock();

    table.loadRecord(new byte[0], 0, 0, head);
    assertThat(head.getEventCount()).isEqualTo(6);
    assertThat(table.getLargeKey(head, new byte[0]).listChunks()).hasSize(chunkCount);
    assertThat(scanRows(500, () -> {})).isEqualTo(expectedRows);
  }

  /** Each row fills a chunk, so that the key's index gets three levels. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void keyWithManyChunksGrowsAndShrinksInAnyOrder(int direction) {
    for (long id = 0; id < 1500; id++) {
      usedKeys.add(
          EventKey.encode(new byte[0], direction == 0 ? random.nextInt(300) : direction * id, id));
      putRow(usedKeys.getLast(), 5000);
    }
    for (int index = 0; index < usedKeys.size(); index++) {
      if (index % 500 == 0) {
        assertThat(scanRows(20_000, () -> {}).equals(expectedRows)).isTrue();
      }
      removeRow(usedKeys.get(index));
    }

    assertThat(table.getByteCount()).isZero();
  }

  @Test
  void repeatedCursorGivesTheSamePage() {
    for (int id = 0; id < 500; id++) {
      putRow(EventKey.encode(new byte[0], 7, (long) id), 30);
    }
    long cursor = table.scan(0, 1000, 1, new RowBlockWriter());
    RowBlockWriter first = new RowBlockWriter();
    RowBlockWriter second = new RowBlockWriter();

    table.scan(cursor, 1000, 1, first);
    table.scan(cursor, 1000, 1, second);

    assertThat(first.size()).isBetween(1000, 1100);
    assertThat(second.toByteArray()).isEqualTo(first.toByteArray());
  }

  @Test
  void holdsSeveralRowsOfTheMaximumRecordSize() {
    for (long id : new long[] {1, 2, 9, 3, 4, 5}) {
      putRow(EventKey.encode(new byte[0], 7, id), id == 3 || id == 4 || id == 5 ? 8 << 20 : 30);
    }

    assertThat(scanRows(1000, () -> {}).equals(expectedRows)).isTrue();
  }

  private void applyBlock() {
    for (RowBlockReader row = block.createReader(); row.next(); ) {
      batch.addRow(table, row);
    }
    batch.applyChanges();
    // The table must not keep a reference to the block.
    Arrays.fill(block.getBuffer(), (byte) 0);
  }

  private void assertSizes() {
    assertThat(table.getRowCount()).isEqualTo(expectedRows.size());
    assertThat(table.getEncodedByteCount())
        .isEqualTo(
            expectedRows.entrySet().stream()
                .mapToLong(
                    row ->
                        RowBlockWriter.ENTRY_HEADER_SIZE
                            + row.getKey().remaining()
                            + row.getValue().remaining())
                .sum());
  }

  private void changeRandomRow(int removalPercent) {
    boolean isRemoval = random.nextInt(100) < removalPercent;
    if (!usedKeys.isEmpty() && (isRemoval || random.nextInt(10) == 0)) {
      byte[] key = usedKeys.get(random.nextInt(usedKeys.size()));
      if (isRemoval) {
        removeRow(key);
      } else {
        putRow(key, 30 + random.nextInt(20));
      }
      return;
    }
    // The first keys get most events, in ascending, descending and random order of time.
    int entity = random.nextInt(1 + random.nextInt(12));
    long timeMicros = entity < 2 ? (1 - 2L * entity) * usedKeys.size() : random.nextInt(50);
    Object id = entity % 2 == 0 ? (Object) random.nextLong(-9, 9) : "x".repeat(random.nextInt(20));
    byte[] key = EventKey.encode(KeyCodec.encodeInt64(entity), timeMicros, id);
    usedKeys.add(key);
    putRow(key, random.nextInt(200) == 0 ? 5000 : 21 + random.nextInt(40));
  }

  private void putRow(byte[] key, int length) {
    byte[] row = new byte[length];
    random.nextBytes(row);
    Arrays.fill(row, length - random.nextInt(8), length, (byte) 0);
    LittleEndian.putLong(
        row, RowHeader.EVENT_TIME_OFFSET, EventKey.getTimeMicros(key, 0, key.length));
    expectedRows.put(ByteBuffer.wrap(key), ByteBuffer.wrap(row));
    if (block != null) {
      block.append(1, key, 0, key.length, row, 0, length);
      return;
    }
    table.put(0, key, 0, key.length, row, 0, length);
    byte[] copy = new byte[length];
    assertThat(table.copyRow(0, key, 0, key.length, copy, 0)).isEqualTo(length);
    assertThat(Arrays.equals(copy, row)).isTrue();
  }

  private void removeRow(byte[] key) {
    if (block != null) {
      expectedRows.remove(ByteBuffer.wrap(key));
      block.append(1, key, 0, key.length, key, 0, 0);
      return;
    }
    assertThat(table.remove(0, key, 0, key.length))
        .isEqualTo(expectedRows.remove(ByteBuffer.wrap(key)) != null);
    assertThat(table.contains(0, key, 0, key.length)).isFalse();
  }

  private Map<ByteBuffer, ByteBuffer> scanRows(int pageBytes, Runnable betweenPages) {
    Map<ByteBuffer, ByteBuffer> rows = new HashMap<>();
    for (long cursor = 0; cursor != Table.SCAN_END; betweenPages.run()) {
      RowBlockWriter page = new RowBlockWriter();
      cursor = table.scan(cursor, pageBytes, 1, page);
      for (RowBlockReader row = page.createReader(); row.next(); ) {
        ByteBuffer key = ByteBuffer.wrap(row.getBuffer(), row.getKeyOffset(), row.getKeyLength());
        ByteBuffer value = ByteBuffer.wrap(row.getBuffer(), row.getRowOffset(), row.getRowLength());
        assertThat(value.equals(expectedRows.get(key))).isTrue();
        assertThat(rows.put(key, value)).isNull();
      }
    }
    return rows;
  }
}
