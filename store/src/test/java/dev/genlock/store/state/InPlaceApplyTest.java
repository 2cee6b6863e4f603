package dev.genlock.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableFactory;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import dev.genlock.store.testing.TestLoop;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copied row takes new memory until it is reclaimed, which shows how an entry was applied. */
class InPlaceApplyTest {
  private static final int SOURCE_ID = 2;
  private static final int ROW_LENGTH = 8000;
  private static final byte[] KEY = {1, 2, 3};
  private static final long KEY_HASH = KeyHash.compute(KEY, 0, KEY.length);

  private final TableMemory memory = new TableMemory();
  private final TableFactory.Reader reader = memory.registerReader();
  private final ShardState state =
      new ShardState(1, memory, TestArchives.createStore(memory), new SplittableRandom(1), false);
  private long initialBytes;

  @BeforeEach
  void createRow() {

    state.apply(createWrite(0));
    initialBytes = memory.getUsedBytes();
  }

  @AfterEach
  void close() {
    memory.close();
  }

  @Test
  void pendingRowIsOverwrittenInPlaceDespiteLaterReaders() {
    LogEntry entry = publishWrite(1);
    reader.enter();
    state.apply(entry);
    reader.exit();

    assertThat(memory.getUsedBytes()).isEqualTo(initialBytes);
    assertThat(readRow()).containsOnly(1 << 4);
  }

  @Test
  void rowIsCopiedWhileAReaderMayHaveMissedItsPendingKey() {
    reader.enter();
    state.apply(publishWrite(1));
    reader.exit();

    assertThat(memory.getUsedBytes()).isGreaterThan(initialBytes);
  }

  @Test
  void rowIsCopiedWhileAnotherLoopMayReadItAsPending() {
    LogEntry entry = publishWrite(1);
    state.pinRows();
    state.apply(entry);

    assertThat(memory.getUsedBytes()).isGreaterThan(initialBytes);
  }

  @Test
  void readerOfASiblingMemoryAlsoProtectsTheRow() {
    TableFactory.Reader siblingReader = memory.createSibling().registerReader();
    siblingReader.enter();
    state.apply(publishWrite(1));
    siblingReader.exit();

    assertThat(memory.getUsedBytes()).isGreaterThan(initialBytes);
  }

  @Test
  void rowIsCopiedIfAnotherEntryWasPublished() {
    publishWrite(1);
    state.apply(createWrite(2));

    assertThat(memory.getUsedBytes()).isGreaterThan(initialBytes);
  }

  @Test
  void rowIsCopiedWhileItsKeyIsHidden() {
    LogEntry entry = publishWrite(1);
    state.setPendingKeys(state.getPendingKeys().hideUntil(new TestLoop(), 1, false));
    reader.enter();
    assertThat(state.getPendingKeys().contains(SOURCE_ID, KEY_HASH)).isFalse();
    state.apply(entry);
    reader.exit();

    assertThat(memory.getUsedBytes()).isGreaterThan(initialBytes);
  }

  @Test
  void concurrentReaderSeesNoTornRow() {
    AtomicInteger writeCount = new AtomicInteger();
    CompletableFuture<Void> reads =
        CompletableFuture.runAsync(
            () -> {
              while (writeCount.get() < 20_000) {
                reader.enter();
                byte[] row =
                    state.getPendingKeys().contains(SOURCE_ID, KEY_HASH) ? null : readRow();
                reader.exit();
                if (row != null) {
                  assertThat(Arrays.mismatch(row, 1, row.length, row, 0, row.length - 1))
                      .isEqualTo(-1);
                }
              }
            },
            task -> Thread.ofPlatform().start(task));
    while (!reads.isDone()) {
      state.apply(publishWrite(writeCount.incrementAndGet()));
      state.setPendingKeys(PendingKeys.NONE);
      memory.reclaim();
    }
    reads.join();
  }

  private LogEntry publishWrite(int value) {
    LogEntry entry = createWrite(value);
    state.setPendingKeys(PendingKeys.collect(List.of(entry)));
    return entry;
  }

  private byte[] readRow() {
    Table table = state.findTable(SOURCE_ID).getRows();
    byte[] row = new byte[ROW_LENGTH];
    assertThat(table.copyRow(KEY_HASH, KEY, 0, KEY.length, row, 0)).isEqualTo(ROW_LENGTH);
    return row;
  }

  /** The low four bits of every byte are 0, so the row has no flags. */
  private static LogEntry createWrite(int value) {
    byte[] row = new byte[ROW_LENGTH];
    Arrays.fill(row, (byte) (value << 4));
    RowBlockWriter sourceRows = new RowBlockWriter();
    sourceRows.append(SOURCE_ID, KEY, 0, KEY.length, row, 0, row.length);
    return createEntry(sourceRows);
  }

  private static LogEntry createEntry(RowBlockWriter sourceRows) {

    return LogEntry.create(
        1, 1, 1, 0, new LogEntry.Content(0, List.of(), new RowBlockWriter(), sourceRows));
  }
}
