package dev.genlock.cli;

import static dev.genlock.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Salvages a killed cluster. Its old registry disk and its backup have both missed a reshard, a new
 * source, a retired source, a replace load and a new view generation; one store's disk is from that
 * time too.
 */
class SalvageEndToEndTest {
  private static final int KEY_COUNT = 2000;
  private static final int DELETED_KEY = KEY_COUNT;

  @SuppressWarnings("TimeInStaticInitializer") // Any recent time will do.
  private static final Instant START_TIME = Instant.now().minusSeconds(600);

  private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT.withRegistryNodeCount(1);

  @TempDir static Path directory;

  private static Manifest prepManifest;
  private static Manifest retiredManifest;
  private static Manifest replacedManifest;
  private static long lastEpoch;

  @BeforeAll
  static void runAndKillCluster() throws IOException {
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort().withStoreNodeCount(3));
        GenlockClient client = cluster.connectClient()) {
      LocalCluster processes = cluster.getProcesses();
      prepManifest = deployView(cluster, client, "prep");
      retiredManifest = deployView(cluster, client, "retired");
      writeRows(client, "prep_stats", 1, KEY_COUNT + 1);
      replacedManifest = deployView(cluster, client, "replaced");
      writeRows(client, "replaced_stats", 5, KEY_COUNT + 1);
      writeRows(client, "retired_stats", 1, KEY_COUNT);
      cluster.runCommand("backup", "--output", directory.resolve("backup")).assertSuccess();
      processes.killAllNodes();
      copyNode(processes, "registry-1", "old-registry");
      copyNode(processes, "store-3", "old-store");
      processes.startMissingNodes();

      cluster.runWhenAvailable("keyspace", "reshard", 1, "--shards", 4).assertSuccess();
      cluster.applyView("added", "s");
      cluster.applyView("prep", "min");
      cluster
          .runWhenAvailable("generation", "retire", "--source", "retired_stats@1", "--force")
          .assertSuccess();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> cluster.runForJson("status").at("/cluster/shards/shard_count").asInt() == 4);
      writeRows(client, "prep_stats", 2, KEY_COUNT);
      writeRows(client, "added_stats", 3, KEY_COUNT);
      replaceRows(client, "replaced_stats", 4);
      client
          .openWriter("prep_stats", 1, null)
          .write(
              List.of(
                  Map.of(
                      "restaurant_id",
                      DELETED_KEY,
                      "event_time",
                      START_TIME.plusSeconds(2),
                      "_delete",
                      true)));
      cluster.runWhenAvailable("erase", "restaurant=-1");
      cluster.waitUntilReplicated();
      lastEpoch = cluster.runForJson("status").at("/cluster/epoch").asLong();
      runCommand(
              "salvage",
              "--backup",
              directory.resolve("backup"),
              "-o",
              directory.resolve("none"),
              processes.getNode("store-1").getDataDirectory())
          .assertFailure(ExitCodes.REFUSED, "another process uses the directory");
      processes.killAllNodes();
      Stream.of("registry-1", "store-1", "store-2").forEach(id -> copyNode(processes, id, id));
    }
  }

  @Test
  void registryDirectoryMayBeReadOnly() throws IOException, InterruptedException {
    Path registry = directory.resolve("read-only-registry");
    Directories.copyContents(directory.resolve("old-registry"), registry);
    try (Stream<Path> paths = Files.walk(registry)) {
      assertThat(paths.toList()).allMatch(path -> path.toFile().setReadOnly());
    }
    List<String> command = new ArrayList<>();
    if (Files.isWritable(registry)) {
      // Root ignores permissions unless it drops this capability.
      command.addAll(List.of("setpriv", "--bounding-set=-dac_override"));
      assumeThat(new ProcessBuilder(command.get(0), command.get(1), "true").start().waitFor())
          .isZero();
    }
    Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "--class-path=" + System.getProperty("java.class.path"),
            Genlock.class.getName(),
            "salvage",
            "--registry-dir=" + registry,
            "--output=" + directory.resolve("from-read-only"),
            directory.resolve("store-1"),
            directory.resolve("store-2"))
        .forEach(argument -> command.add(argument.toString()));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("Saved backup");
    assertThat(process.waitFor()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"--registry-dir, old-registry", "--backup, backup"})
  void outdatedCatalogKeepsEveryRowAndReusesNoNumber(String option, String catalog)
      throws IOException {
    Path salvaged = directory.resolve("from-" + catalog);
    JsonNode result =
        runSalvage(option, catalog, salvaged, "old-store", "store-1", "store-2")
            .assertSuccess()
            .parseJson();
    assertThat(result.get("catalog_changes").valueStream().map(JsonNode::asString))
        .containsExactly(
            "retired source retired_stats@1 and its views", "added source added_stats@1");

    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort().withStoreNodeCount(1));
        GenlockClient client = cluster.connectClient()) {
      Instant catalogTime = Instant.parse(result.at("/backup/time").asString());
      long minAgeSeconds = Duration.between(catalogTime, Instant.now()).toSeconds();
      cluster.runCommand("restore", salvaged, "--erasures", salvaged).assertSuccess();
      long maxAgeSeconds = Duration.between(catalogTime, Instant.now()).toSeconds();

      assertThat(cluster.runForJson("erasures", "list").path("key_count").asInt()).isOne();
      FeatureReader reader = client.openReader("prep", prepManifest);
      assertValues(reader, 2);
      assertThat(reader.getVector(Map.of("restaurant_id", DELETED_KEY)).isPresent(0)).isFalse();
      FeatureReader replacedReader = client.openReader("replaced", replacedManifest);
      writeRows(client, "replaced_stats", 5, KEY_COUNT + 1);
      assertValues(replacedReader, 4);
      assertThat(replacedReader.getVector(Map.of("restaurant_id", DELETED_KEY)).isPresent(0))
          .isFalse();
      assertThatThrownBy(
              () ->
                  client
                      .openReader("retired", retiredManifest)
                      .getVector(Map.of("restaurant_id", 1)))
          .hasMessageContaining(retiredManifest.id() + " is retired");
      assertThat(cluster.runForJson("status").at("/cluster/epoch").asLong())
          .isGreaterThan(lastEpoch);
      String manifestName = cluster.applyView("prep", "min").getFileName().toString();
      long number = GenerationName.parse(manifestName.replace(".json", "")).number();
      assertThat(number).isBetween(203 + minAgeSeconds, 203 + maxAgeSeconds);
      // The restore's gap refuses a promotion, so the view is read directly.
      cluster.applyView("added", "s");
      assertThat(
              cluster
                  .runCommand("get", "added@" + number, "restaurant_id=7")
                  .assertSuccess()
                  .stdout())
          .contains("30007");
    }
  }

  @Test
  void currentRegistryDiskHasMissedNothing() {
    JsonNode result =
        runSalvage(
                "--registry-dir", "registry-1", directory.resolve("current"), "store-1", "store-2")
            .assertSuccess()
            .parseJson();

    assertThat(result.get("catalog_changes")).isEmpty();
    assertThat(
            result
                .at("/backup/sources")
                .valueStream()
                .map(source -> source.get("row_count").asInt()))
        .containsExactly(KEY_COUNT + 1, KEY_COUNT, KEY_COUNT);
  }

  @Test
  void refusesTooFewReplicasUnlessTheLossIsAccepted() {
    Path output = directory.resolve("incomplete");
    runSalvage("--backup", "backup", output, "store-1", "old-store")
        .assertFailure(ExitCodes.REFUSED, "too few replicas of 4 shards");
    assertThat(output).doesNotExist();

    runCommand(
            "salvage",
            "--backup",
            directory.resolve("backup"),
            "-o",
            output,
            "--accept-data-loss",
            directory.resolve("store-1"))
        .assertSuccess();
    assertThat(output.resolve("SHA256SUMS")).exists();
  }

  @Test
  void refusesADirectoryOfTheWrongKind() {
    Path output = directory.resolve("none");
    runSalvage("--registry-dir", "store-1", output, "store-2")
        .assertFailure(ExitCodes.REFUSED, "not the directory of a registry node");
    runSalvage("--backup", "backup", output, "registry-1")
        .assertFailure(ExitCodes.REFUSED, "not the directory of a store node");
  }

  private static CommandResult runSalvage(
      String option, String catalog, Path output, String... stores) {
    return runCommand(
        Stream.concat(
                Stream.of("salvage", "--json", option, directory.resolve(catalog), "-o", output),
                Stream.of(stores).map(directory::resolve))
            .toArray());
  }

  private static Manifest deployView(TestCluster cluster, GenlockClient client, String name)
      throws IOException {
    Manifest manifest = Manifest.read(cluster.applyView(name, "s"));
    client.callAdmin(new AdminRequest.PromoteDeployments(Map.of(name, manifest.id()), null));
    return manifest;
  }

  private static void writeRows(GenlockClient client, String source, int round, int keyCount) {
    client.openWriter(source, 1, null).write(createRows(round, keyCount));
  }

  private static void replaceRows(GenlockClient client, String source, int round) {
    AdminRequest.BeginReplace request =
        new AdminRequest.BeginReplace(
            source, 1, START_TIME.plusSeconds(60), null, KEY_COUNT, 0, 1.0, List.of());
    try (ReplaceLoad load =
        client
            .getDataVersionClient()
            .beginReplace(client.openWriter(source, 1, null), request, AdminOptions.DEFAULT)) {
      load.write(createRows(round, KEY_COUNT));
      load.seal();
    }
  }

  private static List<Map<String, Object>> createRows(int round, int keyCount) {
    return LongStream.range(0, keyCount)
        .mapToObj(
            key ->
                Map.<String, Object>of(
                    "restaurant_id",
                    key,
                    "event_time",
                    START_TIME.plusSeconds(round),
                    "prep_seconds",
                    round * 10_000.0 + key))
        .toList();
  }

  private static void assertValues(FeatureReader reader, int round) {
    FeatureBatch batch =
        reader.getVectors(
            reader.createKeyBatch(KEY_COUNT).setLongs(0, LongStream.range(0, KEY_COUNT).toArray()));
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(batch.getVector(key).getDouble(0)).isEqualTo(round * 10_000.0 + key);
    }
  }

  private static void copyNode(LocalCluster processes, String nodeId, String name) {
    Directories.copyContents(processes.getNode(nodeId).getDataDirectory(), directory.resolve(name));
  }
}
