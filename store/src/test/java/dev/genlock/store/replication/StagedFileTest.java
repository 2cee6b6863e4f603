package dev.genlock.store.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.disk.DiskException;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.StateScan;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.table.TableMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of a staged data version on a voter's real disk. */
class StagedFileTest {
  private static final int SHARD_ID = 1;
  private static final int SOURCE_ID = 1;
  private static final int STAGED_ID = TableIds.toStaged(SOURCE_ID);
  private static final int ROWS_PER_ENTRY = 500;

  @TempDir private Path directory;
  private DiskNodeFixture node;

  @BeforeEach
  void stageVersion() {
    startNode(0);
    commitCommand(TableCommand.Kind.STAGE_VERSION, 10);
  }

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void loadedRowIsWrittenOnceThroughRestartsCheckpointsAndItsArchive() throws IOException {
    loadRows(0, "first");
    List<Path> files = listFilesWith("first 7.");
    assertThat(files).singleElement().asString().endsWith(".rows");
    takeCheckpoint(1);
    loadRows(1, "first");
    restartNode(1);
    loadRows(2, "first");
    commitCommand(TableCommand.Kind.SWITCH_VERSION, 0);
    takeCheckpoint(2);
    restartNode(2);
    assertThat(node.getState(SHARD_ID).findRows(SOURCE_ID).getRowCount())
        .isEqualTo(3 * ROWS_PER_ENTRY);

    commitCommand(TableCommand.Kind.STAGE_VERSION, 11);
    loadRows(0, "second");
    commitCommand(TableCommand.Kind.SWITCH_VERSION, 0);
    takeCheckpoint(3);

    assertThat(readRow(7)).isEqualTo(formatRow("second", 7));
    assertThat(node.getState(SHARD_ID).getArchiveIds()).contains(10);
    assertThat(listFilesWith("first 7.")).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedOrRemovedRowLeavesTheDiskAtTheNextPurge(boolean removes) throws IOException {
    loadRows(0, "first");
    RowBlockWriter rows = new RowBlockWriter();
    DiskNodeFixture.addRow(rows, STAGED_ID, "key 7", removes ? "" : formatRow("second", 7));
    node.commitEntry(SHARD_ID, rows);
    takeCheckpoint(1);
    assertThat(listFilesWith("first 7.")).isEmpty();

    loadRows(1, "first");
    commitCommand(TableCommand.Kind.SWITCH_VERSION, 0);
    restartNode(1);
    assertThat(readRow(7)).isEqualTo(removes ? null : formatRow("second", 7));
    assertThat(readRow(ROWS_PER_ENTRY)).isEqualTo(formatRow("first", ROWS_PER_ENTRY));
  }

  @Test
  void abandonedLoadReturnsItsFileBesideALargerTable() throws IOException {
    for (int entryIndex = 0; entryIndex < 120; entryIndex++) {
      loadRows(entryIndex, "first");
    }
    commitCommand(TableCommand.Kind.SWITCH_VERSION, 0);
    commitCommand(TableCommand.Kind.STAGE_VERSION, 11);
    takeCheckpoint(1);
    for (int entryIndex = 0; entryIndex < 25; entryIndex++) {
      loadRows(entryIndex, "second");
    }
    Path file = listFilesWith("second 7.").getFirst();
    commitCommand(TableCommand.Kind.STAGE_VERSION, 0);
    node.runUntil(() -> !Files.exists(file));
    assertThat(readRow(7)).isEqualTo(formatRow("first", 7));
  }

  @Test
  void startCutsOffABlockThatNoRecordRefersTo() throws IOException {
    loadRows(0, "first");
    Path file = listFilesWith("first 7.").getFirst();
    Files.writeString(file, "unlogged row", StandardOpenOption.APPEND);
    restartNode(0);
    assertThat(listFilesWith("unlogged row")).isEmpty();
    assertThat(listFilesWith("first 7.")).containsExactly(file);
  }

  @Test
  void entriesAreReadBackWholeAndWithinTheLimit() {
    List<LogEntry> appended = new ArrayList<>();
    node.getState(SHARD_ID).setEntryListener(appended::add);
    for (int entryIndex = 0; entryIndex < 3; entryIndex++) {
      loadRows(entryIndex, "first");
    }
    assertThat(readEntries(Integer.MAX_VALUE).stream().map(LogEntry::getBytes))
        .containsExactlyElementsOf(appended.stream().map(LogEntry::getBytes).toList());
    assertThat(readEntries(appended.getFirst().getBytes().length)).hasSize(1);
  }

  /** A follower commits before it has stored, and delayed replicas catch up from its disk. */
  @Test
  void discardedEntryIsNotReadWhileItsReplacementWaitsForItsFile() {
    ShardLog log = node.replicas.find(SHARD_ID).getLog();
    appendRows(1, "discarded");
    node.runUntil(() -> log.getStoredIndex() == 2);
    LogEntry replacement = appendRows(2, "committed");
    log.commit(2);

    List<LogEntry> entries = readEntries(Integer.MAX_VALUE);

    assertThat(entries).extracting(LogEntry::getTerm).containsExactly(2L);
    assertThat(entries.getFirst().getBytes()).isEqualTo(replacement.getBytes());
  }

  /** The loop does not run after the second append, so only its file reaches the disk. */
  @Test
  void crashBetweenAFileAndItsRecordKeepsTheEarlierEntry() throws IOException {
    ShardLog log = node.replicas.find(SHARD_ID).getLog();
    LogEntry stored = appendRows(1, "stored");
    node.runUntil(() -> log.getStoredIndex() == 2);
    appendRows(2, "unlogged");
    node.archiveFiles.awaitWrites();
    assertThat(listFilesWith("unlogged 7.")).hasSize(1);
    node.close();
    startNode(0);

    assertThat(readEntries(Integer.MAX_VALUE).stream().map(LogEntry::getBytes))
        .containsExactly(stored.getBytes());
    assertThat(listFilesWith("unlogged 7.")).isEmpty();
  }

  @Test
  void startRefusesAFileThatWasDeletedAndThenAppendedTo() throws IOException {
    loadRows(0, "first");
    Files.delete(listFilesWith("first 7.").getFirst());
    loadRows(1, "first");
    assertThatThrownBy(() -> restartNode(0))
        .isInstanceOfSatisfying(
            DiskException.class, failure -> assertThat(failure.isCorruption()).isTrue());
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "missing", "truncated", "write", "switch"})
  void copyFromFilesIsExactAfterAChangeInItsMiddle(String change) throws IOException {
    int entryCount = 20;
    for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
      loadRows(entryIndex, "first");
    }
    Path file = listFilesWith("first 7.").getFirst();
    StateScan scan = new StateScan(node.getState(SHARD_ID), entryCount + 1, 1, true);
    List<LogEntry> laterEntries = new ArrayList<>();
    node.getState(SHARD_ID).setEntryListener(laterEntries::add);
    try (TableMemory memory = new TableMemory()) {
      ShardState copy = new ShardState(SHARD_ID, memory, null, new SplittableRandom(1), false);
      copy.restore(scan.getHeader());
      copyChunks(scan, copy, () -> copy.findRows(STAGED_ID) != null);
      switch (change) {
        case "missing" -> Files.delete(file);
        case "truncated" -> Files.write(file, new byte[0]);
        case "write" -> loadRows(0, "second");
        case "switch" -> commitCommand(TableCommand.Kind.SWITCH_VERSION, 0);
        default -> {}
      }
      copyChunks(scan, copy, scan::isFinished);
      if (!change.equals("switch")) {
        commitCommand(TableCommand.Kind.SWITCH_VERSION, 0);
      }
      laterEntries.forEach(copy::apply);

      for (int key = 0; key < entryCount * ROWS_PER_ENTRY; key++) {
        assertThat(copy.findRow(SOURCE_ID, ("key " + key).getBytes(UTF_8)))
            .asString(UTF_8)
            .isEqualTo(readRow(key));
      }
    }
  }

  @Test
  void missingFileIsRewrittenFromMemory() throws IOException {
    loadRows(0, "first");
    Files.delete(listFilesWith("first 7.").getFirst());
    assertThat(readEntries(Integer.MAX_VALUE)).isEmpty();
    node.runUntil(() -> node.metrics.checkpoints.count() > 0);
    commitCommand(TableCommand.Kind.SWITCH_VERSION, 0);
    restartNode(0);
    assertThat(readRow(7)).isEqualTo(formatRow("first", 7));
  }

  @Test
  void startRefusesARecordWhoseFileIsMissing() throws IOException {
    loadRows(0, "first");
    Path file = listFilesWith("first 7.").getFirst();
    Files.delete(file);
    assertThatThrownBy(() -> restartNode(0))
        .isInstanceOfSatisfying(
            DiskException.class, failure -> assertThat(failure.isCorruption()).isTrue())
        .hasMessageContaining(file.getFileName().toString());
  }

  private void startNode(long erasureEpoch) {
    node = new DiskNodeFixture(directory);
    node.applyImage(erasureEpoch, SHARD_ID);
  }

  /** A further entry commits the last one again. */
  private void restartNode(long erasureEpoch) {
    node.close();
    startNode(erasureEpoch);
    node.commitEntry(SHARD_ID, new RowBlockWriter());
  }

  /** A purge checkpoints the shard, and deletes all that the checkpoint replaces. */
  private void takeCheckpoint(long erasureEpoch) {
    node.commitEntry(
        SHARD_ID,
        new RowBlockWriter(),
        new TableCommand(TableCommand.Kind.COMPLETE_ERASURES, 0, erasureEpoch));
    node.applyImage(erasureEpoch, SHARD_ID);
    node.runUntil(() -> node.replicas.getPurgedErasureEpoch() == erasureEpoch);
  }

  private void commitCommand(TableCommand.Kind kind, long value) {
    node.commitEntry(SHARD_ID, new RowBlockWriter(), new TableCommand(kind, SOURCE_ID, value));
  }

  private void copyChunks(StateScan scan, ShardState copy, BooleanSupplier isDone) {
    while (!isDone.getAsBoolean()) {
      byte[] chunk = scan.readChunk(16 << 10);
      copy.loadChunk(chunk);
      if (chunk.length == 0) {
        node.runTicks(1);
      }
    }
  }

  /** Appends an uncommitted entry at index 2, without running the loop. */
  private LogEntry appendRows(long term, String loadName) {
    LogEntry.Content content =
        new LogEntry.Content(0, List.of(), new RowBlockWriter(), createRows(0, loadName));
    LogEntry entry = LogEntry.create(term, 2, 1, 1, content);
    node.replicas.find(SHARD_ID).getLog().append(entry);
    return entry;
  }

  private void loadRows(int entryIndex, String loadName) {
    node.commitEntry(SHARD_ID, createRows(entryIndex, loadName));
  }

  private static RowBlockWriter createRows(int entryIndex, String loadName) {
    RowBlockWriter rows = new RowBlockWriter();
    for (int key = entryIndex * ROWS_PER_ENTRY; key < (entryIndex + 1) * ROWS_PER_ENTRY; key++) {
      DiskNodeFixture.addRow(rows, STAGED_ID, "key " + key, formatRow(loadName, key));
    }
    return rows;
  }

  private static String formatRow(String loadName, int key) {
    return "\2".repeat(40) + loadName + " " + key + ".";
  }

  private String readRow(int key) {
    byte[] row = node.getState(SHARD_ID).findRow(SOURCE_ID, ("key " + key).getBytes(UTF_8));
    return row == null ? null : new String(row, UTF_8);
  }

  /** Reads the entries after the one that has staged the version. */
  private List<LogEntry> readEntries(int maxBytes) {
    AtomicReference<List<LogEntry>> entries = new AtomicReference<>();
    ShardLog log = node.replicas.find(SHARD_ID).getLog();
    log.readEntries(2, log.getLastIndex(), maxBytes, entries::set);
    node.runUntil(() -> entries.get() != null);
    return entries.get();
  }

  private List<Path> listFilesWith(String text) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(path, ISO_8859_1).contains(text)) {
          files.add(path);
        }
      }
    } catch (NoSuchFileException | UncheckedIOException _) {
      // The disk's threads have renamed or deleted a file meanwhile.
      return listFilesWith(text);
    }
    return files;
  }
}
