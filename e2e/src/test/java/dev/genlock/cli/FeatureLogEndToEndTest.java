package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Crosses logs and the history with repeated reads, expiry and a truncated shard log. */
class FeatureLogEndToEndTest {
  private static final String DEFINITIONS =
      """
      entities:
        - {name: customer, key: customer_id, type: int64}
      sources:
        - {name: stats, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: amount, type: int64}]}
        - {name: visits, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, retention: RETENTION, columns: [{name: amount, type: int64}]}
      views:
        - {name: stat, source: stats, max_staleness: 1d,
           features: [{name: amount, type: int64, expression: amount}]}
        - {name: visit, source: visits, max_staleness: 1s,
           features: [{name: amount, type: int64, expression: amount}]}
      request_views:
        - {name: order, request: [{name: price, type: int64}],
           features: [{name: total, type: int64, expression: "request.price * 2"}]}
      """;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static GenlockClient client;
  private static FeatureReader reader;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new TestCluster(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withRegistryNodeCount(1)
                .withStoreNodeCount(1)
                .withHistoryLocation(directory.resolve("history").toString()));
    applyDefinitions("2s");
    client = cluster.connectClient();
    reader = deployModel("eta", "stat@1:*", "order@1:*");
    writeRow("stats", 1, 10);
    writeRow("stats", 2, 20);
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void readsOfDifferentKeysNeedTheKeyColumn() throws IOException {
    readVector("keys", 1, 3);
    readVector("keys", 2, 4);

    buildTrainingSet("request_id\nkeys")
        .assertFailure(ExitCodes.REFUSED, "several vectors", "customer_id");
    assertThat(readTrainingRows("request_id,customer_id\nkeys,1\nkeys,2"))
        .containsExactly("keys,1,10,6,PRESENT,PRESENT", "keys,2,20,8,PRESENT,PRESENT");
  }

  @Test
  void aRequestViewThatWasReadWithDifferentFieldsIsIncomplete() throws IOException {
    readVector("prices", 1, 3);
    readVector("prices", 1, 4);
    readVector("retry", 1, 3);
    readVector("retry", 1, 3);

    assertThat(readTrainingRows("request_id\nprices\nretry"))
        .containsExactly("prices,10,,PRESENT,INCOMPLETE", "retry,10,6,PRESENT,PRESENT");
  }

  @Test
  void rowsThatExpiredUnderARemovedRetentionAreNoSkew() throws IOException {
    FeatureReader visits = deployModel("visits", "visit@1:*");
    writeRow("visits", 1, 10);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> visits.getVector(Map.of("customer_id", 1)).getStatus(0),
            FeatureStatus.NOT_FOUND::equals);
    applyDefinitions("never");

    JsonNode skew = cluster.runForJson("skew", "visits");
    assertThat(skew.path("checked_vector_count").asInt()).isPositive();
    assertThat(skew.path("mismatch_count").asInt()).isZero();
  }

  /** The erasure truncates the shards' logs, and the restart discards their entries in memory. */
  @Test
  void aTruncatedLogIsAGapOnlyForTheKeysThatChanged() throws IOException {
    writeRow("stats", 3, 30);
    cluster.runForJson("manifest", "create", "-o", directory.resolve("stat.json"), "stat@1:*");
    assertThat(readFromHistory(3, getClusterTime())).endsWith(",30,PRESENT");
    cluster.getProcesses().killNode("history-1");
    writeRow("stats", 3, 31);
    Instant gapTime = getClusterTime();
    writeRow("stats", 3, 32);
    cluster.runForJson("erase", "customer=99");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> client.callAdmin(new AdminRequest.GetErasures()).erasures().getFirst(),
            erasure -> erasure.pendingNodeIds().equals(List.of("history")));
    cluster.getProcesses().killNode("store-1");
    cluster.getProcesses().startMissingNodes();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> assertThat(readFromHistory(3, getClusterTime())).endsWith(",32,PRESENT"));

    assertThat(readFromHistory(3, gapTime)).endsWith(",,INCOMPLETE");
    assertThat(readFromHistory(1, gapTime)).endsWith(",10,PRESENT");
  }

  private static Instant getClusterTime() {
    return Timestamps.toInstant(client.getClusterTimeMicros());
  }

  private static String readFromHistory(long customerId, Instant time) throws IOException {
    Path labels =
        Files.writeString(
            directory.resolve("labels.csv"), "customer_id,event_time\n" + customerId + "," + time);
    Path output = directory.resolve("train.csv");
    cluster
        .runCommand(
            "training-set",
            "--manifest",
            directory.resolve("stat.json"),
            "--history",
            directory.resolve("history"),
            "--entities",
            labels,
            "-o",
            output)
        .assertSuccess();
    return Files.readAllLines(output).getLast();
  }

  private static void applyDefinitions(String retention) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("all.yaml"), DEFINITIONS.replace("RETENTION", retention));
    cluster.runForJson("apply", file, "--wait");
  }

  private static FeatureReader deployModel(String deployment, String... features)
      throws IOException {
    Path manifestFile = directory.resolve(deployment + ".json");
    cluster.runForJson(
        Stream.concat(Stream.of("manifest", "create", "-o", manifestFile), Stream.of(features))
            .toArray());
    cluster.runForJson("promote", deployment + "=" + manifestFile);
    cluster.runForJson("deployment", "log", deployment, "--sample=1");
    return client.openReader(deployment, Manifest.read(manifestFile));
  }

  private static void writeRow(String source, long customerId, long amount) {
    client
        .openWriter(source, 1, null)
        .write(
            List.of(
                Map.of(
                    "customer_id",
                    customerId,
                    "time",
                    Instant.now().toString(),
                    "amount",
                    amount)));
  }

  private static void readVector(String requestId, long customerId, long price) {
    var _ =
        reader.getVectors(
            reader
                .convertKeys(List.of(Map.of("customer_id", customerId)), Map.of("price", price))
                .setRequestId(requestId));
  }

  private static CommandResult buildTrainingSet(String labels) throws IOException {
    return cluster.runCommand(
        "training-set",
        "--from-log=eta",
        "--entities",
        Files.writeString(directory.resolve("labels.csv"), labels),
        "-o",
        directory.resolve("train.csv"));
  }

  private static List<String> readTrainingRows(String labels) throws IOException {
    buildTrainingSet(labels).assertSuccess();
    return Files.readAllLines(directory.resolve("train.csv")).stream().skip(1).toList();
  }
}
