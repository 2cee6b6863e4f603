package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.store.disk.TestDiskBudgets;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import dev.genlock.store.testing.TestLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 could log an entry that no frame holds. */
class OversizedEntryTest {
  private static final int SOURCE_ID = 1;
  private static final int VIEW_ID = 2;
  private static final int ROW_COUNT = 65;

  @AutoClose private final TableMemory memory = new TableMemory();

  @Test
  void recoveredEntryKeepsItsSourceRowsAndDropsItsViewRows() {
    ShardState state =
        new ShardState(1, memory, TestArchives.createStore(memory), new SplittableRandom(1), true);
    ReplicaContext context =
        new ReplicaContext(
            new TestLoop(),
            null,
            TestDiskBudgets.createUnlimited(),
            memory,
            TestArchives.createStore(memory),
            null,
            null,
            BatchLimits.DEFAULT,
            VisibilitySettings.DEFAULT,
            new ReplicationMetrics(new SimpleMeterRegistry()));
    ShardLog log = new ShardLog(state, context, ReplicaKind.CACHE, () -> {});
    RowBlockWriter noRows = new RowBlockWriter();
    TableCommand start = new TableCommand(TableCommand.Kind.START_VIEW, VIEW_ID, SOURCE_ID, 1);
    log.recover(
        LogEntry.create(1, 1, 0, 0, new LogEntry.Content(0, List.of(start), noRows, noRows))
            .getBytes());
    log.recover(
        createFormat1Entry(createRows(VIEW_ID, RowLayout.MAX_ROW_SIZE), createRows(SOURCE_ID, 30))
            .getBytes());
    log.recover(LogEntry.create(2, 3, 1, 1, LogEntry.Content.createEmpty()).getBytes());
    assertThat(log.getEntriesAfter(1)).anyMatch(LogEntry::isOversized);

    log.shrinkOversizedEntries();

    assertThat(log.getEntriesAfter(1))
        .noneMatch(LogEntry::isOversized)
        .extracting(LogEntry::getTerm)
        .containsExactly(1L, 2L);
    log.commit(3);
    assertThat(state.findRows(SOURCE_ID).getRowCount()).isEqualTo(ROW_COUNT);
    assertThat(state.findTable(VIEW_ID)).isNull();
  }

  /** Returns entry 2 of term 1. */
  private static LogEntry createFormat1Entry(RowBlockWriter viewRows, RowBlockWriter sourceRows) {
    ByteBuffer entry =
        ByteBuffer.allocate(58 + viewRows.size() + sourceRows.size())
            .order(ByteOrder.LITTLE_ENDIAN);
    entry.put((byte) 1).put((byte) 1).putLong(1).putLong(2).putLong(1).putLong(1).putLong(0);
    entry.putInt(0).putInt(0).putInt(viewRows.size()).putInt(sourceRows.size());
    return new LogEntry(entry.put(viewRows.toByteArray()).put(sourceRows.toByteArray()).array());
  }

  private static RowBlockWriter createRows(int tableId, int rowLength) {
    RowBlockWriter block = new RowBlockWriter();
    byte[] row = new byte[rowLength];
    for (long key = 0; key < ROW_COUNT; key++) {
      block.append(tableId, KeyCodec.encodeInt64(key), 0, Long.BYTES, row, 0, rowLength);
    }
    return block;
  }
}
