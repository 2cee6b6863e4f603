package dev.genlock.ingest.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileLoaderTest extends LoadFixture {
  private final MemoryLoadTarget target = new MemoryLoadTarget(ValueType.INT64, "n:int64");

  @Test
  void mergeKeepsEachKeysNewestRowAndSeals() {
    loadFiles(target, writeRows("1,2020-01-03,3", "1,2020-01-02,2", "2,2020-01-01,1"));
    loadFiles(target, writeRows("1,2020-01-01,9", "3,2020-01-02,9"));
    assertThat(listValues()).containsExactly("1=3", "2=1", "3=9");
    assertThat(target.seals.getFirst())
        .isEqualTo(
            new AdminRequest.SealLoad(
                "stats", 1, 3, 3, null, Instant.parse("2020-01-03T00:00:00Z"), false));
  }

  @Test
  void supersededCountIncludesTiesAndRowsThatLoseToStoredOnes() {
    loadFiles(target, writeRows("1,2020-01-03,3"));

    LoadResult result =
        loadFiles(target, writeRows("1,2020-01-01,9", "2,2020-01-01,8", "2,2020-01-01,7"));

    assertThat(result.rowCount()).isEqualTo(3);
    assertThat(result.supersededRowCount()).isEqualTo(2);
  }

  @Test
  void mergeFailsAfterItsSealIfARowLosesToAStoredOneOnlyByItsBytes() {
    String header = "id,time,n,_created_time\n";
    loadFiles(target, writeText("rows.csv", header + "1,2020-01-01,3,2020-01-02"));
    String file =
        writeText("rows.csv", header + "1,2020-01-01,2,2020-01-02\n2,2020-01-01,2,2020-01-02");

    assertThatThrownBy(() -> loadFiles(target, file))
        .hasMessageContainingAll("1 rows", "a later created time");
    assertThat(listValues()).containsExactly("1=3", "2=2");
    assertThat(target.seals).hasSize(2);
  }

  @Test
  void replaceWritesADataVersionAndReportsWhatTheShardsCounted() {
    LoadResult result = replaceRows(null, "4,2020-01-02,9", "5,2020-01-05,5");

    assertThat(target.stagedCalls).containsExactly("write", "seal", "close");
    assertThat(target.seals).isEmpty();
    AdminRequest.BeginReplace begin = target.replaces.getFirst();
    assertThat(begin.newestEventTime()).isEqualTo("2020-01-05T00:00:00Z");
    assertThat(begin.maxDeleteFraction()).isEqualTo(0.25);
    assertThat(begin.files()).singleElement().asString().endsWith("rows.csv");
    assertThat(result.dataVersion()).isEqualTo(4);
    assertThat(result.deletedRowCount()).isEqualTo(2);
    assertThat(result.warnings()).singleElement().asString().contains("kept 1 stored rows");
  }

  @Test
  void replaceThatFailsMidwayIsAbandoned() {
    target.remainingWriteCount = 0;

    assertThatThrownBy(() -> replaceRows(null, "1,2020-01-01,1"))
        .hasMessageContaining("none of it is served");

    assertThat(target.stagedCalls).containsExactly("write", "close");
  }

  @Test
  void replaceRefusesRowsDatedAfterItsAsOf() {
    assertThatThrownBy(() -> replaceRows(Instant.parse("2020-01-05T00:00:00Z"), "1,2020-01-06,1"))
        .hasMessageContaining("rows up to 2020-01-06")
        .hasMessageContaining("--as-of 2020-01-05");
    assertThat(target.replaces).isEmpty();
  }

  @Test
  void futureAsOfIsRefused() {
    assertThatThrownBy(() -> replaceRows(Instant.parse("2028-01-01T00:00:00Z"), "1,2020-01-01,1"))
        .hasMessageContaining("--as-of: 2028-01-01");
  }

  @Test
  void wrongOrZeroRowCountWritesNothing() {
    assertThatThrownBy(() -> loadExpecting(2, "1,2020-01-01,1"))
        .hasMessage("the files have 1 rows, but --expect-rows is 2");
    assertThatThrownBy(() -> loadFiles(target, writeRows())).hasMessageContaining("no rows");
    assertThat(target.getKeyCount()).isZero();
    assertThat(target.seals).isEmpty();
    assertThat(loadExpecting(0).rowCount()).isZero();
    assertThat(target.seals).hasSize(1);
  }

  @Test
  void loadThatFailsMidwaySealsNothingAndCanBeRunAgain() {
    writeText("out/a.csv", "id,time,n\n1,2020-01-01,1\n");
    writeText("out/b.csv", "id,time,n\n2,2020-01-01,2\n");
    target.remainingWriteCount = 1;
    assertThatThrownBy(() -> loadFiles(target, directory + "/out"))
        .isInstanceOfSatisfying(
            GenlockException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasMessageContaining("not sealed");
    assertThat(target.seals).isEmpty();
    target.remainingWriteCount = 2;
    loadFiles(target, directory + "/out");
    assertThat(listValues()).containsExactly("1=1", "2=2");
  }

  @Test
  void fileThatChangesAfterValidationIsLoadedAsValidated() {
    target.onCapacityCheck = () -> writeRows("1,2020-01-01,invalid");
    loadFiles(target, writeRows("1,2020-01-01,1"));
    assertThat(listValues()).containsExactly("1=1");
  }

  @Test
  void fileThatChangesWhileItIsReadWritesNothing() {
    LoadProgress rewriteFile =
        new LoadProgress() {
          @Override
          public void onRowsProcessed(long rowCount) {
            writeRows("1,2020-01-01,22");
          }
        };
    LoadRequest request = LoadRequest.forPatterns(writeRows("1,2020-01-01,1"));
    assertThatThrownBy(() -> FileLoader.loadFiles(target, request, rewriteFile))
        .hasMessageContaining("changed during the load");
    assertThat(target.blocks).isEmpty();
    assertThat(target.seals).isEmpty();
  }

  @Test
  void globsAndDirectoriesSkipMarkersAndReadEachFileOnce() throws IOException {
    String first = writeText("out/day=1/a.csv", "id,time,n\n1,2020-01-01,1\n");
    writeText("out/day=2/part-0", "{\"id\": 2, \"time\": \"2020-01-01\", \"n\": 2}");
    writeText("out/_SUCCESS", "");
    Files.setLastModifiedTime(
        Path.of(writeText("out/_temporary/b.csv", "incomplete")), FileTime.fromMillis(0));
    LoadResult result = loadFiles(target, directory + "/**/*.csv", first, directory + "/out");
    assertThat(result.fileCount()).isEqualTo(2);
    assertThat(result.rowCount()).isEqualTo(2);
    assertThatThrownBy(() -> loadFiles(target, first, directory + "/*.parquet"))
        .hasMessageContaining("*.parquet: no such file");
  }

  @Test
  void createdTimeColumnBreaksTiesAndDeleteFlagWritesATombstone() {
    String file =
        writeText(
            "a.csv",
            """
            id,time,n,created,_delete
            1,2020-01-01,1,2020-01-03,
            1,2020-01-01,2,2020-01-02,
            2,2020-01-01,2,2020-01-02,false
            2,2020-01-02,,2020-01-02,true
            """);
    loadFiles(target, LoadRequest.forPatterns(file).withCreatedTimeColumn("created"));
    assertThat(listValues()).containsExactly("1=1");
  }

  private String writeRows(String... lines) {
    return writeText("rows.csv", "id,time,n\n" + String.join("\n", lines));
  }

  private LoadResult replaceRows(Instant asOf, String... lines) {
    return loadFiles(
        target,
        LoadRequest.forPatterns(writeRows(lines))
            .withMode(LoadMode.REPLACE)
            .withAsOf(asOf)
            .withMaxDeleteFraction(0.25));
  }

  private LoadResult loadExpecting(long rowCount, String... lines) {
    return loadFiles(
        target, LoadRequest.forPatterns(writeRows(lines)).withExpectedRowCount(rowCount));
  }

  private List<String> listValues() {
    return target.formatRows().stream().map(row -> row.replaceFirst("\\|.*\\|", "=")).toList();
  }
}
