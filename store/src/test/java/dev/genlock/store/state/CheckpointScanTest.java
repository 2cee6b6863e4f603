package dev.genlock.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointScanTest {
  private static final int ROW_COUNT = 100;

  @AutoClose private final TableMemory memory = new TableMemory();
  private final ShardState state =
      new ShardState(1, memory, TestArchives.createStore(memory), new SplittableRandom(1), true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextCheckpointReusesAFileUnlessItsTableChangedDuringTheScan(boolean changes) {
    writeRows(40);
    CheckpointContent first = new CheckpointContent();
    CheckpointScan scan = new CheckpointScan(state, first);
    scan.runStep(500);
    if (changes) {
      writeRows(50);
    }
    finishScan(scan);

    CheckpointContent second = new CheckpointContent();
    finishScan(new CheckpointScan(state, second));

    assertThat(second.getTableFileBytes()).isEqualTo(changes ? state.getTableByteCount() : 0);
    assertThat(second.getFiles().equals(first.getFiles())).isEqualTo(!changes);
  }

  private void writeRows(int rowLength) {
    RowBlockWriter rows = new RowBlockWriter();
    for (int key = 0; key < ROW_COUNT; key++) {
      rows.append(1, KeyCodec.encodeInt64(key), 0, Long.BYTES, new byte[rowLength], 0, rowLength);
    }
    state.loadChunk(rows.toByteArray());
  }

  private static void finishScan(CheckpointScan scan) {
    while (!scan.isFinished()) {
      scan.runStep(500);
    }
  }
}
