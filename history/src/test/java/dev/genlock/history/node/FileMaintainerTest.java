package dev.genlock.history.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex.ShardStream;
import dev.genlock.history.file.Segment;
import dev.genlock.history.file.Tables;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each commit has a file of its own, and a row is named by its commit time. */
class FileMaintainerTest extends HistoryFixture {
  private static final String ROWS = Tables.getRowTable(1);
  private FileMaintainer maintainer;

  @BeforeEach
  void startSegment() throws IOException {
    maintainer = new FileMaintainer(writer);
    Segment segment = new Segment(2, 1, 0, 1, 0);
    writer.append(
        Map.of(Tables.getSegmentTable(1), List.of(segment.toBlock())),
        List.of(new ShardStream(1, KEYS, 0, 60_000_000, 0, 0, Map.of(1, segment))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeTurnsADamagedOrMissingFileIntoAGap(boolean isMissing) throws Exception {
    commitRow(1, 10);
    Path file = commitRow(1, 20);
    commitRow(ERASED_KEY, 30);
    commitRow(1, 40);
    byte[] original = Files.readAllBytes(file);
    damageFile(file);
    if (isMissing) {
      Files.delete(file);
    }

    eraseKey();

    assertThat(writer.getPublishedIndex().purgedErasureEpoch()).isEqualTo(7);
    assertThat(writer.getLostUntilMicros(1)).as("the source is scanned again").isEqualTo(20);
    assertThat(file).doesNotExist();
    Files.write(file, original);
    assertThat(findRows(1, 19, 20, 39, 40)).containsExactly(10L, UNKNOWN, UNKNOWN, 40L);
    assertThat(findRows(ERASED_KEY, 19, 30)).containsExactly(ABSENT, UNKNOWN);
  }

  @Test
  void unreadableFileDelaysOnlyTheEndOfAPurge() throws Exception {
    Path file = commitRow(1, 10);
    commitRow(ERASED_KEY, 20);
    Path moved = Files.move(file, path.resolve("moved"));
    Files.createDirectory(file);

    assertThatThrownBy(this::eraseKey).hasMessageContaining(file.toString());

    Files.delete(file);
    Files.move(moved, file);
    writer.flush();
    assertThat(writer.getPublishedIndex().purgedErasureEpoch()).isZero();
    assertThat(findRows(ERASED_KEY, 20)).containsExactly(ABSENT);
    eraseKey();
    assertThat(writer.getPublishedIndex().purgedErasureEpoch()).isEqualTo(7);
    assertThat(findRows(1, 20)).containsExactly(10L);
  }

  @Test
  void mergesLeaveADamagedFileToTheOperator() throws Exception {
    Path file = commitRow(1, 10);
    damageFile(file);
    for (long micros = 11; micros <= 26; micros++) {
      commitRow(1, micros);
      maintainer.maintainFiles(List.of());
    }

    assertThat(writer.listFiles().get(ROWS)).hasSize(2);
    assertThat(maintainer.listProblems()).singleElement().asString().contains(file.toString());
    assertThatThrownBy(() -> findRows(1, 10)).hasMessageContainingAll(file.toString(), "delete it");

    Files.delete(file);
    maintainer.checkFiles();

    assertThat(maintainer.listProblems()).isEmpty();
    assertThat(writer.getLostUntilMicros(1)).isEqualTo(10);
    assertThat(findRows(1, 9, 10, 11)).containsExactly(ABSENT, UNKNOWN, 11L);
  }

  @Test
  void lostSegmentFileMayHideASwitch() throws Exception {
    commitRow(1, 10);
    String table = Tables.getSegmentTable(1);
    writer.append(Map.of(table, List.of(new Segment(3, 1, 20, 5, 20).toBlock())), List.of());
    writer.flush();

    Files.delete(getLastFile(table));

    assertThat(findRows(1, 19, 20)).containsExactly(10L, UNKNOWN);
  }

  @Test
  void purgeLeavesTheUnusedFilesOfOtherTables() throws Exception {
    commitRow(ERASED_KEY, 10);
    List<Block> blocks = List.of(new Block(0, 0, new byte[1]));
    writer.directory.writeBlocks(writer.directory.reserveFile(Tables.getSegmentTable(1)), blocks);
    writer.directory.writeBlocks(writer.directory.reserveFile(ROWS), blocks);
    writer.directory.writeBlocks(writer.directory.reserveFile(Tables.getRowTable(99)), blocks);

    eraseKey();

    assertThat(writer.directory.listTableFiles())
        .map(HistoryDirectory::getTableName)
        .containsExactly(ROWS, "segments-1", "segments-1");
  }

  @Test
  void purgeTakesTheKeyOutOfARemovalWhichMayBeThatOfALaterRow() throws Exception {
    commitRow(ERASED_KEY, 10);
    commitBytes(ERASED_KEY, ERASURE_MICROS + 1, new byte[0]);
    eraseKey();
    for (DataLocation file : writer.directory.listTableFiles()) {
      Block.decodeAll(
          file.readBytes(),
          block ->
              assertThat(HexFormat.of().formatHex(block.bytes()))
                  .doesNotContain(HexFormat.of().formatHex(KeyCodec.encodeInt64(ERASED_KEY))));
    }

    commitRow(ERASED_KEY, 600);
    commitBytes(ERASED_KEY, 5_000_000, new byte[0]);
    eraseKey(8);

    assertThat(findRows(ERASED_KEY, 599, 600, 4_999_999, 5_000_000))
        .containsExactly(ABSENT, 600L, 600L, UNKNOWN);
  }

  @Test
  void purgeRemovesARowOfARetiredSourceThatIsDatedAfterTheErasure() throws Exception {
    commitFutureRow();
    writer.updateSources(List.of(SOURCE.withEndMicros(100)), 0, 1, 1, List.of());

    eraseKey();

    assertThat(findRows(ERASED_KEY, 20)).containsExactly(ABSENT);
  }

  @ParameterizedTest
  @CsvSource({"100, true", "501, false"})
  void purgeRemovesAFutureRowOnlyIfItsStreamEndedBeforeTheErasure(long endMicros, boolean isErased)
      throws Exception {
    commitFutureRow();
    writer.append(Map.of(), List.of(new ShardStream(1, KEYS, 0, endMicros, 0, 0, null)));

    eraseKey();

    assertThat(findRows(ERASED_KEY, 20)).containsExactly(isErased ? ABSENT : ERASURE_MICROS + 100);
  }

  /** An erasure can be dated minutes ahead, and shards accept later rows meanwhile. */
  @Test
  void purgeKeepsAFutureRowThatAShardStillServes() throws Exception {
    commitFutureRow();

    eraseKey();

    assertThat(findRows(ERASED_KEY, 20)).containsExactly(ERASURE_MICROS + 100);
  }

  private void commitFutureRow() throws IOException {
    commitBytes(ERASED_KEY, 10, createRow(ERASURE_MICROS + 100));
  }

  private void eraseKey() throws IOException, InterruptedException {
    eraseKey(7);
  }

  private void eraseKey(long epoch) throws IOException, InterruptedException {
    maintainer.maintainFiles(List.of(createErasure(epoch)));
  }

  private Path commitRow(long id, long micros) throws IOException {
    return commitBytes(id, micros, createRow(micros));
  }

  private Path commitBytes(long id, long micros, byte[] row) throws IOException {
    writer.append(Map.of(ROWS, List.of(new Block(2, micros, createRowBlock(id, row)))), List.of());
    writer.flush();
    return getLastFile(ROWS);
  }

  private Path getLastFile(String table) {
    return path.resolve("tables")
        .resolve(table)
        .resolve(writer.getPublishedIndex().listFiles(table).getLast().name());
  }

  private static void damageFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
