package dev.genlock.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FreshRowScanTest {
  private static final int TABLE_ID = 1;

  @AutoClose private final TableMemory memory = new TableMemory();
  private final ShardState state =
      new ShardState(1, memory, TestArchives.createStore(memory), new SplittableRandom(1), true);

  @BeforeEach
  void loadRows() {
    RowBlockWriter block = new RowBlockWriter();
    for (long index = 0; index < 50_000; index++) {
      byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
      byte[] row = new byte[RowHeader.SOURCE_HEADER_SIZE];
      LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, index);
      row[RowHeader.FLAGS_OFFSET] = (byte) RowHeader.SOURCE_FLAG;
      block.append(TABLE_ID, key, 0, key.length, row, 0, row.length);
    }
    state.loadChunk(block.toByteArray());
  }

  private FreshRowScan runScan(int freshRowCount, long maxScanBytes) {
    FreshRowScan scan =
        new FreshRowScan(
            Objects.requireNonNull(state.findRows(TABLE_ID)),
            row ->
                RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset()) < freshRowCount,
            row -> RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset()) < 10);
    RowBlockWriter page = new RowBlockWriter();
    while (scan.scanPage(page, maxScanBytes)) {
      page.clear();
    }
    return scan;
  }

  @Test
  void fewFreshRowsAreCountedExactly() {
    FreshRowScan scan = runScan(100, Long.MAX_VALUE);

    assertThat(scan.estimateValidRowCount()).isEqualTo(90);
    assertThat(scan.estimateFailedRowCount()).isEqualTo(10);
    assertThat(scan.computeTruncationVariance()).isZero();
  }

  @Test
  void scansOfOneTableGiveTheSameEstimate() {
    assertThat(runScan(2000, Long.MAX_VALUE).estimateValidRowCount())
        .isBetween(1700L, 2300L)
        .isEqualTo(runScan(2000, Long.MAX_VALUE).estimateValidRowCount());
  }

  @Test
  void truncatedScanWithoutFreshRowsHasAVariance() {
    assertThat(runScan(0, 1).computeTruncationVariance()).isPositive();
    assertThat(runScan(0, Long.MAX_VALUE).computeTruncationVariance()).isZero();
  }

  @Test
  void smallLimitShortensTheFirstPageAndStillEstimatesAFreshTable() {
    FreshRowScan scan =
        new FreshRowScan(Objects.requireNonNull(state.findRows(TABLE_ID)), _ -> true, _ -> false);
    RowBlockWriter page = new RowBlockWriter();

    assertThat(scan.scanPage(page, 4096)).isFalse();

    assertThat(page.getRowCount()).isLessThan(100);
    assertThat(scan.estimateValidRowCount()).isEqualTo(50_000);
    assertThat(Math.sqrt(scan.computeTruncationVariance())).isBetween(1.0, 1500.0);
  }
}
