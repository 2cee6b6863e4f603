package dev.genlock.ingest.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.ingest.file.FileOptions.Quoting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load reads every file and record that it was given, in their order, or is refused. */
@Tag("slow")
class InputAccountingTest extends LoadFixture {
  private static final String HEADER = "id,time,x\n";

  private final MemoryLoadTarget target = new MemoryLoadTarget(ValueType.INT64, "x:string");

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/*", "out/**", "out/**/*.csv", "o?t/[a-z]*/"})
  void symbolicLinksAndMatchedDirectoriesAreFollowed(String pattern) throws IOException {
    writeRow("out/day/a.csv", 1);
    writeRow("out/day/_hour=1/b.csv", 2);
    Files.createSymbolicLink(directory.resolve("out/day/c.csv"), Path.of(writeRow("c.csv", 3)));
    writeRow("other/d.csv", 4);
    Files.createSymbolicLink(directory.resolve("out/link"), directory.resolve("other"));
    Files.createSymbolicLink(directory.resolve("out/day/loop"), directory.resolve("out"));
    assertThat(loadFiles(target, directory + "/" + pattern).rowCount()).isEqualTo(4);
    assertThat(target.getKeyCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/*", "out/**/*.csv", "out/*/a.csv"})
  void danglingLinkIsRefused(String pattern) throws IOException {
    writeRow("out/day/a.csv", 1);
    Files.createSymbolicLink(directory.resolve("out/link"), directory.resolve("unmounted"));
    assertThatThrownBy(() -> loadFiles(target, directory + "/" + pattern))
        .hasMessageContainingAll("out/link is a symbolic link", "unmounted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/*", "out/**/*.csv", "out/*/a.csv"})
  void unreadableDirectoryIsRefused(String pattern) throws IOException {
    writeRow("out/day/a.csv", 1);
    Path locked = Path.of(writeRow("out/locked/a.csv", 2)).getParent();
    var permissions = Files.getPosixFilePermissions(locked);
    Files.setPosixFilePermissions(locked, Set.of());
    try {
      assumeFalse(Files.isReadable(locked), "the superuser can read every directory");
      assertRefused(target, directory + "/" + pattern, "AccessDenied", "out/locked");
    } finally {
      Files.setPosixFilePermissions(locked, permissions);
    }
  }

  @Test
  void skippedNamesAreReportedUnlessTheyAreMarkers() {
    writeRow("out/a.csv", 1);
    writeRow("out/_b.csv", 2);
    writeText("out/_SUCCESS", "");
    writeText("out/.a.csv.crc", "crc");
    assertThat(loadFiles(target, directory + "/out").warnings())
        .singleElement()
        .asString()
        .contains("skipped 1 ", "out/_b.csv");
  }

  @Test
  void outputOfAnUnfinishedJobIsRefused() {
    writeRow("out/day=1/part-00000.csv", 1);
    writeRow("out/_temporary/0/day=1/part-00001.csv", 2);
    assertRefused(target, directory + "/out", "has not finished");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/*", "out/*/*.csv", "out/**/*.csv", "out/*/a.csv"})
  void partitionWhoseJobHasCommittedNoFileIsRefused(String pattern) {
    writeRow("out/region=north/a.csv", 1);
    writeRow("out/region=south/_temporary/0/task_0/a.csv", 2);
    assertThatThrownBy(() -> loadFiles(target, directory + "/" + pattern))
        .hasMessageContainingAll("region=south", "has not finished");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temporary", ".spark-staging-1f"})
  void successOfAnEarlierJobDoesNotCoverALaterOne(String stagingName) throws IOException {
    writeRow("out/part-0.csv", 1);
    Path success = Path.of(writeText("out/_SUCCESS", ""));
    Path staged = Path.of(writeRow("out/" + stagingName + "/0/part-1.csv", 2));
    Files.setLastModifiedTime(staged, FileTime.fromMillis(2000));
    Files.setLastModifiedTime(success, FileTime.fromMillis(1000));
    assertRefused(target, directory + "/out", "has not finished");

    Files.setLastModifiedTime(success, FileTime.fromMillis(3000));
    Path emptyDirectory = Files.createDirectory(staged.resolveSibling("task"));
    Files.setLastModifiedTime(emptyDirectory, FileTime.fromMillis(4000));
    assertRefused(target, directory + "/out", "has not finished");

    Files.setLastModifiedTime(emptyDirectory, FileTime.fromMillis(3000));
    assertThat(loadFiles(target, directory + "/out").rowCount()).isEqualTo(1);
  }

  @Test
  void rowWithoutACreatedTimeCountsAsCreatedAtItsEventTimeWithinALoad() {
    String corrections =
        writeText(
            "a.csv",
            """
            id,time,x,_created_time
            1,2020-01-02,corrected,2020-01-03
            2,2020-01-02,forecast,2020-01-01
            3,2020-01-02,corrected,2020-01-03
            3,2020-01-02,exported,
            """);
    loadFiles(
        target,
        corrections,
        writeText("b.csv", HEADER + "1,2020-01-02,exported\n2,2020-01-02,exported\n"));
    assertThat(listValues()).containsExactly("1=corrected", "2=exported", "3=corrected");
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/00000000000000000000.json, Delta Lake",
    ".hoodie/hoodie.properties, Hudi",
    "metadata/v1.metadata.json, Iceberg",
    "metadata/00001-9c12d441.metadata.json, Iceberg",
    "_spark_metadata/0, Spark Structured Streaming",
  })
  void filesOfATableFormatAreRefusedHoweverTheyAreNamed(String marker, String format)
      throws IOException, SQLException {
    writeText("lake/table/" + marker, "{}");
    Path file = Files.createDirectories(directory.resolve("lake/table/data")).resolve("a.parquet");
    Files.move(Path.of(writeParquet("SELECT 1 id, DATE '2020-01-01' AS time, 'a' x")), file);
    Files.createSymbolicLink(directory.resolve("link"), file.getParent());
    for (String pattern :
        List.of("lake", "lake/table", "lake/**/*.parquet", "lake/table/data/a.parquet", "link")) {
      assertThatThrownBy(() -> loadFiles(target, directory + "/" + pattern))
          .hasMessageContaining(format);
    }
  }

  @Test
  void everyTruncationOfAJsonArrayIsRefused() {
    String text = "[\n" + formatObject(1) + ",\n" + formatObject(2) + "\n]";
    for (int length = 0; length < text.length(); length++) {
      assertRefused(target, writeText("a.json", text.substring(0, length)));
    }
    assertThat(loadFiles(target, writeText("a.json", text + text)).rowCount()).isEqualTo(4);
  }

  @Test
  void everyTruncationOfAGzipMemberIsRefused() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    appendGzipMember(bytes, HEADER + "1,2020-01-01,a\n");
    int firstLength = bytes.size();
    appendGzipMember(bytes, "2,2020-01-01,b\n");
    Path file = directory.resolve("a.csv.gz");
    for (int length = 0; length < bytes.size(); length++) {
      if (length != firstLength) {
        Files.write(file, Arrays.copyOf(bytes.toByteArray(), length));
        assertRefused(target, file.toString());
      }
    }
    Files.write(file, bytes.toByteArray());
    assertThat(loadFiles(target, file.toString()).rowCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"Report\nExported 2020-01-01\nRegion: all\"\n" + HEADER,
        "\"Report, never closed\n\n" + HEADER,
        "Exported,2020-01-01,\n" + HEADER,
        "id,\"time\n\",x\n"
      })
  void noRowIsLostBelowATitle(String start) {
    loadFiles(target, writeText("a.csv", start + "1,2020-01-01,a\n2,2020-01-01,\"b\"\n"));
    assertThat(listValues()).containsExactly("1=a", "2=b");
  }

  @Test
  void rowAboveTheHeaderIsRefused() {
    assertRefused(
        target, writeText("a.csv", "1,2020-01-01,a\n" + HEADER + "2,2020-01-01,b\n"), "line 1");
  }

  @Test
  void quotesAroundRowsNeedAStatedMeaning() {
    String file =
        writeText("a.tsv", "id\ttime\tx\n1\t2020-01-01\t\"Best\n2\t2020-01-01\tsize 14\"\n");
    assertRefused(target, file, "line 2", "line 3", "--quoting none");
    loadWith(file, null, Quoting.NONE);
    assertThat(listValues()).containsExactly("1=\"Best", "2=size 14\"");
    assertThat(loadWith(file, null, Quoting.STANDARD).rowCount()).isEqualTo(1);
    String text = HEADER + "1,2020-01-01,\"Dear all,\r\none, two, three\"\n";
    assertThat(loadFiles(target, writeText("b.csv", text)).rowCount()).isEqualTo(1);
  }

  @Test
  void backslashEscapeIsNamed() {
    assertRefused(
        target,
        writeText("a.csv", HEADER + "1,2020-01-01,\"12\\\" pizza\"\n"),
        "line 2",
        "backslash");
  }

  @Test
  void onlyTheOutputOfATaskMayBeEmptyOrLackANullColumn() {
    writeText("out/part-00000.json", "");
    writeText("out/part-00001.json", "{\"id\": 2, \"time\": \"2020-01-01\"}");
    assertRefused(target, directory + "/out", "part-00001.json has no column x");
    writeText("out/part-00002.json", formatObject(1));
    String empty = writeText("failed.csv", "\n");
    assertThatThrownBy(() -> loadFiles(target, directory + "/out", empty))
        .hasMessageContaining("failed.csv is empty");
    String misspelled = writeText("part-9.json", formatObject(3).replace("\"x\"", "\"y\""));
    assertThatThrownBy(() -> loadFiles(target, directory + "/out", misspelled))
        .hasMessageContaining("part-9.json has no column x");
    assertThat(loadFiles(target, directory + "/out").fileCount()).isEqualTo(3);
    assertThat(listValues()).containsExactly("1=a", "2=null");
  }

  @Test
  void laterRowAndLaterFileWinATie() {
    String header = "id,time,x,_created_time,_delete\n";
    String first =
        writeText(
            "z.csv",
            header
                + """
                1,2020-01-01,z,,
                1,2020-01-01,a,,
                2,2020-01-01,z,2020-01-02,
                3,2020-01-01,,,true
                4,2020-01-01,a,2020-01-03,
                """);
    String second =
        writeText(
            "a.csv",
            header + "2,2020-01-01,a,2020-01-02,\n3,2020-01-01,a,,\n4,2020-01-01,z,2020-01-02,\n");
    assertThat(loadFiles(target, first, second).rowCount()).isEqualTo(8);
    assertThat(listValues()).containsExactly("1=a", "2=a", "3=a", "4=a");
  }

  @Test
  void laterRowGroupWinsATie() throws SQLException {
    loadFiles(
        target,
        writeParquet(
            "SELECT i % 3 AS id, DATE '2020-01-01' AS time, 1999999 - i AS x FROM range(700000) t(i)"));
    assertThat(listValues()).containsExactly("0=1300000", "1=1300002", "2=1300001");
  }

  @Test
  void epochUnitAppliesToNumbersAndTheirText() {
    loadWith(writeText("a.csv", HEADER + "1,-1.5,a\n"), EpochUnit.US, null);
    loadWith(
        writeText("a.jsonl", "{\"id\": 2, \"time\": 1577836800001, \"x\": \"b\"}"),
        EpochUnit.MS,
        null);
    assertThat(target.formatRows())
        .containsExactly("1|1969-12-31T23:59:59.999998Z|a", "2|2020-01-01T00:00:00.001Z|b");
  }

  @Test
  void epochTimeThatASpreadsheetRoundedIsRefused() {
    assertThatThrownBy(
            () -> loadWith(writeText("a.csv", HEADER + "1,1.7676E+12,a\n"), EpochUnit.MS, null))
        .hasMessageContainingAll("column time", "spreadsheet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,time\n1,2020-01-01\n", "y;time;id\na;2020-01-01;1\n"})
  void rowsUnderAnEarlierHeaderAreRefused(String firstPart) {
    assertRefused(
        target,
        writeText("a.csv", firstPart + HEADER + "2,2020-01-01,b\n"),
        "two headers, on lines 1 and 3");
  }

  @Test
  void fileThatIsNamedItselfHasThatPositionAlthoughADirectoryCoversIt() {
    writeRow("out/b.csv", 1);
    String correction = writeText("out/a.csv", HEADER + "1,2020-01-01,corrected\n");
    String outdated = writeText("out/c.csv", HEADER + "1,2020-01-01,outdated\n");
    loadFiles(target, outdated, directory + "/out", correction);
    assertThat(listValues()).containsExactly("1=corrected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.23457E+15", "\"1,23457E+18\"", "1.23456789012346E+018"})
  void keyThatASpreadsheetRoundedIsRefusedAsAString(String key) {
    assertRefused(
        new MemoryLoadTarget(ValueType.STRING, "x:string"),
        writeText("a.csv", HEADER + key + ",2020-01-01,a\n"),
        "spreadsheet");
  }

  @Test
  void keyThatASpreadsheetRoundedIsRefused() {
    String file = writeText("a.csv", HEADER + "1.23457E+15,2020-01-01,a\n");
    assertRefused(target, file, "line 2", "spreadsheet");
  }

  private LoadResult loadWith(String file, EpochUnit epochUnit, Quoting quoting) {
    return loadFiles(target, file, new FileOptions(Set.of(), epochUnit, quoting));
  }

  private String writeRow(String name, int id) {
    return writeText(name, HEADER + id + ",2020-01-01,a\n");
  }

  private static String formatObject(int id) {
    return "{\"id\": %d, \"time\": \"2020-01-01\", \"x\": \"a\"}".formatted(id);
  }

  private static void appendGzipMember(OutputStream bytes, String text) throws IOException {
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
  }

  private List<String> listValues() {
    return target.formatRows().stream().map(row -> row.replaceFirst("\\|.*\\|", "=")).toList();
  }
}
