package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.Output;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriteResult;
import dev.genlock.client.WriterSession;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Repairs bad data on a cluster of real processes: replace loads, rollbacks and corrections. */
class DataVersionEndToEndTest {
  /** Longer than any two pushes take, and shorter than the 30 s for which a correction waits. */
  private static final Duration FUTURE_ROW_OFFSET = Duration.ofSeconds(20);

  private static final Instant DAY_1 = Instant.parse("2026-06-01T00:00:00Z");
  private static final Instant DAY_2 = Instant.parse("2026-06-02T00:00:00Z");
  private static final Instant DAY_3 = Instant.parse("2026-06-03T00:00:00Z");
  private static final String NOT_FOUND = "NOT_FOUND";

  private static TestCluster cluster;
  private static GenlockClient client;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster();
    client = cluster.connectClient();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void replaceAndRollbackCoverTheGenerationsThatTheLoadedOneFeeds() throws IOException {
    applySource("fed");
    cluster.runForJson("load", "fed_stats@1", writeSnapshot(DAY_1, 100, 1, 2, 3));
    applyDefinitions("fed", "", ", {name: tier, type: int64}", "never");

    JsonNode load = replace("fed_stats@2", writeSnapshot(DAY_2, 200, 1, 2));

    assertThat(load.path("data_version").asInt()).isEqualTo(1);
    assertThat(readCredits("fed@1")).containsExactly(200L, 200L, NOT_FOUND);
    assertThat(readCredits("fed@2")).containsExactly(200L, 200L, NOT_FOUND);

    assertThat(cluster.runCommand("source", "rollback", "fed_stats@2").assertSuccess().stdout())
        .contains("fed_stats@2 from data version 1 to 0", "fed_stats@1 from data version 1 to 0");
    assertThat(readCredits("fed@1")).containsExactly(100L, 100L, 100L);
  }

  @Test
  void keyThatOneSnapshotLackedReturnsWithTheNext() throws IOException {
    applySource("returning");
    replace("returning_stats@1", writeSnapshot(DAY_1, 100, 1, 2, 3), "--as-of=" + DAY_1);
    replace(
        "returning_stats@1",
        writeSnapshot(DAY_1, 100, 1),
        "--as-of=" + DAY_2,
        "--max-delete-fraction=1");
    assertThat(readCredits("returning@1")).containsExactly(100L, NOT_FOUND, NOT_FOUND);

    JsonNode load =
        replace("returning_stats@1", writeSnapshot(DAY_1, 100, 1, 2, 3), "--as-of=" + DAY_3);

    assertThat(readCredits("returning@1")).containsExactly(100L, 100L, 100L);
    assertThat(load.path("superseded_row_count").asInt()).isZero();
  }

  @Test
  void lastGoodSnapshotIsServedWhenItIsLoadedAfterABadOne() throws IOException {
    applySource("reloaded");
    Path good = writeSnapshot(DAY_1, 100, 1, 2);
    replace("reloaded_stats@1", good);
    replace("reloaded_stats@1", writeSnapshot(DAY_2, -1, 1, 2, 3));

    CommandResult merge =
        cluster.runCommand("load", "reloaded_stats@1", good, "--json").assertSuccess();
    assertThat(merge.parseJson().path("superseded_row_count").asInt()).isEqualTo(2);
    assertThat(merge.stderr()).contains("warning: 2 rows are superseded", "--mode replace");
    replace("reloaded_stats@1", good);

    assertThat(readCredits("reloaded@1")).containsExactly(100L, 100L, NOT_FOUND);
  }

  @Test
  void overlappingLoadIsInvisibleAndThenRefused() throws IOException {
    applySource("overlap");
    try (ReplaceLoad first = beginReplace("overlap_stats", DAY_1)) {
      first.write(List.of(createRow(3, DAY_1, 100)));
      assertThat(readCredits("overlap@1")).containsOnly(NOT_FOUND);

      replace("overlap_stats@1", writeSnapshot(DAY_1, 200, 1, 2));

      assertThatThrownBy(() -> first.write(List.of(createRow(2, DAY_1, 100))))
          .hasMessageContaining("started a newer replace load");
      assertThatThrownBy(first::seal).hasMessageContaining("changed nothing");
    }
    assertThat(readCredits("overlap@1")).containsExactly(200L, 200L, NOT_FOUND);
  }

  @Test
  void loadThatIsClosedUnsealedLeavesNoVersion() throws IOException {
    applySource("abandoned");
    try (ReplaceLoad load = beginReplace("abandoned_stats", DAY_1)) {
      load.write(List.of(createRow(1, DAY_1, 100)));
      assertThat(cluster.runCommand("status", "--source=abandoned_stats").stdout())
          .contains("0 (1 is LOADING)");
    }

    assertThat(cluster.runForJson("source", "versions", "abandoned_stats@1").path("versions"))
        .hasSize(1);
    assertThat(readCredits("abandoned@1")).containsOnly(NOT_FOUND);
  }

  @Test
  void rollbackKeepsEveryStreamWriteIncludingThoseThatTheBadVersionHid() throws IOException {
    applySource("streamed");
    Path good = writeSnapshot(DAY_1, 100, 1, 2, 3);
    replace("streamed_stats@1", good);
    replace("streamed_stats@1", writeSnapshot(DAY_3, -1, 1, 2, 3));
    SourceWriter writer = client.openWriter("streamed_stats", 1, null);
    try (WriterSession session = client.openSession(writer, "stream")) {
      assertThat(session.write(List.of(createRow(1, DAY_2, 101), createRow(2, Instant.now(), 102))))
          .isEqualTo(new WriteResult(2, 1));
    }
    cluster.runForJson("source", "rollback", "streamed_stats@1", "--dry-run");
    assertThat(readCredits("streamed@1")).containsExactly(-1L, 102L, -1L);

    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.runForJson(
          "source", "rollback", "streamed_stats@1", "--idempotency-key=undo-streamed");
      assertThat(readCredits("streamed@1")).containsExactly(101L, 102L, 100L);
    }

    assertThat(cluster.runCommand("source", "versions", "streamed_stats@1").stdout())
        .containsPattern("2 +ARCHIVED")
        .containsPattern("1 +SERVED .* 3 +" + DAY_1 + " +- +" + Pattern.quote(good.toString()));
    assertThat(cluster.runCommand("history", "streamed_stats").stdout())
        .contains("from data version 2 to 1");
    cluster.runForJson("source", "rollback", "streamed_stats@1", "--to=2");
    assertThat(readCredits("streamed@1")).containsExactly(-1L, 102L, -1L);
  }

  @Test
  void overwriteWaitsForARowFromTheFutureAndItsReplayLoses() throws IOException {
    applySource("corrected");
    Instant now = Instant.now();
    Instant future = now.plus(FUTURE_ROW_OFFSET);
    String laterRow = formatRow(1, future, -1);
    cluster.runForJson("push", "corrected_stats@1", laterRow);
    CommandResult lost =
        cluster.runCommand("push", "corrected_stats@1", formatRow(1, now, 100)).assertSuccess();
    assertThat(lost.stdout()).contains("1 of them superseded");
    assertThat(lost.stderr()).contains("warning: 1 row is superseded", "--overwrite");

    assertThat(future).isInTheFuture();
    CommandResult correction =
        cluster
            .runCommand("push", "corrected_stats@1", formatRow(1, now, 100), "--overwrite")
            .assertSuccess();

    assertThat(correction.stderr()).isEmpty();
    assertThat(Instant.now())
        .as("cluster time is exact to 500 ms")
        .isAfter(future.minusMillis(500));
    assertThat(
            cluster
                .runForJson("push", "corrected_stats@1", laterRow)
                .path("superseded_row_count")
                .asInt())
        .isEqualTo(1);
    assertThat(readCredits("corrected@1")).startsWith(100L);
    assertThat(cluster.runCommand("history", "corrected_stats").stdout())
        .containsPattern("overwrite +corrected_stats@1, 1 rows");

    client
        .openWriter("corrected_stats", 1, null)
        .overwrite(List.of(Map.of("account_id", 1, "event_time", DAY_1, "_delete", true)));
    assertThat(readCredits("corrected@1")).containsOnly(NOT_FOUND);
  }

  @Test
  void retentionRemovesRowsAndTombstonesAndIgnoresTheirReplay() throws IOException {
    applyDefinitions("expiring", "", "", "1h");
    Instant old = Instant.now().minus(Duration.ofHours(3));
    SourceWriter writer = client.openWriter("expiring_stats", 1, null);
    writer.write(
        List.of(
            createRow(1, Instant.now(), 100),
            createRow(2, old, 100),
            Map.of("account_id", 3, "event_time", old, "_delete", true)));
    assertThat(readCredits("expiring@1")).containsExactly(100L, "STALE", NOT_FOUND);

    applyDefinitions("expiring", ", retention: 2h", "", "1h");

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(
                        cluster
                            .runForJson("status", "--source=expiring_stats")
                            .at("/sources/0/row_count")
                            .asInt())
                    .isEqualTo(1));
    applyDefinitions("expiring", "", "", "1h");
    assertThat(writer.write(List.of(createRow(3, old.minusSeconds(1), 100))).supersededRowCount())
        .isEqualTo(1);
    assertThat(readCredits("expiring@1")).containsExactly(100L, NOT_FOUND, NOT_FOUND);
  }

  @Test
  void httpCallersReplaceAndRollBackWithoutReachingTheStores() throws IOException {
    applySource("http");
    GatewayClient gateway = new GatewayClient(cluster.getProcesses().getUrl().toString());
    String path = "/v1/sources/http_stats/generations/1";
    String changePath =
        path
            + "/data-changes/"
            + gateway
                .post(path + "/replace", Map.of("as_of", DAY_2, "row_count", 1))
                .path("change_id");
    assertThatThrownBy(
            () ->
                gateway.post(
                    changePath + "/rows", Map.of("rows", List.of(createRow(2, DAY_3, 100)))))
        .hasMessageContaining("2026-06-03");
    gateway.post(changePath + "/rows", Map.of("rows", List.of(createRow(1, DAY_1, 100))));

    assertThat(gateway.post(changePath + "/seal", Map.of("row_count", 1)).path("state").asString())
        .isEqualTo("SERVED");
    assertThat(readCredits("http@1")).containsExactly(100L, NOT_FOUND, NOT_FOUND);

    String nullPath =
        path
            + "/data-changes/"
            + gateway
                .post(
                    path + "/replace",
                    Map.of("as_of", DAY_3, "row_count", 1, "max_null_fraction", 0.5))
                .path("change_id");
    Map<String, Object> nullRow = new HashMap<>(createRow(1, DAY_3, 100));
    nullRow.put("credit", null);
    gateway.post(nullPath + "/rows", Map.of("rows", List.of(nullRow)));
    assertThatThrownBy(() -> gateway.post(nullPath + "/seal", Map.of("row_count", 1)))
        .hasMessageContaining("column credit is null in 1 of 1 rows");

    gateway.post(path + "/rollback", Map.of());
    assertThat(readCredits("http@1")).containsOnly(NOT_FOUND);
  }

  @Test
  void refusedHttpCallOfAReplaceLoadSavesNoRow() throws IOException {
    applySource("partial");
    GatewayClient gateway = new GatewayClient(cluster.getProcesses().getUrl().toString());
    String changePath = beginHttpReplace(gateway, "partial", DAY_2);
    Map<String, Object> body =
        Map.of(
            "rows",
            IntStream.rangeClosed(1, 20)
                .mapToObj(key -> createRow(key, key < 20 ? DAY_1 : DAY_3, 100))
                .toList());

    for (String query : List.of("?dry_run=true", "")) {
      assertThatThrownBy(() -> gateway.post(changePath + "/rows" + query, body))
          .hasMessageContainingAll("rows[19]", "as-of time");
    }

    gateway.post(changePath + "/seal", Map.of("row_count", 0));
    assertThat(readCredits("partial@1")).containsOnly(NOT_FOUND);
  }

  @Test
  void httpLoadIsAbandonedIfOnlySomeGroupingsSaveAnEvent() throws IOException {
    String definitions =
        """
        entities: [{name: account, key: account_id, type: int64}, {name: shop, key: shop_id, type: int64}]
        sources:
          - {name: sale_stats, timestamp_field: event_time, event_id: sale_id, max_lag: 1m, max_idle: 10m,
             groupings: [{entities: [account], retention: 1d}, {entities: [shop], retention: 1d}],
             columns: [{name: sale_id, type: int64}]}
        """;
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("sales.yaml"), definitions), "--wait");
    GatewayClient gateway = new GatewayClient(cluster.getProcesses().getUrl().toString());
    Instant time = Instant.now().minusSeconds(60);
    List<Map<String, Object>> rows =
        Stream.of(1, 2)
            .map(
                id ->
                    Map.<String, Object>of(
                        "account_id", id, "shop_id", 1, "sale_id", 7, "event_time", time))
            .toList();
    String changePath = beginHttpReplace(gateway, "sale", time);
    // This call is refused before any row is sent, so the load continues.
    assertThatThrownBy(() -> gateway.post(changePath + "/rows", Map.of("rows", rows)))
        .hasMessageContaining("unique in the source");
    gateway.post(changePath + "/rows", Map.of("rows", rows.subList(0, 1)));

    assertThatThrownBy(() -> gateway.post(changePath + "/rows", Map.of("rows", rows.subList(1, 2))))
        .hasMessageContaining("unique in the source");

    assertThatThrownBy(() -> gateway.post(changePath + "/seal", Map.of("row_count", 1)))
        .hasMessageContaining("changed nothing");
    String nextPath = beginHttpReplace(gateway, "sale", time);
    gateway.post(nextPath + "/rows", Map.of("rows", rows.subList(0, 1)));
    assertThat(gateway.post(nextPath + "/seal", Map.of("row_count", 1)).path("state").asString())
        .isEqualTo("SERVED");
  }

  @Test
  void httpLoadWhoseOnlyValueIsOverwrittenMeanwhileIsServed() throws IOException {
    applySource("sparse");
    replace("sparse_stats@1", writeSnapshot(DAY_1, 100, 1, 2));
    GatewayClient gateway = new GatewayClient(cluster.getProcesses().getUrl().toString());
    String changePath = beginHttpReplace(gateway, "sparse", DAY_2);
    Map<String, Object> nullRow = new HashMap<>(createRow(2, DAY_2, 100));
    nullRow.put("credit", null);
    gateway.post(changePath + "/rows", Map.of("rows", List.of(createRow(1, DAY_2, 200), nullRow)));
    gateway.post(
        "/v1/sources/sparse_stats/generations/1/rows",
        Map.of("rows", List.of(createRow(1, DAY_3, 300))));

    assertThat(gateway.post(changePath + "/seal", Map.of("row_count", 2)).path("state").asString())
        .isEqualTo("SERVED");
  }

  /** Returns the path of the change. */
  private static String beginHttpReplace(GatewayClient gateway, String name, Object asOf) {
    String path = "/v1/sources/" + name + "_stats/generations/1";
    return path
        + "/data-changes/"
        + gateway.post(path + "/replace", Map.of("as_of", asOf, "row_count", 20)).path("change_id");
  }

  @Test
  void restoredClusterHasTheServedVersionWithItsFloorAndCorrections() throws IOException {
    applySource("saved");
    replace("saved_stats@1", writeSnapshot(DAY_1, 100, 1, 2, 3));
    replace("saved_stats@1", writeSnapshot(DAY_2, 200, 1, 2));
    Instant future = Instant.now().plus(FUTURE_ROW_OFFSET);
    String badRow = formatRow(2, future, -1);
    cluster.runForJson("push", "saved_stats@1", badRow);
    assertThat(future).isInTheFuture();
    cluster.runForJson("push", "saved_stats@1", formatRow(2, DAY_3, 202), "--overwrite");
    Path backup = directory.resolve("backup");
    try (ReplaceLoad unsealed = beginReplace("saved_stats", DAY_3)) {
      unsealed.write(List.of(createRow(3, DAY_3, -1)));
      cluster.runForJson("backup", "-o", backup);
    }

    try (TestCluster restored = new TestCluster()) {
      restored.runForJson("restore", backup, "--erasures", backup);

      JsonNode replay =
          restored.runForJson("push", "saved_stats@1", badRow, formatRow(3, DAY_1, 100));
      assertThat(replay.path("superseded_row_count").asInt()).isEqualTo(2);
      assertThat(readCredits(restored, "saved@1")).containsExactly(200L, 202L, NOT_FOUND);
      restored
          .runCommand("source", "rollback", "saved_stats@1")
          .assertFailure(1, "data version 1 of saved_stats@1 has expired");
      restored.runForJson(
          "load", "saved_stats@1", writeSnapshot(DAY_3, 300, 1, 2, 3), "--mode=replace");
      restored.runForJson("source", "rollback", "saved_stats@1");
      assertThat(readCredits(restored, "saved@1")).containsExactly(200L, 202L, NOT_FOUND);
    }
  }

  private void applySource(String name) throws IOException {
    applyDefinitions(name, "", "", "never");
  }

  /** Applies the source {@code <name>_stats} and its view {@code <name>}. */
  private void applyDefinitions(
      String name, String settings, String extraColumns, String maxStaleness) throws IOException {
    String text =
        """
        entities: [{name: account, key: account_id, type: int64}]
        sources:
          - {name: %1$s_stats, entities: [account], timestamp_field: event_time, initial_load: none,
             max_lag: never%2$s, columns: [{name: credit, type: int64}%3$s]}
        views:
          - {name: %1$s, source: %1$s_stats, max_staleness: %4$s, features: [{name: credit, type: int64}]}
        """
            .formatted(name, settings, extraColumns, maxStaleness);
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("features.yaml"), text), "--wait");
  }

  private Path writeSnapshot(Instant eventTime, long credit, int... accountIds) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "snapshot", ".csv"),
        IntStream.of(accountIds)
            .mapToObj(id -> "%d,%s,%d,1\n".formatted(id, eventTime, credit))
            .collect(Collectors.joining("", "account_id,event_time,credit,tier\n", "")));
  }

  private static JsonNode replace(Object... arguments) {
    return cluster.runForJson(
        Stream.concat(Stream.of("load", "--mode=replace"), Stream.of(arguments)).toArray());
  }

  private static ReplaceLoad beginReplace(String source, Instant asOf) {
    return client
        .getDataVersionClient()
        .beginReplace(
            client.openWriter(source, 1, null),
            new AdminRequest.BeginReplace(source, 1, asOf, null, 3, 0, null, List.of()),
            AdminOptions.DEFAULT);
  }

  private static Map<String, Object> createRow(long accountId, Instant eventTime, long credit) {
    return Map.of("account_id", accountId, "event_time", eventTime, "credit", credit);
  }

  private static String formatRow(long accountId, Instant eventTime, long credit) {
    return Output.MAPPER.writeValueAsString(createRow(accountId, eventTime, credit));
  }

  private static List<Object> readCredits(String view) {
    return readCredits(cluster, view);
  }

  /** Returns the value, or else the status, of the accounts 1 to 3. */
  private static List<Object> readCredits(TestCluster target, String view) {
    List<Object> credits = new ArrayList<>();
    for (int accountId = 1; accountId <= 3; accountId++) {
      JsonNode vector = target.runForJson("get", view, "account_id=" + accountId).at("/vectors/0");
      String status = vector.at("/statuses/0").asString();
      credits.add(status.equals("PRESENT") ? vector.at("/values/0").asLong() : status);
    }
    return credits;
  }
}
