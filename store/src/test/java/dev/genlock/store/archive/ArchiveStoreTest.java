package dev.genlock.store.archive;

import static dev.genlock.store.testing.FileSearch.findFiles;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.disk.DiskException;
import dev.genlock.store.disk.RowFileDirectory;
import dev.genlock.store.file.RowFile;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows are written as "key=row". */
class ArchiveStoreTest {
  private static final int BLOCK_BYTES = 1000;
  private static final int TABLE_ID = 9;

  @TempDir Path directory;
  private final TestLoop loop = new TestLoop();
  private final TableMemory memory = new TableMemory();
  private final List<DiskException> failures = new ArrayList<>();
  private RowFileDirectory files;
  private ArchiveStore store;
  private RowArchive archive;

  @BeforeEach
  void open() throws IOException {
    Files.createDirectory(directory.resolve("data"));
    files =
        new RowFileDirectory(
            directory, RowFileDirectory.createTemporaryDirectory(directory), loop, failures::add);
    store = new ArchiveStore(loop, memory, files, BLOCK_BYTES);
    archive = store.createArchive();
  }

  @AfterEach
  void close() {
    files.close();
    memory.close();
    assertThat(directory.resolve("archives")).isEmptyDirectory();
    assertThat(failures).isEmpty();
  }

  @Test
  void drainsAnAdoptedTableInStepsAndReturnsItsMemory() {
    store.endRecovery();
    List<String> rows = createRows("key", 2000);
    RowTable table = createTable(rows);
    long byteCount = table.getByteCount();

    archive.adoptTable(table);
    assertThat(table.isDropped()).isFalse();
    loop.runUntil(table::isDropped);
    memory.reclaim();

    assertThat(memory.getUsedBytes()).isZero();
    assertThat(archive.getByteCount()).isEqualTo(byteCount);
    assertThat(scanRows(300)).containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void recoveryNeedsNoTaskOfTheLoopAndKeepsTheWriteQueueShort() {
    List<String> rows = createRows("key", 10_000);
    RowTable table = createTable(rows.subList(0, 2000));
    archive.adoptTable(table);
    assertThat(table.isDropped()).isTrue();
    for (String row : rows.subList(2000, rows.size())) {
      archive.addRow(parseRow(row));
      assertThat(files.getQueuedBytes()).isLessThan(33 * BLOCK_BYTES);
    }
    store.endRecovery();

    assertThat(scanRows(1 << 20).stream().sorted()).isEqualTo(rows.stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void scanReturnsEveryRowDuringDrainsAdditionsAndRewrites(int seed) {
    store.endRecovery();
    SplittableRandom random = new SplittableRandom(seed);
    List<String> expected = new ArrayList<>();
    for (String prefix : List.of("first", "second")) {
      expected.addAll(createRows(prefix, random.nextInt(1500)));
      archive.adoptTable(
          createTable(expected.stream().filter(row -> row.startsWith(prefix)).toList()));
      expected.add(prefix + "-large=" + "x".repeat(3 * BLOCK_BYTES));
      archive.addRow(parseRow(expected.getLast()));
    }

    List<String> scanned = new ArrayList<>();
    for (long cursor = 0, step = 0; cursor != RowTable.SCAN_END; step++) {
      long previousCursor = cursor;
      cursor = scanPage(cursor, random.nextInt(2 * BLOCK_BYTES), scanned);
      if (cursor != previousCursor) {
        archive.addRow(parseRow("added" + step + "=value"));
        archive.removeRows(parseRow("added" + random.nextLong(step + 1) + "=val"));
      }
      archive.trySave(archive.createSavePoint(), TABLE_ID, new RowBlockWriter());
      if (random.nextBoolean()) {
        loop.runStep();
      }
    }
    // A rewrite makes a scan repeat a part of one block.
    assertThat(scanned.size() - Set.copyOf(scanned).size())
        .isLessThanOrEqualTo((int) archive.rewriteCount * BLOCK_BYTES / 10);
    assertThat(scanned.stream().filter(row -> !row.startsWith("added")).distinct().sorted())
        .isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void removedRowsLeaveScansAtOnceAndFilesWithThePurge() {
    store.endRecovery();
    List<String> rows = createRows("key", 500);
    archive.addRow(parseRow("erased=time1 secret"));
    archive.addRow(parseRow("erased=time2 secret"));
    rows.forEach(row -> archive.addRow(parseRow(row)));
    archive.addRow(parseRow("erased=time1 secret"));
    archive.addRow(parseRow("kept=time1 value"));
    archive.adoptTable(createTable(List.of("erased=time2 secret")));
    files.awaitWrites();
    assertThat(findFiles(directory, "secret")).hasSize(1);

    archive.removeRows(parseRow("erased=time1"));
    archive.removeRows(parseRow("erased=time2"));
    archive.removeRows(parseRow("kept=time2"));
    archive.removeRows(parseRow("key1=value"));
    archive.removeRows(parseRow("key2=value"));
    archive.addRow(parseRow(rows.get(1)));
    Set<String> scanned = Set.copyOf(scanRows(100));
    assertThat(scanned)
        .hasSize(500)
        .contains(rows.get(1), "kept=time1 value")
        .doesNotContain(rows.get(2));

    purge();
    assertThat(findFiles(directory, "secret")).isEmpty();
    assertThat(findFiles(directory, "erased")).isEmpty();
    assertThat(scanRows(100)).containsExactlyInAnyOrderElementsOf(scanned);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyRemovalsAskForAPurgeWhichReturnsTheirMemory(boolean areMany) {
    store.endRecovery();
    List<String> rows = createRows("key", areMany ? ArchiveStore.MAX_UNPURGED_REMOVAL_COUNT : 500);
    archive.adoptTable(createTable(rows));
    archive.addRow(parseRow("kept=value"));
    rows.forEach(row -> archive.removeRows(parseRow(row)));

    assertThat(archive.needsPurge()).isEqualTo(areMany);
    purge();
    assertThat(archive.needsPurge()).isFalse();
    loop.runUntil(
        () -> {
          memory.reclaim();
          return memory.getUsedBytes() == 0;
        });

    assertThat(scanRows(1000)).containsExactly("kept=value");
  }

  @Test
  void dropDeletesTheFileAndEndsScansAndRewrites() {
    store.endRecovery();
    createRows("key", 500).forEach(row -> archive.addRow(parseRow(row)));
    archive.adoptTable(createTable(createRows("key", 500)));
    archive.removeRows(parseRow("key1=value"));
    long cursor = scanPage(0, 100, new ArrayList<>());
    archive.trySave(archive.createSavePoint(), TABLE_ID, new RowBlockWriter());
    loop.runUntil(() -> findFiles(directory, "key").size() > 1);

    archive.drop();
    files.awaitWrites();
    memory.reclaim();

    assertThat(scanPage(cursor, 100, new ArrayList<>())).isEqualTo(RowTable.SCAN_END);
    assertThat(directory.resolve("archives")).isEmptyDirectory();
    assertThat(files.measureFiles()).isZero();
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(failures).isEmpty();
  }

  @Test
  void manySmallArchivesShareOneLimitOnTheHeap() {
    for (int count = 0; count < 200; count++) {
      store.createArchive().addRow(parseRow("key=" + "x".repeat(BLOCK_BYTES / 2)));
    }
    files.awaitWrites();
    assertThat(files.measureFiles()).isGreaterThan((100 - 32) * BLOCK_BYTES);
  }

  @Test
  void replaysOfAddedRowsDoNotGrowTheArchive() {
    store.endRecovery();
    List<String> rows = createRows("key", 500);
    archive.adoptTable(createTable(rows));
    long byteCount = archive.getByteCount();
    for (int replay = 0; replay < 20; replay++) {
      rows.forEach(row -> archive.addRow(parseRow(row)));
      purge();
      assertThat(archive.getByteCount()).isLessThan(3 * byteCount);
    }

    assertThat(Set.copyOf(scanRows(1000))).isEqualTo(Set.copyOf(rows));
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "truncated", "missing"})
  void scanWaitsAtADamagedFileAndContinuesAfterTheRepair(String damage) throws IOException {
    store.endRecovery();
    List<String> rows = createRows("key", 100);
    archive.adoptTable(createTable(rows));
    purge();
    Path file = findFiles(directory, "key").getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    switch (damage) {
      case "flipped" -> Files.write(file, bytes);
      case "truncated" -> Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
      default -> Files.delete(file);
    }
    List<String> scanned = new ArrayList<>();
    long[] cursor = {0};
    loop.runUntil(() -> (cursor[0] = scanPage(cursor[0], 100, scanned)) < 0 || archive.isDamaged());
    assertThat(cursor[0]).isNotEqualTo(RowTable.SCAN_END);

    ArchiveRepair repair = archive.beginRepair();
    rows.forEach(row -> repair.addRows(parseRow(row).getBuffer()));
    repair.addRows(parseRow("erased=secret").getBuffer());
    archive.removeRows(parseRow("erased=secret"));
    archive.addRow(parseRow("added=value"));
    repair.replaceFiles();
    repair.close();
    loop.runUntil(() -> (cursor[0] = scanPage(cursor[0], 100, scanned)) == RowTable.SCAN_END);

    assertThat(Set.copyOf(scanned)).hasSize(101).containsAll(rows).contains("added=value");
    purge();
    assertThat(findFiles(directory, "secret")).isEmpty();
    assertThat(scanRows(100)).hasSize(101);
  }

  @Test
  void deletesTheFilesOfACrashedProcess() throws IOException {
    Files.writeString(directory.resolve("archives/7.rows"), "secret");
    Files.writeString(directory.resolve("data/8.rows"), "secret");
    RowFile kept = store.getFiles().createFile();
    kept.appendBlock(parseRow("kept=value").getBuffer(), 1);
    commitFiles(List.of(kept));

    RowFileDirectory.createTemporaryDirectory(directory);
    files.deleteOtherBlocks(store.getFiles().listLastBlocks());

    assertThat(findFiles(directory, "secret")).isEmpty();
    assertThat(findFiles(directory, "kept")).hasSize(1);
  }

  /** Saves the archive as a checkpoint does. */
  private void purge() {
    loop.runUntil(() -> trySave() != null);
    commitFiles(trySave());
  }

  private List<RowFile> trySave() {
    return archive.trySave(archive.createSavePoint(), TABLE_ID, new RowBlockWriter());
  }

  private void commitFiles(List<RowFile> committedFiles) {
    AtomicBoolean isDurable = new AtomicBoolean();
    store.getFiles().commitFiles(committedFiles, () -> isDurable.set(true));
    loop.runUntil(isDurable::get);
  }

  private List<String> scanRows(int maxBytes) {
    List<String> rows = new ArrayList<>();
    long[] cursor = {0};
    loop.runUntil(() -> (cursor[0] = scanPage(cursor[0], maxBytes, rows)) == RowTable.SCAN_END);
    return rows;
  }

  private long scanPage(long cursor, int maxBytes, List<String> rows) {
    RowBlockWriter block = new RowBlockWriter();
    long nextCursor = archive.scan(cursor, maxBytes, TABLE_ID, block);
    for (RowBlockReader row = new RowBlockReader(block.toByteArray()); row.next(); ) {
      assertThat(row.getTableId()).isEqualTo(TABLE_ID);
      rows.add(
          new String(row.getBuffer(), row.getKeyOffset(), row.getKeyLength(), UTF_8)
              + "="
              + new String(row.getBuffer(), row.getRowOffset(), row.getRowLength(), UTF_8));
    }
    return nextCursor;
  }

  private RowTable createTable(List<String> rows) {
    RowTable table = memory.createTable(1);
    for (String text : rows) {
      RowBlockReader row = parseRow(text);
      byte[] bytes = row.getBuffer();
      table.put(
          KeyHash.compute(bytes, row.getKeyOffset(), row.getKeyLength()),
          bytes,
          row.getKeyOffset(),
          row.getKeyLength(),
          bytes,
          row.getRowOffset(),
          row.getRowLength());
    }
    return table;
  }

  private static List<String> createRows(String keyPrefix, int count) {
    return IntStream.range(0, count).mapToObj(id -> keyPrefix + id + "=value" + id).toList();
  }

  private static RowBlockReader parseRow(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int keyLength = text.indexOf('=');
    RowBlockWriter block = new RowBlockWriter();
    block.append(1, bytes, 0, keyLength, bytes, keyLength + 1, bytes.length - keyLength - 1);
    RowBlockReader reader = new RowBlockReader(block.toByteArray());
    reader.next();
    return reader;
  }
}
