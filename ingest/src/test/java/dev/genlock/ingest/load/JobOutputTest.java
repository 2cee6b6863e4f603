package dev.genlock.ingest.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.json.JsonCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads directories as batch jobs and warehouse exports write them. */
class JobOutputTest extends LoadFixture {
  private final MemoryLoadTarget target = new MemoryLoadTarget(ValueType.INT64, "x:string");

  @Test
  void onlyCommittedFilesOfDatabricksAreLoaded() throws IOException {
    String vacuumed = writePart(1, 0, 1);
    String overwritten = writePart(2, 0, 2);
    String failedJob = writePart(3, 0, 3);
    String failedTask = writePart(4, 0, 4);
    String committed = writePart(4, 1, 5);
    writeCommit("2", List.of(overwritten), List.of(), 2);
    writeCommit("4", List.of(committed), List.of(overwritten), 4);
    Files.delete(directory.resolve("out/_started_1"));

    LoadResult result = loadFiles(target, directory + "/out");

    assertThat(listKeys()).containsExactly("1", "5");
    assertThat(result.warnings())
        .singleElement()
        .asString()
        .contains(overwritten, failedJob, failedTask)
        .doesNotContain(vacuumed, committed);
    String prefix = directory + "/out/";
    assertThat(loadFiles(target, prefix + failedJob, prefix + committed).rowCount()).isEqualTo(1);
    assertRefused(
        new MemoryLoadTarget(ValueType.INT64, "x:string"), prefix + failedJob, "not committed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/*.csv", "out/part-00000-tid-1-a-0.csv"})
  void runningDatabricksJobIsRefused(String pattern) throws IOException {
    writeCommit("1", List.of(writePart(1, 0, 1)), List.of(), 1);
    String running = writePart(2, 0, 2);
    writeCommit("vacuum7", List.of(), List.of(), 3);
    assertThatThrownBy(() -> loadFiles(target, directory + "/" + pattern))
        .hasMessageContainingAll("has not finished", "_started_2", "*-tid-2-*");

    Files.delete(directory.resolve("out/_started_2"));
    Files.delete(directory.resolve("out/" + running));
    assertThat(loadFiles(target, directory + "/" + pattern).rowCount()).isEqualTo(1);
  }

  @Test
  void truncatedCommitMarkerIsRefused() throws IOException {
    writePart(1, 0, 1);
    writeText("out/_committed_1", "");
    assertRefused(target, directory + "/out", "_committed_1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_temporary",
        ".spark-staging-1f",
        "__magic",
        "__magic_job-1f",
        ".hive-staging_hive_2020-01-01_00-00-00_000_1-1",
        ".staging_1577836800000",
        ".emrfs_staging_0_attempt_1"
      })
  void stagedFilesAreNeverLoaded(String stagingName) throws IOException {
    writeRow("out/part-0.csv", 1);
    String staged = writeRow("out/" + stagingName + "/0/part-1.csv", 2);
    assertRefused(target, directory + "/out", "has not finished", stagingName);

    Files.setLastModifiedTime(Path.of(staged), FileTime.fromMillis(0));
    writeText("out/_SUCCESS", "");
    assertRefused(target, staged, "not committed");
    loadFiles(target, directory + "/out", staged);
    assertThat(listKeys()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"region=a/day=2", "region=b/day=1", "region=b"})
  void replaceWithAnExpandedGlobIsRefusedBesideAnUnfinishedPartition(String partition) {
    String file = writeRow("out/region=a/day=1/part-0.csv", 1);
    writeRow("out/" + partition + "/_temporary/0/part-0.csv", 2);

    assertThatThrownBy(
            () -> loadFiles(target, LoadRequest.forPatterns(file).withMode(LoadMode.REPLACE)))
        .hasMessageContainingAll(partition + " has _temporary", "quote its glob");

    assertThat(target.replaces).isEmpty();
    for (String pattern : List.of("/out/region=a/day=1", "/out/region=a/day=1/*.csv")) {
      LoadRequest request = LoadRequest.forPatterns(directory + pattern).withMode(LoadMode.REPLACE);
      assertThat(loadFiles(target, request).rowCount()).isOne();
    }
    assertThat(loadFiles(target, file).rowCount()).isOne();
  }

  @Test
  void unfinishedHadoopCopyIsRefused() {
    writeRow("out/a.csv._COPYING_", 1);
    assertRefused(target, directory + "/out", "has not finished");
  }

  @ParameterizedTest
  @ValueSource(strings = {"base_0000005", "delta_0000001_0000001_0000", "base_0000005_v0000031"})
  void transactionalHiveTableIsRefused(String name) {
    writeRow("out/" + name + "/000000_0", 1);
    assertRefused(target, directory + "/out", "Hive");
  }

  @Test
  void directoryMarkerOfEmrIsSkipped() {
    writeRow("out/base_20200101/part-0.csv", 1);
    writeText("out/base_20200101_$folder$", "");
    assertThat(loadFiles(target, directory + "/out").warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "users-00000000000%d.json",
        "00000000000%d",
        "users-0000%d-of-00003.json",
        "data_0_%d_0.json",
        "users_000%d_part_00.json",
        "run-1577836800000-part-r-0000%d",
        "20200101_000000_00001_abcde_%d",
        "000000_0_copy_%d"
      })
  void shardMayBeEmptyOrLackANullColumn(String nameFormat) {
    MemoryLoadTarget sparse = new MemoryLoadTarget(ValueType.INT64, "x:string", "y:string");
    writeText("out/" + nameFormat.formatted(0), "{\"id\":1,\"time\":\"2020-01-01\",\"x\":\"a\"}");
    writeText("out/" + nameFormat.formatted(1), "{\"id\":2,\"time\":\"2020-01-01\",\"y\":\"b\"}");
    writeText("out/" + nameFormat.formatted(2), "");
    loadFiles(sparse, directory + "/out");
    assertThat(sparse.formatRows())
        .containsExactly("1|2020-01-01T00:00:00Z|a|null", "2|2020-01-01T00:00:00Z|null|b");
  }

  @Test
  void timeInAFileNameIsNoShardNumber() {
    writeRow("out/users-202001010000.csv", 1);
    writeText("out/users-202001020000.csv", "");
    assertRefused(target, directory + "/out", "is empty");
  }

  @Test
  void partitionDirectoriesSupplyColumnsInEveryFormat() throws IOException, SQLException {
    writeText("out/time=2020-01-01/x=a%2Fb+%C3%A9 5%/a.csv", "Export\nid;other\n1;0\n");
    writeText("out/time=2020-01-02 10%3A30%3A00/X=__HIVE_DEFAULT_PARTITION__/a.json", "{\"id\":2}");
    Path partition = Files.createDirectories(directory.resolve("out/time=2020-01-03/id=3"));
    Files.move(Path.of(writeParquet("SELECT 'c' x")), partition.resolve("a.parquet"));
    loadFiles(target, directory + "/out");
    assertThat(target.formatRows())
        .containsExactly(
            "1|2020-01-01T00:00:00Z|a/b+é 5%",
            "2|2020-01-02T10:30:00Z|null", "3|2020-01-03T00:00:00Z|c");
  }

  @Test
  void columnOfAFileOverridesItsDirectory() {
    writeText("out/time=morning/x=b/a.csv", "id,time,x\n1,2020-01-01,\n");
    writeText("out/time=morning/x=b/a.json", "{\"id\":2,\"time\":\"2020-01-01\",\"x\":null}");
    loadFiles(target, directory + "/out");
    assertThat(target.formatRows())
        .containsExactly("1|2020-01-01T00:00:00Z|null", "2|2020-01-01T00:00:00Z|null");
  }

  @Test
  void invalidPartitionValueIsNamed() {
    assertRefused(
        target, writeText("time=morning/a.csv", "id,x\n1,a\n"), "directory name", "\"morning\"");
  }

  @Test
  void partitionByTheDeleteFlagDeletes() {
    writeRow("out/_delete=false/a.csv", 1);
    writeRow("out/_delete=true/a.csv", 2);
    loadFiles(target, directory + "/out");
    assertThat(listKeys()).containsExactly("1");
    assertThat(target.getKeyCount()).isEqualTo(2);
  }

  private String writeRow(String name, int id) {
    return writeText(name, "id,time,x\n" + id + ",2020-01-01,a\n");
  }

  /**
   * Returns the name of a new file of a transaction that started {@code transactionId} s after
   * 1970.
   */
  private String writePart(int transactionId, int attempt, int id) throws IOException {
    Path marker = Path.of(writeText("out/_started_" + transactionId, ""));
    Files.setLastModifiedTime(marker, FileTime.fromMillis(transactionId * 1000L));
    String name = "part-00000-tid-%d-a-%d.csv".formatted(transactionId, attempt);
    writeRow("out/" + name, id);
    return name;
  }

  private void writeCommit(String id, List<String> added, List<String> removed, int seconds)
      throws IOException {
    String text = JsonCodec.writeData(Map.of("added", added, "removed", removed));
    Files.setLastModifiedTime(
        Path.of(writeText("out/_committed_" + id, text)), FileTime.fromMillis(seconds * 1000L + 1));
  }

  private List<String> listKeys() {
    return target.formatRows().stream().map(row -> row.substring(0, row.indexOf('|'))).toList();
  }
}
