package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Work that does not fit, and the return of memory and files, on nodes with 64 MiB of tables. */
class CapacityEndToEndTest {
  private static final String DOCUMENTS =
      """
      entities: [{name: document, key: document_id, type: int64}]
      sources:
        - {name: documents, entities: [document], timestamp_field: event_time, initial_load: none,
           max_lag: never, columns: [{name: text, type: string}]}
      """;

  private static final String STORED_COPY = "text + \"\"";

  @AutoClose
  private final TestCluster cluster =
      new TestCluster(
          ClusterOptions.DEFAULT
              .withFreeBasePort()
              .withRegistryNodeCount(1)
              .withTableMemoryBytes(64L << 20));

  @TempDir Path directory;

  @Test
  void workThatDoesNotFitFailsWhileStreamsContinue() throws IOException {
    cluster.applyView("bystander", "s");
    cluster.applyFile("text", writeView("text", STORED_COPY));
    cluster.runForJson(
        "push",
        "documents@1",
        "{\"document_id\": 0, \"event_time\": \"%s\", \"text\": \"\"}".formatted(Instant.now()));
    cluster.runForJson("generation", "stop", "text@1");
    // A stopped view is maintained for one more fence time.
    await()
        .atMost(CheckedLoad.TIMEOUT)
        .until(
            () ->
                cluster.runForJson("status", "--view=text@1").at("/views/0/row_count").asInt()
                    == 0);
    cluster.runForJson("load", "documents@1", writeRows(0));

    cluster.runForJson("load", "documents@1", writeRows(0));
    cluster
        .runCommand("load", "documents@1", writeRows(1_000_000))
        .assertFailure(1, "INSUFFICIENT_MEMORY");
    cluster
        .runCommand("apply", writeView("copy", STORED_COPY))
        .assertFailure(1, "INSUFFICIENT_MEMORY");
    cluster.runCommand("generation", "backfill", "text@1").assertFailure(1, "INSUFFICIENT_MEMORY");
    cluster.runForJson("apply", writeView("length", "string(size(text))"), "--wait");
    cluster.runForJson("apply", writeView("plain", "text"), "--wait");

    cluster
        .runCommand("generation", "backfill", "text@1", "--force", "--wait")
        .assertFailure(1, "the backfill of text@1 failed", "store-");
    cluster.runForJson("push", "bystander_stats@1", formatRow(7, Instant.now(), 60));
    assertThat(cluster.runCommand("status").stdout()).contains("the backfill of text@1 failed");
    waitUntilMemoryIsBelow(48 << 20);

    try (GenlockClient client = cluster.connectClient()) {
      SourceWriter writer = client.openWriter("documents", 1, null);
      client.callAdmin(new AdminRequest.RetireSource("documents", 1, true));
      assertThat(cluster.runForJson("gc").path("removed_keyspace_ids")).hasSize(1);

      waitUntilMemoryIsBelow(12 << 20);
      assertThat(cluster.runForJson("status").at("/cluster/shards/shard_count").asInt())
          .isEqualTo(6);
      assertThatThrownBy(
              () ->
                  writer.write(
                      List.of(Map.of("document_id", 1, "event_time", Instant.now(), "text", ""))))
          .hasMessageContaining("retired");
    }
    cluster.runForJson("apply", writeView("text", STORED_COPY), "--wait");
    cluster.runForJson("push", "bystander_stats@1", formatRow(7, Instant.now(), 90));
  }

  private Path writeView(String name, String expression) throws IOException {
    return Files.writeString(
        directory.resolve(name + ".yaml"),
        DOCUMENTS
            + "views: [{name: %s, source: documents, max_staleness: never, features: [{name: f, type: string, expression: '%s'}]}]"
                .formatted(name, expression));
  }

  /** Writes 35 MB of rows. */
  private Path writeRows(int firstKey) throws IOException {
    String suffix = "," + Instant.now() + "," + "x".repeat(3500);
    return Files.write(
        directory.resolve("rows.csv"),
        Stream.concat(
                Stream.of("document_id,event_time,text"),
                IntStream.range(firstKey, firstKey + 10_000).mapToObj(key -> key + suffix))
            .toList());
  }

  private void waitUntilMemoryIsBelow(long byteCount) {
    await()
        .atMost(CheckedLoad.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.runForJson("status").at("/cluster/store_nodes"))
                    .allMatch(node -> node.path("memory_used_bytes").asLong() < byteCount));
  }
}
