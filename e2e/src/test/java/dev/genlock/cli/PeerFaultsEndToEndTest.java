package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.WriteResult;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.ingest.load.ClusterLoadTarget;
import dev.genlock.ingest.load.FileLoader;
import dev.genlock.ingest.load.LoadProgress;
import dev.genlock.ingest.load.LoadRequest;
import dev.genlock.ingest.load.LoadTarget;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.SealLoadReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Faults known from other feature stores, on a real cluster under checked load. */
class PeerFaultsEndToEndTest extends CheckedClusterTest {
  private final Instant now = Instant.now();

  @Test
  void newestRowOfABatchInReverseTimeOrderWins() throws IOException {
    cluster.applyView("reversed", "s");

    cluster.runForJson(
        "push",
        "reversed_stats@1",
        formatRow(7, now, 3),
        formatRow(7, now.minusSeconds(1), 2),
        formatRow(7, now.minusSeconds(2), 1));

    assertThat(readValue("reversed@1")).isEqualTo(3);
  }

  @Test
  void requestedReshardKeepsTheRows() throws IOException {
    cluster.applyView("resharded", "s");
    cluster.runForJson("push", "resharded_stats@1", formatRow(7, now, 3));
    int id = fetchRestaurantKeyspace().path("id").asInt();

    assertThat(cluster.runCommand("keyspace", "reshard", id, "--shards=0").stderr())
        .contains("between 1 and 2048, but is 0");
    assertThat(cluster.runCommand("keyspace", "reshard", 999, "--shards=7").stderr())
        .contains("keyspace 999 does not exist");
    cluster.runCommand("keyspace", "reshard", id, "--cancel").assertFailure(1, "none is running");
    cluster.runWhenAvailable("keyspace", "reshard", id, "--shards=7", "--dry-run");
    assertThat(fetchRestaurantKeyspace().path("target_shard_count").asInt()).isEqualTo(6);

    cluster.runWhenAvailable("keyspace", "reshard", id, "--shards=7");
    cluster.runWhenAvailable("keyspace", "reshard", id, "--shards=7");
    await()
        .atMost(CheckedLoad.TIMEOUT)
        .until(() -> !fetchRestaurantKeyspace().hasNonNull("reshard_phase"));

    assertThat(fetchRestaurantKeyspace().path("shard_count").asInt()).isEqualTo(7);
    assertThat(readValue("resharded@1")).isEqualTo(3);

    cluster.runCommand("keyspace", "pin", id, "--shards=0").assertFailure(1, "but is 0");
    cluster.runForJson("keyspace", "pin", id, "--shards=7", "--caches=none");
    assertThat(cluster.runCommand("keyspace", "list").stdout()).contains("7 shards, caches NONE");
    cluster.runCommand("keyspace", "reshard", id, "--shards=8").assertFailure(1, "pinned to 7");
    cluster.runForJson("keyspace", "pin", id);
    assertThat(fetchRestaurantKeyspace().hasNonNull("pin")).isFalse();
  }

  @Test
  void loadThatFailsMidwayCannotBePromotedUntilItIsRunAgain() throws IOException {
    Path definitions = cluster.writeDefinitions("halted", "s");
    Files.writeString(
        definitions,
        Files.readString(definitions).replace("initial_load: none", "initial_load: required"));
    cluster.runForJson("apply", definitions);
    Path manifest = definitions.resolveSibling("halted.json");
    cluster.runForJson("manifest", "create", "halted@1:*", "-o", manifest);
    int rowCount = 40_000;
    Path rows =
        Files.writeString(
            definitions.resolveSibling("halted.csv"),
            IntStream.range(0, rowCount)
                .mapToObj(id -> id + "," + now + ",45\n")
                .collect(Collectors.joining("", "restaurant_id,event_time,prep_seconds\n", "")));
    LoadTarget target =
        new FailingTarget(
            new ClusterLoadTarget(load.getClient(), new GenerationName("halted_stats", 1), null));

    assertThatThrownBy(
            () ->
                FileLoader.loadFiles(
                    target, LoadRequest.forPatterns(rows.toString()), LoadProgress.NONE))
        .hasMessageContaining("not sealed");

    assertThat(
            cluster
                .runForJson("status", "--source=halted_stats")
                .at("/sources/0/row_count")
                .asInt())
        .isBetween(1, rowCount - 1);
    cluster
        .runCommand("promote", "halted", manifest)
        .assertFailure(1, "GENERATION_NOT_READY", "not sealed");

    cluster.runForJson("load", "halted_stats@1", rows);
    cluster.runForJson("apply", definitions, "--wait");
    cluster.runForJson("promote", "halted", manifest);
    assertThat(readValue("halted", manifest)).isEqualTo(45);
  }

  @Test
  void retirementThatRacesARollbackLeavesItsTarget() throws IOException {
    Path old = cluster.applyView("raced", "s");
    cluster.runForJson("push", "raced_stats@1", formatRow(7, now, 120));
    cluster.runForJson("promote", "raced", old);
    cluster.runForJson("promote", "raced", cluster.applyView("raced", "min"));
    cluster.runForJson("manifest", "revoke", Manifest.read(old).id());

    CompletableFuture<CommandResult> retirement =
        CompletableFuture.supplyAsync(() -> cluster.runCommand("generation", "retire", "raced@1"));
    CommandResult rollback = cluster.runCommand("rollback", "raced");

    retirement.join().assertFailure(1, "GENERATION_IN_USE");
    rollback.assertSuccess();
    assertThat(readValue("raced", old)).isEqualTo(120);
  }

  @Test
  void rollbackAfterAForcedRetirementIsRefused() throws IOException {
    cluster.runForJson("promote", "retired", cluster.applyView("retired", "s"));
    cluster.runForJson("promote", "retired", cluster.applyView("retired", "min"));

    cluster.runForJson("generation", "retire", "retired@1", "--force");

    cluster.runCommand("rollback", "retired").assertFailure(1, "GENERATION_NOT_MAINTAINED");
  }

  @Test
  void twoBadReleasesInARowBothRollBackToTheGoodOne() throws IOException {
    Path good = cluster.applyView("good", "s");
    cluster.runForJson("promote", "releases", good);

    for (String badView : List.of("first_bad", "second_bad")) {
      cluster.runForJson("promote", "releases", cluster.applyView(badView, "s"));
      JsonNode reply = cluster.runForJson("rollback", "releases");
      assertThat(reply.at("/deployments/0/active_manifest").asString())
          .isEqualTo(Manifest.read(good).id());
    }

    cluster.runCommand("rollback", "releases").assertFailure(1, "no earlier route");
  }

  private static double readValue(Object... selector) {
    Object[] arguments =
        Stream.of(Stream.of("get"), Stream.of(selector), Stream.of("restaurant_id=7"))
            .flatMap(part -> part)
            .toArray();
    return cluster.runForJson(arguments).at("/vectors/0/values/0").asDouble();
  }

  /** Saves the first block of a load, and fails the others. */
  private static final class FailingTarget implements LoadTarget {
    private final LoadTarget target;
    private final AtomicBoolean hasWritten = new AtomicBoolean();

    FailingTarget(LoadTarget target) {
      this.target = target;
    }

    @Override
    public CompletableFuture<WriteResult> writeBlock(byte[] rowBlock, BitSet omittedCopies) {
      if (hasWritten.getAndSet(true)) {
        return CompletableFuture.failedFuture(
            new GenlockException(ErrorCode.UNAVAILABLE, "the test fails this block"));
      }
      return CompletableFuture.completedFuture(target.writeBlock(rowBlock, omittedCopies).join());
    }

    @Override
    public SourceGeneration getSource() {
      return target.getSource();
    }

    @Override
    public List<Integer> listOlderGenerations() {
      return target.listOlderGenerations();
    }

    @Override
    public @Nullable SourceGeneration findFedSource(int number) {
      return target.findFedSource(number);
    }

    @Override
    public void scanRows(SourceGeneration source, Predicate<byte[]> consumer) {
      target.scanRows(source, consumer);
    }

    @Override
    public void previewRequest(AdminRequest<?> request) {
      target.previewRequest(request);
    }

    @Override
    public long getClusterTimeMicros() {
      return target.getClusterTimeMicros();
    }

    @Override
    public void checkCapacity(long keyCount, long byteCount, byte[] sampleRows) {
      target.checkCapacity(keyCount, byteCount, sampleRows);
    }

    @Override
    public StagedVersion beginReplace(AdminRequest.BeginReplace request) {
      return target.beginReplace(request);
    }

    @Override
    public SealLoadReply sealLoad(AdminRequest.SealLoad request) {
      return target.sealLoad(request);
    }
  }

  private static JsonNode fetchRestaurantKeyspace() {
    return cluster
        .runForJson("keyspace", "list")
        .path("keyspaces")
        .valueStream()
        .filter(keyspace -> keyspace.at("/entities/0").asString().equals("restaurant"))
        .findFirst()
        .orElseThrow();
  }
}
