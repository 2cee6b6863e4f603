package dev.genlock.training.join;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.FeatureVector;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.Tables;
import dev.genlock.history.log.FeatureLog;
import dev.genlock.history.log.ReadResolver;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.serving.LoggedRead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogJoinTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: user, key: user_id, type: int64}, {name: item, key: item_id, type: int64}]
      sources:
        - {name: users, entities: [user], timestamp_field: time, max_lag: never,
           columns: [{name: x, type: int64}]}
        - {name: items, entities: [item], timestamp_field: time, max_lag: never,
           columns: [{name: x, type: int64}]}
      views:
        - {name: user, source: users, max_staleness: never,
           features: [{name: a, type: int64, expression: x}, {name: b, type: int64, expression: x * 60}]}
        - {name: item, source: items, max_staleness: never,
           features: [{name: a, type: int64, expression: x}]}
      """;

  @TempDir Path path;
  private final List<Block> manifests = new ArrayList<>();
  private final List<Block> reads = new ArrayList<>();
  private List<String> warnings = List.of();

  @Test
  void readWithOtherKeyFieldsIsNoRecord() throws IOException {
    Manifest buyer = TestManifests.createManifest(DEFINITIONS, "party(buyer_id)=user@1:a");
    Manifest seller = TestManifests.createManifest(DEFINITIONS, "party(seller_id)=user@1:a");
    logRead("first", buyer, 0, 1, 0, 7, 10);
    logRead("second", seller, 0, 1, 0, 8, 20);

    assertThat(join(seller, "request_id\nfirst\nsecond\n"))
        .containsExactly("first,,INCOMPLETE", "second,20,PRESENT");
  }

  @Test
  void onlyFeaturesThatDifferAreLeftOutOfAnotherGeneration() throws IOException {
    Manifest manifest =
        TestManifests.createManifest(
            List.of(DEFINITIONS, DEFINITIONS.replace("x * 60", "x")), 1, "user@1,2:*");
    logRead("first", manifest, 0, 1, 0, 7, 9);
    logRead("first", manifest, 0, 1, 1, 7, 540);
    logRead("second", manifest, 0, 2, 0, 7, 9);
    logRead("second", manifest, 0, 2, 1, 7, 9);

    assertThat(join(manifest, "request_id\nfirst\nsecond\n"))
        .containsExactly("first,9,540,PRESENT,PRESENT", "second,9,,PRESENT,INCOMPLETE");
    assertThat(warnings).singleElement().asString().contains("in 1 rows", "generation 1");
  }

  @Test
  void readsMatchOnTheKeysThatTheyHave() throws IOException {
    Manifest manifest = TestManifests.createManifest(DEFINITIONS, "user@1:a", "item@1:a");
    logRead("page", manifest, 0, 1, 0, 7, 29);
    logRead("page", manifest, 0, 1, 0, 7, 30);
    logRead("page", manifest, 1, 1, 0, 1, 10);
    logRead("page", manifest, 1, 1, 0, 2, 20);

    assertThat(join(manifest, "request_id,user_id,item_id\npage,7,1\npage,7,2\npage,8,3\n"))
        .containsExactly(
            "page,7,1,30,10,PRESENT,PRESENT",
            "page,7,2,30,20,PRESENT,PRESENT",
            "page,8,3,,,INCOMPLETE,INCOMPLETE");
    assertThat(join(manifest, "request_id,item_id\npage,2\n"))
        .containsExactly("page,2,30,20,PRESENT,PRESENT");
    assertThatThrownBy(() -> join(manifest, "request_id,user_id\npage,7\n"))
        .hasMessageContainingAll("several vectors", "item_id");
  }

  @Test
  void rowWithoutAnEventTimeIsDescribedWithoutOne() throws IOException {
    logRead("first", TestManifests.createManifest(DEFINITIONS, "item@1:a"), 0, 1, 0, 7, 10);
    HistoryDirectory directory = publishLog();

    FeatureLog log = new FeatureLog(directory, directory.readNewestIndex(), "eta");

    assertThat(log.findRequest("first").getFirst().describe().vectors().getFirst().eventTimes())
        .containsOnlyNulls();
  }

  /** Logs a read of one feature. Its row has no event time. */
  private void logRead(
      String requestId,
      Manifest manifest,
      int bindingIndex,
      int number,
      int featureIndex,
      long key,
      long value) {
    AcceptedGeneration generation =
        manifest.views().get(bindingIndex).generations().get(number - 1);
    BitSet features = new BitSet();
    features.set(featureIndex);
    RowWriter writer =
        new RowWriter(
            RowLayout.of(generation.definition(), generation.fingerprint())
                .selectColumns(features));
    writer.begin(FeatureVector.NO_EVENT_TIME, 0);
    writer.setValue(0, value);
    int length = writer.finish();
    LoggedRead.View view =
        new LoggedRead.View(
            bindingIndex,
            number,
            Fingerprints.getTag(generation.fingerprint()),
            HexFormat.of().formatHex(features.toByteArray()));
    LoggedRead.Row row =
        new LoggedRead.Row(
            KeyCodec.encodeInt64(key),
            FeatureStatus.PRESENT,
            Arrays.copyOf(writer.getBuffer(), length));
    manifests.add(new Block(manifest.id().hashCode(), 0, manifest.toJson().getBytes(UTF_8)));
    reads.add(
        new ReadResolver(manifest)
            .convertRead(
                new LoggedRead(
                    requestId,
                    reads.size(),
                    0,
                    0,
                    List.of(view),
                    List.of(),
                    List.of(new LoggedRead.Vector(List.of(row), List.of())))));
  }

  private HistoryDirectory publishLog() throws IOException {
    HistoryDirectory directory = new HistoryDirectory(DataLocation.of(path.resolve("history")));
    String table = Tables.getLogTable("eta");
    directory.createIndex(
        1 + directory.listIndexNumbers().size(),
        new HistoryIndex(
            "",
            "",
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            Map.of(),
            0,
            Map.of(
                table,
                List.of(directory.writeBlocks(directory.reserveFile(table), reads)),
                Tables.MANIFESTS,
                List.of(
                    directory.writeBlocks(directory.reserveFile(Tables.MANIFESTS), manifests)))));
    return directory;
  }

  private List<String> join(Manifest manifest, String labels) throws IOException {
    publishLog();
    Path output = path.resolve("output.csv");
    warnings =
        TrainingSetBuilder.build(
                new TrainingSetRequest(
                    manifest,
                    Files.writeString(path.resolve("labels.csv"), labels).toString(),
                    "event_time",
                    Map.of(),
                    DataLocation.of(path.resolve("history")),
                    "eta",
                    FileOptions.DEFAULT,
                    DataLocation.of(output),
                    DataLocation.of(path.resolve("output.json"))))
            .warnings();
    return Files.readAllLines(output).stream().skip(1).toList();
  }
}
