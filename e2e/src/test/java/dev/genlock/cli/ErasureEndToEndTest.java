package dev.genlock.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Erases keys from real node processes, and searches their directories for the bytes. */
class ErasureEndToEndTest {
  private static final String CUSTOMER = "customer-7f3a9c";
  private static final String OTHER_CUSTOMER = "customer-51d2e8";
  private static final long COURIER = 0x1a2b_3c4d_5e6f_7081L;
  private static final String SECRET = "secret-of-the-erased";
  private static final String KEPT = "note-that-stays";
  private static final List<String> ERASED_TEXTS =
      List.of(
          CUSTOMER,
          SECRET,
          Long.toString(COURIER),
          new String(KeyCodec.encodeInt64(COURIER), ISO_8859_1));
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String DEFINITIONS =
      """
      entities:
        - {name: customer, key: customer_id, type: string}
        - {name: courier, key: courier_id, type: int64}
      sources:
        - {name: profiles, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: note, type: string}%s]}
        - {name: trips, entities: [courier, customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: note, type: string}]}
      views:
        - {name: profile, source: profiles, max_staleness: 1d,
           features: [{name: label, type: string, expression: "note + '!'"}]}
        - {name: trip, source: trips, max_staleness: 1d,
           features: [{name: label, type: string, expression: "note"}]}
      """;

  @TempDir Path directory;

  private final Instant startTime = Instant.now().minusSeconds(600);

  @Test
  void erasedRowsLeaveEveryDirectoryAndAreNotRestored() throws Exception {
    ClusterOptions options = ClusterOptions.DEFAULT.withFreeBasePort().withRegistryNodeCount(1);
    Path earlierBackup = directory.resolve("earlier");
    Path laterBackup = directory.resolve("later");
    Path export = directory.resolve("erasures");
    try (TestCluster cluster = new TestCluster(options.withStoreNodeCount(4))) {
      writeRows(cluster);
      assertBadInputErasesNothing(cluster);
      // The erasure waits for this time. A backup and the kill of a node must precede it.
      Instant futureTime = Instant.now().plusSeconds(120);
      push(cluster, "trips@1", formatRow(CUSTOMER, 2, futureTime, SECRET));
      cluster.runCommand("backup", "-o", earlierBackup).assertSuccess();

      eraseWhileANodeIsDown(cluster, futureTime);

      assertErased(cluster);
      cluster.runCommand("source", "rollback", "profiles@2").assertSuccess();
      assertErased(cluster);
      assertThat(cluster.runCommand("history").stdout()).contains("1 key of courier");
      assertThat(push(cluster, "profiles@1", formatRow(CUSTOMER, 1, Instant.now(), "returned")))
          .isZero();
      assertThat(readLabel(cluster, "profile@1", CUSTOMER, 1)).isEqualTo("returned!");
      cluster.runCommand("backup", "-o", laterBackup).assertSuccess();
      cluster.runCommand("erasures", "export", export).assertSuccess();
    }
    try (TestCluster restored = new TestCluster(options.withStoreNodeCount(1))) {
      restored
          .runCommand("restore", earlierBackup, "--erasures", earlierBackup.resolve("backup.json"))
          .assertFailure(ExitCodes.REFUSED, "backup.json is damaged, or is not");
      restored
          .runCommand("restore", earlierBackup)
          .assertFailure(ExitCodes.REFUSED, "--erasures is required");
      restored.runCommand("restore", earlierBackup, "--erasures", export).assertSuccess();
      assertErased(restored);
    }
    try (TestCluster restored = new TestCluster(options.withStoreNodeCount(1))) {
      restored.runCommand("restore", laterBackup, "--erasures", laterBackup).assertSuccess();
      assertThat(readLabel(restored, "profile@1", CUSTOMER, 1)).isEqualTo("returned!");
      assertThat(push(restored, "trips@1", formatRow(CUSTOMER, 1, startTime, SECRET))).isOne();
      assertThat(restored.runForJson("erasures", "import", export).path("key_count").asInt())
          .isZero();
    }
  }

  /** Writes to two generations and a composite key, and archives a data version. */
  private void writeRows(TestCluster cluster) throws IOException {
    Path file = directory.resolve("features.yaml");
    cluster.runForJson("apply", Files.writeString(file, DEFINITIONS.formatted("")), "--wait");
    push(cluster, "profiles@1", formatRow(CUSTOMER, 1, startTime, SECRET + 1));
    Files.writeString(file, DEFINITIONS.formatted(", {name: courier_id, type: int64}"));
    cluster.runForJson("apply", file, "--wait");
    for (int version = 1; version <= 2; version++) {
      Instant time = startTime.plusSeconds(version);
      List<String> rows =
          List.of(
              formatRow(CUSTOMER, 1, time, SECRET + version),
              formatRow(OTHER_CUSTOMER, 1, time, KEPT));
      Path rowFile = Files.write(directory.resolve("profiles.jsonl"), rows);
      cluster.runForJson("load", "profiles@2", rowFile, "--mode", "replace");
    }
    push(cluster, "trips@1", formatRow(CUSTOMER, 1, startTime, SECRET));
    push(cluster, "trips@1", formatRow(OTHER_CUSTOMER, COURIER, startTime, SECRET));
    push(cluster, "trips@1", formatRow(OTHER_CUSTOMER, 1, startTime, KEPT));
    cluster.waitUntilReplicated();
    await().atMost(TIMEOUT).until(() -> readAndCountCaches(cluster) > 0);
    assertThat(cluster.runCommand("source", "versions", "profiles@2").stdout())
        .contains("ARCHIVED");
  }

  /** The registry adds caches of the smaller keyspace while both are read often. */
  private static int readAndCountCaches(TestCluster cluster) {
    for (String view : List.of("profile@1", "trip@1")) {
      List<Object> arguments = new ArrayList<>(List.of("get", view));
      for (int key = 0; key < 1000; key++) {
        arguments.addAll(List.of("customer_id=" + key, "courier_id=" + key));
      }
      cluster.runWhenAvailable(arguments.toArray());
    }
    return cluster
        .runForJson("status")
        .at("/cluster/store_nodes")
        .valueStream()
        .mapToInt(node -> node.path("cache_count").asInt())
        .sum();
  }

  private void assertBadInputErasesNothing(TestCluster cluster) throws IOException {
    String key = "customer=" + CUSTOMER;
    cluster
        .runCommand("erase", key, "courier=x")
        .assertFailure(ExitCodes.REFUSED, "entity courier");
    cluster.runCommand("erase", key, "driver=1").assertFailure(ExitCodes.REFUSED, "driver");
    cluster.runCommand("erase", key, "customer=").assertFailure(ExitCodes.REFUSED, "ENTITY=KEY");
    Path file = Files.writeString(directory.resolve("keys.txt"), key + "\n" + key + " \n");
    cluster.runCommand("erase", "--file", file).assertFailure(ExitCodes.REFUSED, "line 2");
    cluster.runCommand("erase", key, "--dry-run").assertSuccess();
    assertThat(readLabel(cluster, "trip@1", CUSTOMER, 1)).isEqualTo(SECRET);
  }

  private void eraseWhileANodeIsDown(TestCluster cluster, Instant futureTime) throws Exception {
    LocalCluster processes = cluster.getProcesses();
    LocalNode downNode =
        processes.getNodes(NodeRole.STORE).stream()
            .filter(node -> !findFiles(node.getDataDirectory(), List.of(SECRET)).isEmpty())
            .findFirst()
            .orElseThrow();
    processes.killNode(downNode.getId());
    Path quarantine = Files.createDirectory(downNode.getDataDirectory().resolve("quarantine-1"));
    Files.copy(
        findFiles(downNode.getDataDirectory(), List.of(SECRET)).getFirst(),
        quarantine.resolve("log"));
    for (String text : List.of(CUSTOMER, ERASED_TEXTS.getLast())) {
      assertThat(findFiles(processes.getDirectory(), List.of(text))).isNotEmpty();
    }
    Path keyFile =
        Files.writeString(directory.resolve("keys.txt"), "\uFEFFcourier=00" + COURIER + "\r\n\r\n");
    Object[] erase = {"erase", "customer=" + CUSTOMER, "--file", keyFile, "--idempotency-key=once"};

    assertThat(futureTime).isInTheFuture();
    cluster.runWhenAvailable(erase);
    assertUnreadable(cluster);
    List<Object> eraseAndWait = new ArrayList<>(List.of(erase));
    eraseAndWait.add("--wait");
    CompletableFuture<CommandResult> waiting =
        CompletableFuture.supplyAsync(
            () -> cluster.runCommand(eraseAndWait.toArray()), Thread::startVirtualThread);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.runCommand("status").stdout())
                    .contains("waits for nodes " + downNode.getId() + " to purge"));
    assertThat(waiting).isNotDone();
    processes.startNode(downNode.getId());

    assertThat(waiting).succeedsWithin(TIMEOUT).satisfies(CommandResult::assertSuccess);
    assertThat(findFiles(processes.getDirectory(), ERASED_TEXTS)).isEmpty();
    assertThat(cluster.runForJson("erasures", "list").path("erasures")).hasSize(1);
  }

  /** Replays the erased rows, which must reach neither a read nor a disk. */
  private void assertErased(TestCluster cluster) {
    assertThat(
            push(cluster, "profiles@2", formatRow(CUSTOMER, 1, startTime.plusSeconds(9), SECRET)))
        .isOne();
    assertThat(push(cluster, "trips@1", formatRow(OTHER_CUSTOMER, COURIER, startTime, SECRET)))
        .isOne();
    assertUnreadable(cluster);
    assertThat(readLabel(cluster, "trip@1", OTHER_CUSTOMER, 1)).isEqualTo(KEPT);
    assertThat(readLabel(cluster, "profile@2", OTHER_CUSTOMER, 1)).isEqualTo(KEPT + "!");
    assertThat(findFiles(cluster.getProcesses().getDirectory(), ERASED_TEXTS)).isEmpty();
    assertThat(findFiles(cluster.getProcesses().getDirectory(), List.of(KEPT))).isNotEmpty();
  }

  private static void assertUnreadable(TestCluster cluster) {
    assertThat(
            List.of(
                readLabel(cluster, "profile@1", CUSTOMER, 1),
                readLabel(cluster, "profile@2", CUSTOMER, 1),
                readLabel(cluster, "trip@1", CUSTOMER, 1),
                readLabel(cluster, "trip@1", CUSTOMER, 2),
                readLabel(cluster, "trip@1", OTHER_CUSTOMER, COURIER)))
        .containsOnly("NOT_FOUND");
  }

  private static String formatRow(String customer, long courier, Instant time, String note) {
    return "{\"customer_id\": \"%s\", \"courier_id\": %d, \"time\": \"%s\", \"note\": \"%s\"}"
        .formatted(customer, courier, time, note);
  }

  /** Returns the number of superseded rows. */
  private static int push(TestCluster cluster, String source, String row) {
    String columns =
        source.equals("profiles@1") ? row.replaceFirst("\"courier_id\": \\d+, ", "") : row;
    return cluster.runForJson("push", source, columns).get("superseded_row_count").asInt();
  }

  /** Returns the value, or else the status. */
  private static String readLabel(TestCluster cluster, String view, String customer, long courier) {
    JsonNode vector =
        cluster
            .runWhenAvailable(
                "get", view, "customer_id=" + customer, "courier_id=" + courier, "--json")
            .parseJson()
            .at("/vectors/0");
    return vector.at("/values/0").stringValue(vector.at("/statuses/0").asString());
  }

  /** Returns the files that hold one of {@code texts}. Running nodes may delete files meanwhile. */
  private static List<Path> findFiles(Path root, List<String> texts) {
    List<Path> files = new ArrayList<>();
    try {
      Files.walkFileTree(
          root,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                throws IOException {
              try {
                String content = Files.readString(file, ISO_8859_1);
                if (texts.stream().anyMatch(content::contains)) {
                  files.add(file);
                }
                return FileVisitResult.CONTINUE;
              } catch (IOException e) {
                return visitFileFailed(file, e);
              }
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
              return e instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(file, e);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files;
  }
}
