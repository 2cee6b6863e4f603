package dev.genlock.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.GenerationComparison.Generation;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairComparisonTest {
  private static final int TARGET_ID = 1;
  private static final int OTHER_ID = 2;
  private static final int KEY_COUNT = 8;
  private static final long NONE = Long.MIN_VALUE;
  private static final GenerationComparison REQUEST =
      new GenerationComparison(
          1,
          new Generation(TARGET_ID, TARGET_ID, NONE),
          new Generation(OTHER_ID, OTHER_ID, NONE),
          Long.MAX_VALUE,
          NONE,
          Map.of(),
          NONE,
          null,
          false,
          NONE);

  private final TableMemory memory = new TableMemory();
  private final PairComparison.Context context = new PairComparison.Context();
  private final TreeMap<Long, ShardState> shards = new TreeMap<>();
  private PairComparison comparison = new PairComparison(REQUEST, context, shards);
  private long nextSequence;

  @AfterEach
  void releaseMemory() {
    memory.close();
  }

  private ShardState addShard() {
    ShardState shard =
        new ShardState(1, memory, TestArchives.createStore(memory), new SplittableRandom(1), true);
    shards.put(nextSequence++, shard);
    return shard;
  }

  private static RowBlockReader storeRow(ShardState shard, int tableId, long key, long millis) {
    byte[] row = new byte[RowHeader.SOURCE_HEADER_SIZE];
    LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, millis * 1000);
    row[RowHeader.FLAGS_OFFSET] = RowHeader.SOURCE_FLAG;
    byte[] keyBytes = ByteBuffer.allocate(Long.BYTES).putLong(key).array();
    RowBlockWriter block = new RowBlockWriter();
    block.append(tableId, keyBytes, 0, keyBytes.length, row, 0, row.length);
    shard.loadChunk(block.toByteArray());
    RowBlockReader reader = block.createReader();
    reader.next();
    return reader;
  }

  private void writeRow(int tableId, long key, long millis) {
    ShardState shard = shards.lastEntry().getValue();
    comparison.compareWrittenRow(shards.lastKey(), shard, storeRow(shard, tableId, key, millis));
  }

  private GenerationComparison.Result finishWork() {
    comparison.removeReceivedRows(Integer.MAX_VALUE);
    while (comparison.isScanning()) {
      comparison.scanPage();
    }
    return comparison.getResult();
  }

  @Test
  void scanFindsOneMissedRowAmongMany() {
    ShardState shard = addShard();
    for (int key = 0; key < 5000; key++) {
      storeRow(shard, TARGET_ID, key, 1);
      storeRow(shard, OTHER_ID, key, key == 4321 ? 2 : 1);
    }
    comparison.scanPage();
    assertThat(comparison.getResult().isScanning()).isTrue();

    assertThat(finishWork().missedRow().timeMicros()).isEqualTo(2000);
    writeRow(TARGET_ID, 4321, 2);
    assertThat(finishWork()).isEqualTo(GenerationComparison.Result.MATCHED);
  }

  @ParameterizedTest
  @CsvSource({"false, 10, false", "false, 11, true", "true, 10, false", "true, 11, true"})
  void lateEventOrRetractionIsMissedIfItWasCreatedAfterTheDeclarationWhateverTheBaseline(
      boolean isRetraction, long createdMillis, boolean isMissed) {
    GenerationComparison request =
        new GenerationComparison(
            1,
            REQUEST.target(),
            REQUEST.other(),
            Long.MAX_VALUE,
            10_000,
            Map.of(),
            20_000,
            null,
            false,
            NONE);
    comparison = new PairComparison(request, context, shards);
    ShardState shard = addShard();
    if (isRetraction) {
      storeEvent(shard, TARGET_ID, 5, false);
    }
    storeEvent(shard, OTHER_ID, createdMillis, isRetraction);

    assertThat(finishWork().missedRow() != null).isEqualTo(isMissed);
  }

  /** Stores a version of one event, whose time is 5 ms. */
  private static void storeEvent(
      ShardState shard, int tableId, long createdMillis, boolean isRetraction) {
    byte[] row = new byte[RowHeader.SOURCE_HEADER_SIZE];
    LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, 5000);
    LittleEndian.putLong(row, RowHeader.CREATED_TIME_OFFSET, createdMillis * 1000);
    row[RowHeader.FLAGS_OFFSET] =
        (byte) (RowHeader.SOURCE_FLAG | (isRetraction ? RowHeader.TOMBSTONE_FLAG : 0));
    byte[] key = EventKey.encode(new byte[Long.BYTES], 5000, 1L);
    RowBlockWriter block = new RowBlockWriter();
    block.append(tableId, key, 0, key.length, row, 0, row.length);
    shard.loadChunk(block.toByteArray());
  }

  @Test
  void shardThatIsLedLaterIsScannedAndOneThatIsNoLongerLedIsIgnored() {
    addShard();
    assertThat(finishWork()).isEqualTo(GenerationComparison.Result.MATCHED);

    storeRow(addShard(), OTHER_ID, 1, 1);
    assertThat(finishWork().matchedUntilMicros()).isEqualTo(NONE);

    shards.pollLastEntry();
    assertThat(finishWork()).isEqualTo(GenerationComparison.Result.MATCHED);
  }

  @Test
  void suspendedComparisonKeepsOneRowAndFindsTheOthersAgain() {
    addShard();
    finishWork();
    writeRow(OTHER_ID, 1, 1);
    long rowBytes = context.queuedBytes;
    writeRow(OTHER_ID, 2, 2);

    comparison.suspend();
    writeRow(OTHER_ID, 3, 3);
    assertThat(context.queuedBytes).isEqualTo(rowBytes);

    writeRow(TARGET_ID, 1, 1);
    writeRow(TARGET_ID, 2, 2);
    assertThat(finishWork().missedRow().timeMicros()).isEqualTo(3000);
    comparison.releaseMemory();
    assertThat(context.queuedBytes).isZero();
  }

  @Test
  void neverClaimsARowThatTheTargetLacksAndEventuallyMatches() {
    for (int seed = 0; seed < 200; seed++) {
      shards.clear();
      addShard();
      context.requestMicros = NONE;
      comparison = new PairComparison(REQUEST, context, shards);
      runRandomSteps(new SplittableRandom(seed), "seed " + seed);
    }
  }

  private void runRandomSteps(SplittableRandom random, String description) {
    long[] target = new long[KEY_COUNT];
    long[] other = new long[KEY_COUNT];
    List<long[]> otherByRequest = new ArrayList<>();
    for (int step = 1; step <= 200; step++) {
      int key = random.nextInt(KEY_COUNT);
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          other[key] = step;
          writeRow(OTHER_ID, key, step);
        }
        case 2, 3, 4, 5 -> {
          long millis = Math.max(target[key], other[key] - random.nextInt(2) * random.nextLong(30));
          if (millis > 0) {
            target[key] = millis;
            writeRow(TARGET_ID, key, millis);
          }
        }
        case 6 -> {
          context.requestMicros = otherByRequest.size();
          otherByRequest.add(other.clone());
        }
        case 7 -> comparison.removeReceivedRows(1 + random.nextInt(8));
        case 8 -> comparison.scanPage();
        default -> {
          if (comparison.getSuspensionRank() != Long.MAX_VALUE && random.nextInt(4) == 0) {
            comparison.suspend();
          }
        }
      }
      long matchedUntil = comparison.getResult().matchedUntilMicros();
      if (matchedUntil != NONE) {
        long[] required =
            matchedUntil == Long.MAX_VALUE ? other : otherByRequest.get((int) matchedUntil);
        for (int index = 0; index < KEY_COUNT; index++) {
          assertThat(target[index]).as(description).isGreaterThanOrEqualTo(required[index]);
        }
      }
    }
    for (int key = 0; key < KEY_COUNT; key++) {
      writeRow(TARGET_ID, key, Arrays.stream(other).max().orElseThrow());
    }
    assertThat(finishWork()).as(description).isEqualTo(GenerationComparison.Result.MATCHED);
  }
}
