package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.RolloutReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Each kind of definition change on a real cluster under checked load: the old model keeps its
 * values while the new one gets its own. Each test has its own source, view and deployment.
 */
class DefinitionChangeEndToEndTest extends CheckedClusterTest {
  private static final String SECONDS_COLUMN = "{name: seconds, type: int64, unit: s}";
  private static int testCount;

  private final String name = "change" + ++testCount;
  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
  private final String definitions =
      """
      entities:
        - {name: zone, key: zone_id, type: int64}
        - {name: courier, key: courier_id, type: string}
      sources:
        - name: %1$s_stats
          entities: [zone]
          timestamp_field: event_time
          initial_load: none
          max_lag: never
          columns: [%2$s]
      views:
        - name: %1$s
          source: %1$s_stats
          max_staleness: 2h
          features: [{name: wait, type: int64, unit: s, expression: "seconds"}]
      """
          .formatted(name, SECONDS_COLUMN);

  @Test
  void massRolloutNotifiesAndCountsEverySubscribedProcess() throws IOException {
    cluster.applyView("fleet", "s");
    cluster.applyView("fleet", "min");
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "fleet_" + index).toList();
    List<GenlockClient> clients =
        IntStream.range(0, 5).mapToObj(_ -> cluster.connectClient()).toList();
    try (GenlockClient admin = cluster.connectClient()) {
      Manifest first =
          admin.callAdmin(new AdminRequest.CreateManifest(List.of("fleet@1:*"), false));
      Manifest second =
          admin.callAdmin(new AdminRequest.CreateManifest(List.of("fleet@2:*"), false));
      promoteAll(admin, names, first);
      List<FeatureReader> readers = new ArrayList<>();
      for (GenlockClient process : clients) {
        names.forEach(name -> readers.add(process.openReader(name, first)));
      }

      RolloutReply promotion = promoteAll(admin, names, second);
      await()
          .until(() -> readers.stream().allMatch(r -> second.id().equals(r.getActiveManifestId())));
      RolloutReply rollback =
          admin.callAdmin(new AdminRequest.Rollback(null, promotion.epoch(), null, false));
      await()
          .until(() -> readers.stream().allMatch(r -> first.id().equals(r.getActiveManifestId())));

      for (RolloutReply reply : List.of(promotion, rollback)) {
        assertThat(reply.deployments())
            .hasSameSizeAs(names)
            .allSatisfy(
                deployment ->
                    assertThat(deployment.manifests())
                        .containsExactly(
                            new RolloutReply.ManifestUse(first.id(), true, clients.size()),
                            new RolloutReply.ManifestUse(second.id(), true, 0)));
      }
      readers.getFirst().close();
      clients.getLast().close();
      AdminRequest.GetStatus status =
          new AdminRequest.GetStatus(List.of(), List.of(), names.subList(0, 2));
      await()
          .untilAsserted(
              () ->
                  assertThat(admin.callAdmin(status).deployments())
                      .extracting(deployment -> deployment.manifests().getFirst().processCount())
                      .containsExactly(3, 4));
    } finally {
      clients.forEach(GenlockClient::close);
    }
  }

  @Test
  void changedTransformAndUnitAreBackfilledAndMaintainedTogether() throws IOException {
    Path first = rollOutFirstGeneration();
    Path doubled = applyAndPromote(definitions.replace("\"seconds\"", "\"seconds * 2\""));
    Path minutes =
        applyAndPromote(
            definitions.replace(
                "int64, unit: s, expression: \"seconds\"",
                "float64, unit: min, expression: \"double(seconds) / 60.0\""));
    assertThat(readZone(first, doubled, minutes)).containsExactly("@1 90", "@2 180", "@3 1.5");

    pushRow("_stats@1", 1, "'zone_id': 7, 'seconds': 30");

    assertThat(readZone(first, doubled, minutes)).containsExactly("@1 30", "@2 60", "@3 0.5");
  }

  @Test
  void changedStalenessBoundAppliesOnlyToItsGeneration() throws IOException {
    Path twoHours = applyAndPromote(definitions);
    pushRow("_stats@1", -600, "'zone_id': 7, 'seconds': 90");
    pushRow("_stats@1", -400L * 86_400, "'zone_id': 8, 'seconds': 30");
    Path oneMinute = applyDefinitions(definitions.replace("2h", "1m"));
    cluster.runCommand("promote", name, oneMinute).assertFailure(1, "INSUFFICIENT_COVERAGE");
    cluster.runForJson("promote", name, oneMinute, "--min-coverage=0");
    Path unbounded = applyAndPromote(definitions.replace("2h", "never"));

    assertThat(readZone(twoHours, oneMinute, unbounded))
        .containsExactly("@1 90", "@2 STALE", "@3 90");
    assertThat(readVector(twoHours, "zone_id=8")).isEqualTo("@1 STALE");
    assertThat(readVector(unbounded, "zone_id=8")).isEqualTo("@3 30");
  }

  @Test
  void changedColumnTypeNeedsItsOwnRows() throws IOException {
    Path first = rollOutFirstGeneration();
    Path second =
        applyDefinitions(definitions.replace("type: int64, unit: s", "type: float64, unit: s"));
    // The code is GENERATION_NOT_READY once the registry has recorded the old source's progress.
    assertThat(
            cluster
                .runCommand("promote", name, second)
                .assertFailure(1, "@2 has 0 fresh rows")
                .stderr())
        .containsPattern("INSUFFICIENT_COVERAGE|GENERATION_NOT_READY");

    pushRow("_stats@2", 1, "'zone_id': 7, 'seconds': 90.5");
    cluster.runForJson("promote", name, second);

    assertThat(readZone(first, second)).containsExactly("@1 90", "@2 90.5");
  }

  @Test
  void changedSourceLeavesTheOldModelOnTheOldSource() throws IOException {
    Path first = rollOutFirstGeneration();
    Path second = applyDefinitions(definitions.replace("_stats", "_other"));

    pushRow("_other@1", 1, "'zone_id': 7, 'seconds': 5");
    cluster.runForJson("promote", name, second);

    assertThat(readZone(first, second)).containsExactly("@1 90", "@2 5");
  }

  @Test
  void changedRevisionKeepsNewLogicOutOfTheOldGeneration() throws IOException {
    Path first = rollOutFirstGeneration();
    Path second =
        applyDefinitions(
            definitions.replace("max_lag: never", "max_lag: never\n    revision: job-2"));
    String row = formatZoneRow(1, "'zone_id': 7, 'seconds': 5");

    cluster
        .runCommand("push", name + "_stats@1", "--revision=job-2", row)
        .assertFailure(1, "SOURCE_REVISION_MISMATCH");
    cluster.runCommand("push", name + "_stats@2", row).assertFailure(1, "SOURCE_REVISION_MISMATCH");
    cluster.runForJson("push", name + "_stats@2", "--revision=job-2", row);
    cluster.runForJson("promote", name, second);

    assertThat(readZone(first, second)).containsExactly("@1 90", "@2 5");
  }

  @Test
  void keysChangeToACompositeAndThenToNone() throws IOException {
    Path first = rollOutFirstGeneration();
    Path composite = applyDefinitions(definitions.replace("[zone]", "[zone, courier]"));
    pushRow("_stats@2", 1, "'zone_id': 7, 'courier_id': '007', 'seconds': 5");
    cluster.runForJson("promote", name, composite);
    Path global = applyDefinitions(definitions.replace("[zone]", "[]"));
    pushRow("_stats@3", 1, "'seconds': 1");
    pushRow("_stats@3", 2, "'seconds': 2");
    cluster.runForJson("promote", name, global);

    assertThat(readVector(first, "zone_id=7")).isEqualTo("@1 90");
    assertThat(readVector(composite, "zone_id=7", "courier_id=007")).isEqualTo("@2 5");
    assertThat(readVector(composite, "zone_id=7", "courier_id=7")).isEqualTo("@2 NOT_FOUND");
    assertThat(readVector(global)).isEqualTo("@3 2");
    cluster.runCommand("get", name, composite, "zone_id=7").assertFailure(1, "courier_id");
  }

  @Test
  void addedColumnFeedsRowsAndDeletesToTheOlderGenerationWhichStaysARollbackTarget()
      throws IOException {
    Path first = rollOutFirstGeneration();
    Path second =
        applyDefinitions(
            definitions
                .replace(SECONDS_COLUMN, SECONDS_COLUMN + ", {name: extra, type: int64}")
                .replace("\"seconds\"", "\"seconds + extra\""));

    pushRow("_stats@2", 30, "'zone_id': 7, 'seconds': 10, 'extra': 1");
    cluster.runForJson("promote", name, second);
    assertThat(readZone(first, second)).containsExactly("@1 10", "@2 11");

    cluster.runForJson("rollback", name);
    pushRow("_stats@2", 31, "'zone_id': 7, '_delete': true");
    assertThat(readZone(first, second)).containsExactly("@1 NOT_FOUND", "@2 NOT_FOUND");
  }

  @Test
  void deleteSurvivesABackfillAndALateRow() throws IOException {
    Path first = rollOutFirstGeneration();
    pushRow("_stats@1", 2, "'zone_id': 7, '_delete': true");
    Path second = applyAndPromote(definitions.replace("\"seconds\"", "\"seconds * 2\""));

    pushRow("_stats@1", 1, "'zone_id': 7, 'seconds': 10");
    assertThat(readZone(first, second)).containsExactly("@1 NOT_FOUND", "@2 NOT_FOUND");

    pushRow("_stats@1", 3, "'zone_id': 7, 'seconds': 20");
    assertThat(readZone(first, second)).containsExactly("@1 20", "@2 40");
  }

  @Test
  void viewPromotionAndItsRollbackMoveBothAliasesOfAManifestThatAcceptsIt() throws IOException {
    Path pinned = rollOutFirstGeneration();
    pushRow("_stats@1", 0, "'zone_id': 8, 'seconds': 10");
    applyDefinitions(definitions.replace("\"seconds\"", "\"seconds * 2\""));
    Path flexible = pinned.resolveSibling(name + "-flexible.json");
    cluster.runForJson(
        "manifest",
        "create",
        "pickup=" + name + "@1,2:wait",
        "dropoff=" + name + "@1,2:wait",
        "--allow-differences",
        "-o",
        flexible);
    cluster.runForJson("promote", name, flexible);
    String[] keys = {"pickup_zone_id=7", "dropoff_zone_id=8"};
    assertThat(readVector(flexible, keys)).isEqualTo("@1 90, @1 10");
    assertThat(cluster.runCommand("get", name, flexible, keys[0], keys[1]).stdout())
        .contains("pickup=" + name + "@1:wait", "dropoff=" + name + "@1:wait");

    cluster.runForJson("promote", name + "@2");
    assertThat(readVector(flexible, keys)).isEqualTo("@2 180, @2 20");
    assertThat(readZone(pinned)).containsExactly("@1 90");

    cluster.runForJson("rollback", name);
    assertThat(readVector(flexible, keys)).isEqualTo("@1 90, @1 10");
  }

  @Test
  void integerKeysAreFoundInAnyExactSpellingAndAFractionIsRefused() throws IOException {
    Path manifest = applyAndPromote(definitions);
    pushRow("_stats@1", 0, "'zone_id': 2147483648, 'seconds': 1");
    pushRow("_stats@1", 0, "'zone_id': 0, 'seconds': 2");
    pushRow("_stats@1", 0, "'zone_id': '7', 'seconds': 3");

    assertThat(Stream.of(2147483648L, 0, 7).map(key -> readVector(manifest, "zone_id=" + key)))
        .containsExactly("@1 1", "@1 2", "@1 3");
    cluster
        .runCommand("push", name + "_stats@1", formatZoneRow(0, "'zone_id': 1.9, 'seconds': 4"))
        .assertFailure(1, "zone_id", "1.9");
  }

  @Test
  void nullAmongIntegerListsLeavesTheOtherListsIntegers() throws IOException {
    Path manifest =
        applyAndPromote(definitions.replace("type: int64, unit: s", "type: \"list<int64>\""));
    pushRow("_stats@1", 0, "'zone_id': 7, 'seconds': [1, 9007199254740993]");
    pushRow("_stats@1", 0, "'zone_id': 8, 'seconds': null");

    JsonNode vectors =
        cluster.runForJson("get", name, manifest, "zone_id=7", "zone_id=8").path("vectors");

    assertThat(vectors.at("/0/values/0").toString()).isEqualTo("[1,9007199254740993]");
    assertThat(vectors.at("/1/statuses/0").asString()).isEqualTo("NULL");
  }

  @Test
  void rowDatedInTheFutureIsRefused() throws IOException {
    Path manifest = rollOutFirstGeneration();

    cluster
        .runCommand("push", name + "_stats@1", formatZoneRow(3600, "'zone_id': 7, 'seconds': 1"))
        .assertFailure(1, "field event_time", "future");

    assertThat(readZone(manifest)).containsExactly("@1 90");
  }

  @Test
  void readerThatRacesRetirementGetsItsValueOrARefusal() throws IOException {
    Manifest first = Manifest.read(rollOutFirstGeneration());
    applyAndPromote(definitions.replace("\"seconds\"", "\"seconds * 2\""));
    cluster.runCommand("generation", "retire", name + "@1").assertFailure(1, "GENERATION_IN_USE");
    try (FeatureReader reader = load.getClient().openReader(name, first)) {
      CompletableFuture<?> cleanup =
          CompletableFuture.runAsync(
              () -> {
                cluster.runForJson("manifest", "revoke", first.id());
                cluster.runForJson("generation", "retire", name + "@1", "--force");
              });

      await()
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .atMost(CheckedLoad.TIMEOUT)
          .until(
              () -> {
                try {
                  assertThat(reader.getVector(Map.of("zone_id", 7)).getValue(0)).isEqualTo(90L);
                  return false;
                } catch (GenlockException error) {
                  assertThat(error.getCode()).isEqualTo(ErrorCode.MANIFEST_NOT_ADMITTED);
                  return cleanup.isDone();
                }
              });
      cleanup.join();
    }
  }

  private Path rollOutFirstGeneration() throws IOException {
    Path manifest = applyAndPromote(definitions);
    pushRow("_stats@1", 0, "'zone_id': 7, 'seconds': 90");
    return manifest;
  }

  private Path applyAndPromote(String text) throws IOException {
    Path manifest = applyDefinitions(text);
    cluster.runForJson("promote", name, manifest);
    return manifest;
  }

  private Path applyDefinitions(String text) throws IOException {
    return cluster.applyFile(
        name,
        Files.writeString(cluster.getProcesses().getDirectory().resolve(name + ".yaml"), text));
  }

  private void pushRow(String sourceSuffix, long offsetSeconds, String fields) {
    cluster.runForJson("push", name + sourceSuffix, formatZoneRow(offsetSeconds, fields));
  }

  /** {@code fields} is JSON with single quotes. */
  private String formatZoneRow(long offsetSeconds, String fields) {
    return ("{'event_time': '" + now.plusSeconds(offsetSeconds) + "', " + fields + "}")
        .replace('\'', '"');
  }

  private List<String> readZone(Path... manifests) {
    return Stream.of(manifests).map(manifest -> readVector(manifest, "zone_id=7")).toList();
  }

  /** Returns each feature's generation and its value, or the status of a missing one. */
  private String readVector(Path manifest, String... keys) {
    JsonNode reply =
        cluster.runForJson(
            Stream.concat(Stream.of("get", name, manifest), Stream.of(keys)).toArray());
    List<String> features = new ArrayList<>();
    for (int index = 0; index < reply.path("features").size(); index++) {
      JsonNode value = reply.at("/vectors/0/values/" + index);
      features.add(
          "@"
              + reply.at("/features/" + index + "/generation")
              + " "
              + (value.isNull() ? reply.at("/vectors/0/statuses/" + index).asString() : value));
    }
    return String.join(", ", features);
  }

  private static RolloutReply promoteAll(
      GenlockClient admin, List<String> names, Manifest manifest) {
    return admin.callAdmin(
        new AdminRequest.PromoteDeployments(
            names.stream().collect(Collectors.toMap(name -> name, _ -> manifest.id())), null));
  }
}
