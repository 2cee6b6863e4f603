package dev.genlock.training.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBuilder;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.location.DataLocation;
import dev.genlock.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.DefaultLocale;
import org.junitpioneer.jupiter.ExpectedToFail;

class TrainingSetBuilderTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: shop, key: id, type: int64}]
      sources:
        - {name: stats, entities: [shop], timestamp_field: event_time, max_lag: never,
           columns: [{name: seconds, type: int64}]}
      views:
        - {name: prep, source: stats, max_staleness: 1h,
           features: [{name: rate, type: int64, expression: "3600 / seconds"}]}
      """;
  private static final String HISTORY =
      """
      id,event_time,seconds,_created_time,_delete
      1,2020-01-01 10:00,60,,
      1,2020-01-01 10:00,30,2020-01-01 10:30,
      1,2020-01-01 09:00,1,2020-01-01 10:40,
      2,2020-01-01 10:00,,,
      2,2020-01-01 10:10,0,,
      2,2020-01-01 10:20,,,true
      """;
  private static final String VALUE_AND_STATUS = "\"prep:rate\", \"prep:rate:status\"";

  @TempDir private Path directory;
  private String outputFileName = "output.parquet";
  private String definitions = DEFINITIONS;
  private String history = HISTORY;
  private boolean hasRelease1Limits;
  private String historyPattern = "history.csv";
  private final List<TrainingSetRequest.Snapshot> snapshots = new ArrayList<>();

  @Test
  void eachEntityRowGetsWhatWasVisibleAtItsTime() throws Exception {
    TrainingSetResult result =
        build(
            "entities.csv",
            """
            id,event_time
            1,2020-01-01 11:00:00.000001
            1,2020-01-01 11:00
            1,2020-01-01 10:29
            1,2020-01-01 10:00
            1,2020-01-01 09:59
            2,2020-01-01 10:05
            2,2020-01-01 10:15
            2,2020-01-01 10:25
            3,2020-01-01 10:25
            """);

    assertThat(queryOutput(VALUE_AND_STATUS))
        .containsExactly(
            "(NULL, STALE)",
            "(120, PRESENT)",
            "(60, PRESENT)",
            "(60, PRESENT)",
            "(NULL, NOT_FOUND)",
            "(NULL, 'NULL')",
            "(NULL, TRANSFORM_ERROR)",
            "(NULL, NOT_FOUND)",
            "(NULL, NOT_FOUND)");
    assertThat(result.features().getFirst().statusCounts())
        .containsEntry(FeatureStatus.PRESENT, 3L);
    assertThat(Manifest.read(directory.resolve("output.json"))).isEqualTo(createManifest());
  }

  @Test
  void partitionDirectoriesSupplyKeysAndTimes() throws Exception {
    historyPattern = "history";
    Files.writeString(
        Files.createDirectories(directory.resolve("history/event_time=2020-01-01"))
            .resolve("a.csv"),
        "id,seconds\n1,60\n");
    Files.createDirectories(directory.resolve("id=1"));
    build("id=1/entities.csv", "event_time,tip\n2020-01-01 00:30,2\n");

    assertThat(queryOutput("id, tip, " + VALUE_AND_STATUS)).containsExactly("(1, 2, 60, PRESENT)");
  }

  @Test
  void labelsOfAnUntidyCsvFileStayOnTheirRowsWithTheirTypes() throws Exception {
    build(
        "entities.csv",
        """
        \uFEFFOrders of January
        Tip;ID;Event Time;zip;"it's late";items

        1.5;1;2020-01-01 10:00;007;TRUE;2
        ;;;;;
        2;3;2020-01-01 10:00;10;false;
        """);

    assertThat(queryOutput("id, Tip + 1, zip, NOT \"it's late\", items + 1, \"prep:rate\""))
        .containsExactly("(1, 2.5, 007, false, 3, 60)", "(3, 3.0, 10, true, NULL, NULL)");
  }

  @Test
  void numericLabelsThatBecomeTextAreReported() throws Exception {
    TrainingSetResult result =
        build(
            "entities.csv",
            """
            id;event_time;tip;minutes;zip;note;day
            1;2020-01-01 10:00;1,5;3;007;late;2020-01-01
            1;2020-01-01 10:00;2,5;n/a;010;2;2020-01-02
            1;2020-01-01 10:00;3,5;4;011;cold;2020-01-03
            """);

    assertThat(result.warnings())
        .satisfiesExactly(
            warning -> assertThat(warning).startsWith("column \"tip\" is text, because \"1,5\""),
            warning ->
                assertThat(warning).startsWith("column \"minutes\" is text, because \"n/a\""));
  }

  @Test
  void jsonLabelsAreCopied() throws Exception {
    build(
        "entities.jsonl", "{\"id\": \"1\", \"event_time\": \"2020-01-01 10:00\", \"tip\": 1.5}\n");

    assertThat(queryOutput("tip + 1, \"prep:rate\"")).containsExactly("(2.5, 60)");
  }

  @Test
  void labelsThatANumberWouldChangeStayText() throws Exception {
    build(
        "entities.jsonl",
        "{\"id\": 1, \"event_time\": \"2020-01-01\", \"version\": \"1.10\", \"zip\": \"10115\"}");
    assertThat(queryOutput("version, typeof(zip)")).containsExactly("(1.10, VARCHAR)");

    TrainingSetResult result =
        build(
            "entities.csv",
            """
            id;event_time;items;phone;order_id;score;sign
            1;2020-01-01 10:00;1.200;+15550100123;1234567890123456789;0.10000000000000001;+1
            1;2020-01-01 10:00;2;+15550100124;NaN;NaN;-1
            """);
    assertThat(queryOutput("phone, order_id, score, sign"))
        .containsExactly(
            "(+15550100123, 1234567890123456789, 0.1, 1.0)", "(+15550100124, NaN, nan, -1.0)");
    assertThat(result.warnings()).singleElement().asString().contains("items", "thousands");
  }

  /** A store decides a tie between two pushes by their bytes, which keeps the first of these. */
  @Test
  void tieThatServingMayDecideOtherwiseIsReported() throws Exception {
    history = "id,event_time,seconds\n1,2020-01-01 10:00,9\n1,2020-01-01 10:00,1\n";

    assertThat(build("entities.csv", "id,event_time\n1,2020-01-01 10:30\n").warnings())
        .anyMatch(warning -> warning.contains("1 lookups") && warning.contains("equal event"));
  }

  /** The same file, if it was loaded instead of pushed, must give {@link #laterRowWinsATie}. */
  @Test
  @ExpectedToFail(value = "training-differs-from-serving", withExceptions = AssertionError.class)
  void tieOfTwoPushesIsDecidedAsInServing() throws Exception {
    history = "id,event_time,seconds\n1,2020-01-01 10:00,9\n1,2020-01-01 10:00,1\n";

    build("entities.csv", "id,event_time\n1,2020-01-01 10:30\n");

    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(400, PRESENT)");
  }

  @Test
  void repeatedRowAndATieThatNoLabelSeesAreNotReported() throws Exception {
    history =
        """
        id,event_time,seconds
        1,2020-01-01 09:00,9
        1,2020-01-01 09:00,1
        1,2020-01-01 10:00,2
        1,2020-01-01 10:00,2
        """;

    assertThat(build("entities.csv", "id,event_time\n1,2020-01-01 10:30\n").warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "training-keeps-replaced-keys", withExceptions = AssertionError.class)
  void keyThatALaterSnapshotLacksIsAbsentAlsoIfBothAreGivenAsRows() throws Exception {
    historyPattern = "history*.csv";
    history = "id,event_time,seconds\n1,2020-01-01 10:00,60\n2,2020-01-01 10:00,60\n";
    Files.writeString(
        directory.resolve("history2.csv"), "id,event_time,seconds\n2,2020-01-01 10:10,30\n");

    build("entities.csv", "id,event_time\n1,2020-01-01 10:30\n");

    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(NULL, NOT_FOUND)");
  }

  @Test
  void laterRowWinsATie() throws Exception {
    history =
        """
        id,event_time,seconds,_created_time,_delete
        1,2020-01-01 10:00,60,,
        1,2020-01-01 10:00,30,,
        2,2020-01-01 10:00,,2020-01-01 10:01,true
        2,2020-01-01 10:00,1,2020-01-01 10:01,
        """;

    build("entities.csv", "id,event_time\n1,2020-01-01 10:30\n2,2020-01-01 10:30\n");

    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(120, PRESENT)", "(3600, PRESENT)");
  }

  @Test
  void historyNeedsOnlyTheColumnsThatTheSelectedFeaturesRead() throws Exception {
    definitions =
        DEFINITIONS
            .replace("columns: [", "columns: [{name: added, type: int64}, ")
            .replace("features: [", "features: [{name: added, type: int64}, ");
    String entities = "id,event_time\n1,2020-01-01 10:00\n";

    build("entities.csv", entities);

    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(60, PRESENT)");
    definitions = definitions.replace("3600 / seconds", "added == null ? 0 : seconds");
    assertThatThrownBy(() -> build("entities.csv", entities))
        .hasMessageContaining("has no column added");
  }

  @Test
  void rowOlderThanTheRetentionIsNotFound() throws Exception {
    definitions = DEFINITIONS.replace("max_lag: never,", "max_lag: never, retention: 2h,");

    build("entities.csv", "id,event_time\n1,2020-01-01 12:00\n1,2020-01-01 12:00:00.000001\n");

    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(NULL, STALE)", "(NULL, NOT_FOUND)");
  }

  @Test
  void offlineManifestTakesTheOnlyGivenGenerationOfItsSource() {
    Manifest manifest =
        TestManifests.createManifest(
            List.of(DEFINITIONS), AcceptedGeneration.OFFLINE_SOURCE_NUMBER, "prep@1:rate");
    TrainingSetRequest.History files =
        new TrainingSetRequest.History(List.of("a"), List.of(), null);
    GenerationName first = new GenerationName("stats", 1);
    GenerationName second = new GenerationName("stats", 2);

    assertThat(SourceUse.resolveAll(manifest, Map.of(second, files), false))
        .map(SourceUse::name)
        .containsExactly(second);
    assertThatThrownBy(
            () -> SourceUse.resolveAll(manifest, Map.of(first, files, second, files), false))
        .hasMessageContainingAll("without a cluster", "stats@1", "stats@2");
  }

  @Test
  void rowGroupsOfWideRowsAreShort() throws Exception {
    definitions =
        DEFINITIONS
            .replace("{name: seconds, type: int64}", "{name: text, type: string}")
            .replace(
                "type: int64, expression: \"3600 / seconds\"", "type: string, expression: text");
    history = "id,event_time,text\n1,2020-01-01 10:00," + "a".repeat(40_000) + "\n";

    build("entities.csv", "id,event_time\n" + "1,2020-01-01 10:30\n".repeat(5000));

    List<Long> rowCounts = new ArrayList<>();
    try (DuckDatabase database = new DuckDatabase()) {
      database.runQuery(
          "SELECT max(row_group_num_rows) FROM parquet_metadata(%s)"
              .formatted(DuckDatabase.quotePath(directory.resolve("output.parquet"))),
          row -> rowCounts.add(row.getLong(1)));
    }
    assertThat(rowCounts.getFirst()).isLessThanOrEqualTo(4096);
  }

  /**
   * pandas wrote the file, with {@code Timestamp.max} in UTC and {@code write_statistics=False}.
   */
  @Test
  void greatestZonedTimeIsRefusedWithoutStatisticsToo() throws IOException {
    TrainingSetRequest request =
        createRequest(Path.of("src/test/resources/max-time-without-statistics.parquet"));

    assertThatThrownBy(() -> TrainingSetBuilder.build(request))
        .hasMessageContainingAll("valid_to", "greatest time");
  }

  @Test
  void outputNamedCsvIsCsv() throws Exception {
    outputFileName = "output.csv";

    build("entities.csv", "id,event_time\n1,2020-01-01 10:00\n3,2020-01-01 10:00\n");

    assertThat(Files.readAllLines(directory.resolve(outputFileName)))
        .containsExactly(
            "id,event_time,prep:rate,prep:rate:status",
            "1,2020-01-01 10:00:00+00,60,PRESENT",
            "3,2020-01-01 10:00:00+00,,NOT_FOUND");
  }

  @Test
  void invalidEntityRowNamesItsLineAndWritesNothing() {
    for (String row : List.of("1.9,2020-01-01", ",2020-01-01", "1,")) {
      assertThatThrownBy(() -> build("entities.csv", "id,event_time\n1,2020-01-01\n" + row + "\n"))
          .hasMessageContaining("entities.csv, line 3");
    }
    assertThat(directory).isDirectoryNotContaining("glob:**/output.*");
  }

  @Test
  void outputThatIsAnInputIsRefused() {
    assertThatThrownBy(() -> build("output.parquet", "unchanged"))
        .hasMessageContaining("would overwrite an input");
    assertThat(directory.resolve("output.parquet")).hasContent("unchanged");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1234567890123456789 | NULL::DOUBLE | 1234567890123456789 | NULL
          12::DECIMAL(38, 0) | 19.99::DECIMAL(38, 2) | 12.00 | 19.99
          0.5::FLOAT | 19.99::DECIMAL(9, 2) | 0.50 | 19.99
          2::FLOAT | 123456789::BIGINT | 2 | 123456789
          1::BIGINT | 0.5::DOUBLE | 1.0 | 0.5
          1::BIGINT | 18446744073709551615::UBIGINT | 1 | 18446744073709551615
          NULL::DOUBLE | [1] | NULL | [1]
          '-0.0'::DOUBLE | 0.0::DOUBLE | -0.0 | 0.0
          """)
  void labelsKeepTheirValuesIfTheirTypesDifferBetweenFiles(
      String firstLabel, String secondLabel, String firstExpected, String secondExpected)
      throws Exception {
    writeLabel("a.parquet", firstLabel);
    writeLabel("b.parquet", secondLabel);

    TrainingSetBuilder.build(createRequest(directory.resolve("?.parquet")));

    assertThat(queryOutput("tip"))
        .containsExactly("(" + firstExpected + ")", "(" + secondExpected + ")");
  }

  @Test
  void labelsThatNoFileTypeHoldsAreRefused() {
    writeLabel("a.parquet", "1234567890123456789");
    writeLabel("b.parquet", "0.5::DOUBLE");

    assertThatThrownBy(
            () -> TrainingSetBuilder.build(createRequest(directory.resolve("?.parquet"))))
        .hasMessageContainingAll("tip", "BIGINT in", "a.parquet", "DOUBLE in", "b.parquet");
  }

  @Test
  void labelFileThatIsReplacedAfterItsKeysWereReadIsRefused() throws Exception {
    TrainingSetRequest request = createRequest(writeLabel("a.parquet", "1"));
    try (DuckDatabase database = new DuckDatabase()) {
      EntityRows entities = new EntityRows(database, request, 1);
      Files.move(
          writeLabel("b.parquet", "2"),
          directory.resolve("a.parquet"),
          StandardCopyOption.ATOMIC_MOVE);

      assertThatThrownBy(
              () -> LabelColumns.createSelection(database, entities, request, new ArrayList<>()))
          .hasMessageContaining("changed while it was read");
    }
  }

  @Test
  @DefaultLocale("ar-SA")
  void digitsOfTheLocaleDoNotMatter() throws Exception {
    build("entities.csv", "id,event_time\n1,2020-01-01 10:00\n");
    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(60, PRESENT)");
  }

  @Test
  void snapshotReplacesTheRowsUpToItsAsOfTime() throws Exception {
    String header = "id,event_time,seconds\n";
    history = header + "3,2020-01-01 10:15,10\n4,2020-01-01 10:25,20";
    Path first =
        Files.writeString(
            directory.resolve("first.csv"),
            header + "1,2020-01-01 10:00,60\n2,2020-01-01 10:05,60");
    Path second =
        Files.writeString(directory.resolve("second.csv"), header + "2,2020-01-01 10:00,30");
    snapshots.add(new TrainingSetRequest.Snapshot(first.toString(), null));
    snapshots.add(
        new TrainingSetRequest.Snapshot(second.toString(), Instant.parse("2020-01-01T10:20:00Z")));

    build(
        "entities.csv",
        """
        id,event_time
        1,2020-01-01 10:04
        1,2020-01-01 10:19
        1,2020-01-01 10:20
        2,2020-01-01 10:19
        2,2020-01-01 10:20
        3,2020-01-01 10:19
        3,2020-01-01 10:20
        4,2020-01-01 10:30
        """);

    assertThat(queryOutput("\"prep:rate\""))
        .containsExactly("(NULL)", "(60)", "(NULL)", "(60)", "(120)", "(360)", "(NULL)", "(180)");
  }

  @Test
  void laterSnapshotWithAnEarlierAsOfTimeReplacesTheOther() throws Exception {
    String header = "id,event_time,seconds,_created_time\n";
    history = header + "3,2020-01-01 10:03,10,2020-01-01 10:03";
    for (String rows :
        List.of(
            "1,2020-01-01 10:05,60,2020-01-01 10:10\n2,2020-01-01 10:05,60,2020-01-01 10:10",
            "1,2020-01-01 10:00,30,2020-01-01 10:20")) {
      Path file = Files.writeString(directory.resolve(snapshots.size() + ".csv"), header + rows);
      snapshots.add(new TrainingSetRequest.Snapshot(file.toString(), null));
    }

    build(
        "entities.csv",
        """
        id,event_time
        1,2020-01-01 10:19
        2,2020-01-01 10:19
        3,2020-01-01 10:19
        1,2020-01-01 10:20
        2,2020-01-01 10:20
        3,2020-01-01 10:20
        """);

    assertThat(queryOutput("\"prep:rate\""))
        .containsExactly("(60)", "(60)", "(NULL)", "(120)", "(NULL)", "(360)");
  }

  @Test
  void snapshotWhoseTimesPrecedeThePreviousOneIsRefused() throws Exception {
    String rows = "id,event_time,seconds\n1,2020-01-01 10:00,60\n";
    for (String text : List.of(rows + "2,2020-01-01 10:05,60", rows)) {
      Path file = Files.writeString(directory.resolve(snapshots.size() + ".csv"), text);
      snapshots.add(new TrainingSetRequest.Snapshot(file.toString(), null));
    }

    assertThatThrownBy(() -> build("entities.csv", "id,event_time\n2,2020-01-01 10:30\n"))
        .hasMessageContainingAll("1.csv", "order of their loads", "AS_OF");
  }

  @Test
  void manifestWithAnEditedRetentionIsRefused() throws Exception {
    definitions = DEFINITIONS.replace("max_lag: never,", "max_lag: never, retention: 30d,");
    Path file = directory.resolve("manifest.json");
    createManifest().write(file);
    Files.writeString(file, Files.readString(file).replace("\"30d\"", "\"1d\""));

    assertThatThrownBy(() -> Manifest.read(file)).hasMessageContaining("cannot be edited");
  }

  @Test
  void retentionBelowMaxStalenessIsRefused() {
    definitions = DEFINITIONS.replace("max_lag: never,", "max_lag: never, retention: 1m,");

    assertThatThrownBy(() -> build("entities.csv", "id,event_time\n1,2020-01-01 10:30\n"))
        .hasMessageContainingAll("retention 1m", "max_staleness 1h", "cannot be edited");
  }

  @Test
  void generationOfRelease1HasNoStepLimit() throws Exception {
    definitions =
        DEFINITIONS
            .replace("{name: seconds, type: int64}", "{name: text, type: string}")
            .replace("3600 / seconds", "text.indexOf(text.substring(60000))");
    history = "id,event_time,text\n1,2020-01-01 10:00," + "a".repeat(68_000) + "\n";
    String entities = "id,event_time\n1,2020-01-01 10:30\n";
    build("entities.csv", entities);
    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(NULL, TRANSFORM_ERROR)");

    hasRelease1Limits = true;
    build("entities.csv", entities);

    assertThat(queryOutput(VALUE_AND_STATUS)).containsExactly("(0, PRESENT)");
    String json = Files.readString(directory.resolve("output.json"));
    assertThat(Manifest.fromJson(json)).isEqualTo(createManifest());
    assertThat(json).as("release 0.2.0 refuses unknown fields").doesNotContain("has_release");
    assertThatThrownBy(() -> Manifest.fromJson(json.replace(", limits of 0.1.0", "")))
        .hasMessageContaining("does not match its checksum");
  }

  private Path writeLabel(String fileName, String expression) {
    Path file = directory.resolve(fileName);
    try (DuckDatabase database = new DuckDatabase()) {
      database.executeStatement(
          "COPY (SELECT 1 AS id, TIMESTAMP '2020-01-01' AS event_time, %s AS tip) TO %s"
              .formatted(expression, DuckDatabase.quoteText(file.toString())));
    }
    return file;
  }

  private Manifest createManifest() {
    ViewDefinition view =
        DefinitionParser.parse("features.yaml", definitions)
            .resolve(DefinitionLookup.EMPTY)
            .views()
            .getFirst();
    Manifest manifest = ManifestBuilder.build(List.of("prep@1:rate"), _ -> view, false);
    AcceptedGeneration generation =
        new AcceptedGeneration(1, Fingerprints.compute(view), view, 1, hasRelease1Limits);
    return new Manifest(
        manifest.id(),
        manifest.features(),
        List.of(new ViewBinding(null, "prep", List.of("id"), List.of(generation))));
  }

  private TrainingSetResult build(String entityFileName, String entities) throws IOException {
    return TrainingSetBuilder.build(
        createRequest(Files.writeString(directory.resolve(entityFileName), entities)));
  }

  @Test
  void inputsAndOutputsMayBeInS3() throws IOException {
    DataLocation bucket = DataLocation.parse(S3Server.getInstance().createBucket());
    outputFileName = "output.csv";
    TrainingSetRequest local =
        createRequest(
            Files.writeString(
                directory.resolve("labels.csv"), "id,event_time,label\n1,2020-01-01 11:00,7\n"));
    TrainingSetBuilder.build(local);
    for (String name : List.of("labels.csv", "history.csv")) {
      bucket.resolve(name).writeBytes(Files.readAllBytes(directory.resolve(name)));
    }

    TrainingSetBuilder.build(
        new TrainingSetRequest(
            local.manifest(),
            bucket + "/labels.csv",
            local.timeColumn(),
            Map.of(
                new GenerationName("stats", 1),
                new TrainingSetRequest.History(List.of(bucket + "/hist*"), List.of(), null)),
            null,
            null,
            FileOptions.DEFAULT,
            bucket.resolve("out/output.csv"),
            bucket.resolve("out/output.json")));

    assertThat(bucket.resolve("out/output.csv").readBytes())
        .isEqualTo(local.outputFile().readBytes());
    assertThat(bucket.resolve("out/output.json").readBytes())
        .isEqualTo(local.manifestFile().readBytes());
  }

  private TrainingSetRequest createRequest(Path entityPattern) throws IOException {
    Files.writeString(directory.resolve("history.csv"), history);
    return new TrainingSetRequest(
        createManifest(),
        entityPattern.toString(),
        "event_time",
        Map.of(
            new GenerationName("stats", 1),
            new TrainingSetRequest.History(
                List.of(directory.resolve(historyPattern).toString()), snapshots, null)),
        null,
        null,
        FileOptions.DEFAULT,
        DataLocation.of(directory.resolve(outputFileName)),
        DataLocation.of(directory.resolve("output.json")));
  }

  private List<String> queryOutput(String selectList) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (DuckDatabase database = new DuckDatabase()) {
      database.runQuery(
          "SELECT row(%s)::VARCHAR FROM read_parquet(%s)"
              .formatted(selectList, DuckDatabase.quotePath(directory.resolve("output.parquet"))),
          row -> rows.add(row.getString(1)));
    }
    return rows;
  }
}
