package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import dev.genlock.store.disk.TestDiskBudgets;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.MemoryGuard;
import dev.genlock.store.table.RowTable;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemoryGuardTest {
  private static final long STORED_KEY = 1;
  private static final long NEW_KEY = 2;

  @AutoClose private final ShardFixture shard = new ShardFixture();

  private long reclaimablePercent;
  private long sourcePercent;

  @BeforeEach
  void storeRow() {
    shard.push(new ShardFixture.Row(STORED_KEY, 1, 1.0));
  }

  @Test
  void loadsStopBeforeStreams() {
    assertThat(isAccepted(89, WriteKind.REPLACE, NEW_KEY, false)).isTrue();
    assertThat(isAccepted(90, WriteKind.REPLACE, STORED_KEY, false)).isFalse();
    assertThat(isAccepted(90, WriteKind.LOAD, NEW_KEY, false)).isFalse();
    assertThat(isAccepted(90, WriteKind.LOAD, STORED_KEY, false)).isTrue();
    assertThat(isAccepted(99, WriteKind.PUSH, NEW_KEY, false)).isTrue();
    assertThat(isAccepted(100, WriteKind.PUSH, NEW_KEY, false)).isFalse();
  }

  @Test
  void fullNodeAcceptsOverwritesAndDeletes() {
    sourcePercent = 50;
    assertThat(isAccepted(200, WriteKind.SESSION, STORED_KEY, false)).isTrue();
    assertThat(isAccepted(200, WriteKind.PUSH, STORED_KEY, true)).isTrue();
    assertThat(isAccepted(104, WriteKind.PUSH, NEW_KEY, true)).isTrue();
    assertThat(isAccepted(105, WriteKind.PUSH, NEW_KEY, true)).isFalse();
  }

  @Test
  void correctionsExceedTheLimitOnlyAsFarAsTombstones() {
    assertThat(isAccepted(104, WriteKind.OVERWRITE, STORED_KEY, false)).isTrue();
    assertThat(isAccepted(105, WriteKind.OVERWRITE, STORED_KEY, false)).isFalse();
  }

  @Test
  void compactionRefusesOnlyLargeSources() {
    reclaimablePercent = 20;
    assertThat(isAccepted(110, WriteKind.PUSH, NEW_KEY, false)).isTrue();
    assertThat(isAccepted(120, WriteKind.PUSH, NEW_KEY, false)).isFalse();
    sourcePercent = 10;
    assertThat(isAccepted(110, WriteKind.PUSH, NEW_KEY, false)).isFalse();
  }

  @Test
  void secondCopyOfACompactionIsReclaimable() {
    RowTable table = shard.memory.createTable(1);
    long fullBytes = writeRowsAndMeasurePeak(table, 900);
    table.requestCompaction();
    for (int step = 0; step < 40; step++) {
      shard.memory.reclaim();
    }
    assertThat(shard.memory.getUsedBytes()).isGreaterThan(fullBytes * 13 / 10);
    assertThat(shard.memory.getUsedBytes() - shard.memory.estimateReclaimableBytes())
        .isBetween(fullBytes * 9 / 10, fullBytes);
  }

  /** The table fills 85% of the memory, as it may once a failed backfill's column is removed. */
  @Test
  void largeSourceGetsNewKeysDuringACompaction() {
    RowTable table = shard.memory.createTable(1);
    long limitBytes = writeRowsAndMeasurePeak(table, 900) * 100 / 85;
    MemoryGuard guard =
        MemoryGuard.create(
            "test",
            shard.memory,
            () -> 0,
            _ -> table.getByteCount(),
            limitBytes,
            TestDiskBudgets.createUnlimited());
    MemoryGuard fullGuard =
        MemoryGuard.create(
            "test",
            shard.memory,
            () -> 0,
            _ -> table.getByteCount(),
            shard.memory.getUsedBytes(),
            TestDiskBudgets.createUnlimited());

    table.requestCompaction();
    for (int step = 0; step < 40; step++) {
      shard.memory.reclaim();
      assertThat(isAccepted(guard, WriteKind.PUSH, NEW_KEY, false)).isTrue();
      assertThat(isAccepted(guard, WriteKind.LOAD, NEW_KEY, false)).isTrue();
      assertThat(isAccepted(fullGuard, WriteKind.PUSH, NEW_KEY, false)).isFalse();
    }
    assertThat(shard.memory.getUsedBytes()).isGreaterThan(limitBytes);
    table.drop();
    assertThat(shard.memory.getDuplicateBytes()).isZero();
  }

  private boolean isAccepted(long usedPercent, WriteKind kind, long key, boolean isDelete) {
    return isAccepted(
        new MemoryGuard(
            "test",
            () -> usedPercent,
            () -> reclaimablePercent,
            _ -> sourcePercent,
            100,
            TestDiskBudgets.createUnlimited()),
        kind,
        key,
        isDelete);
  }

  private boolean isAccepted(MemoryGuard guard, WriteKind kind, long key, boolean isDelete) {
    RowBlockWriter block = new RowBlockWriter();
    new SourceRowEncoder(ShardFixture.SOURCE)
        .appendTo(
            block,
            SOURCE_ID,
            Map.of("id", key, "event_time", Instant.EPOCH, "x", 2.0, "_delete", isDelete),
            0);
    byte[] rows =
        shard.editRows(
            block.toByteArray(),
            row ->
                kind == WriteKind.OVERWRITE
                    ? RowTrailer.setTrailer(row, 0, row.length, 1, 1)
                    : row);
    try {
      guard.checkWrite(
          shard.state, new ClientRequest.Write(1, 1, 0, kind, null, false, rows), List.of());
      return true;
    } catch (GenlockException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INSUFFICIENT_MEMORY);
      return false;
    }
  }

  @Test
  void queuedRowsOfARestoreStopAtTheLimit() {
    shard.changeSource(source -> source.withRestoring(true));

    ShardFixture.Result result =
        shard.submit(Write.Kind.RESTORE, 0, SOURCE_ID, new ShardFixture.Row(NEW_KEY, 1, 1.0));
    shard.isMemoryFull = true;
    shard.runUntilIdle();

    assertThat(shard.read(NEW_KEY)).isNull();
    assertThat(result.failure.getCode()).isEqualTo(ErrorCode.INSUFFICIENT_MEMORY);
  }

  /** The guard admits them on a full node. */
  @Test
  void shorterOverwritesTakeNoMemory() {
    RowTable table = shard.memory.createTable(1);
    long fullBytes = writeRowsAndMeasurePeak(table, 900);

    assertThat(writeRowsAndMeasurePeak(table, 700)).isLessThan(fullBytes * 11 / 10);
  }

  private long writeRowsAndMeasurePeak(RowTable table, int rowLength) {
    long peakBytes = 0;
    for (long key = 0; key < 20_000; key++) {
      table.put(
          KeyHash.computeInt64(key),
          KeyCodec.encodeInt64(key),
          0,
          Long.BYTES,
          new byte[rowLength],
          0,
          rowLength);
      if (key % 100 == 0) {
        shard.memory.reclaim();
      }
      peakBytes = Math.max(peakBytes, shard.memory.getUsedBytes());
    }
    return peakBytes;
  }
}
