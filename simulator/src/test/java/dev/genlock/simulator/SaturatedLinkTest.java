package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Four store nodes that each send 500 kB/s, and rows of 1 kB. The links carry about 1,750 reads a
 * second, or about 310 written rows, because two voters receive each with its two view rows.
 */
class SaturatedLinkTest {
  private static final int LINK_BYTES_PER_SECOND = 500_000;
  private static final String LABEL = "x".repeat(1000);
  private static final int READ_KEY_COUNT = 100;
  private static final int READER_COUNT = 200;
  private static final int STEPS_PER_SECOND = 50;

  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new ClusterShape(
              3,
              4,
              3,
              1,
              300_000,
              4_000_000,
              100_000,
              100_000,
              32 << 10,
              Duration.ofSeconds(30),
              Duration.ofSeconds(2)));
  private final List<SimulatedHost> storeHosts =
      cluster.storeServers.stream().map(Server::getHost).toList();
  private final List<FeatureReader> readers = new ArrayList<>();
  private final Set<String> evictedIds = new TreeSet<>();
  private GenlockClient writingClient;
  private SourceWriter writer;
  private long nextKey;
  private int readCount;

  /** The latency of each successful call, and the error of each other one. */
  private record Outcomes(List<Long> latencyMillis, List<ErrorCode> errors) {
    Outcomes() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    int getSuccessCount() {
      return latencyMillis.size();
    }

    Set<ErrorCode> getErrorCodes() {
      return Set.copyOf(errors);
    }
  }

  private record Phase(Outcomes reads, Outcomes writes) {}

  @BeforeEach
  void openClientsAndCapLinks() {
    Duration interval = Duration.ofSeconds(1);
    Scenario scenario =
        new Scenario(
            new ScenarioSchema("sim"), new ScenarioSettings(1, interval, interval, interval));
    awaitResult(scenario.startIdleOperator(cluster.startCaller("operator", _ -> {})));
    writingClient = cluster.startCaller("writer", _ -> {}).client();
    writer = awaitResult(writingClient.openWriterAsync("sim_user_stats", 1, "job-1"));
    awaitResult(writer.writeAsync(createRows(READ_KEY_COUNT)));
    while (readers.size() < READER_COUNT) {
      GenlockClient client = cluster.startCaller("reader-" + readers.size(), _ -> {}).client();
      readers.add(awaitResult(client.openViewReaderAsync("sim_orders", 1)));
    }
    storeHosts.forEach(host -> cluster.network.capLink(host, LINK_BYTES_PER_SECOND));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
    assertThat(scheduler.getFailure()).isNull();
  }

  @Test
  void excessWritesAreRefusedAndReadsContinue() {
    Phase start = offerLoad(100, 3000, 25);
    Phase overload = offerLoad(100, 3000, 30);
    offerLoad(100, 0, 10);
    Phase recovered = offerLoad(100, 50, 2);

    assertThat(evictedIds).isEmpty();
    assertThat(start.reads.getErrorCodes()).isEmpty();
    assertThat(overload.reads.getErrorCodes()).isEmpty();
    assertThat(overload.writes.getErrorCodes()).containsExactly(ErrorCode.OVERLOADED);
    assertThat(overload.writes.getSuccessCount()).isGreaterThan(30 * 190);
    assertThat(recovered.writes.getErrorCodes()).isEmpty();
  }

  @Test
  void suddenReadOverloadLeavesCapacityForWrites() {
    offerLoad(500, 50, 3);
    Phase overload = offerLoad(8000, 50, 15);
    offerLoad(500, 50, 3);
    Phase recovered = offerLoad(500, 50, 3);

    assertThat(evictedIds).isEmpty();
    assertThat(overload.writes.getSuccessCount()).isEqualTo(15 * 50);
    assertThat(Collections.max(overload.writes.latencyMillis)).isLessThan(4000);
    assertThat(overload.reads.getSuccessCount()).isGreaterThan(15 * 1000);
    assertThat(recovered.reads.getErrorCodes()).isEmpty();
  }

  @Test
  void loadThatOutlastsTheWriteTimeoutSavesEveryRow() {
    CompletableFuture<Void> load = writer.writeAsync(createRows(9000), WriteKind.LOAD);

    Phase phase = offerLoad(100, 0, 50);

    assertThat(load).isCompleted();
    assertThat(evictedIds).isEmpty();
    assertThat(phase.reads.getErrorCodes()).isEmpty();
    assertThat(
            LongStream.range(0, nextKey)
                .filter(
                    key ->
                        awaitResult(readers.getFirst().getVectorAsync(Map.of("sim_user_id", key)))
                                .getStatus(0)
                            == FeatureStatus.NOT_FOUND))
        .isEmpty();
  }

  enum Copy {
    MOVE,
    CATCH_UP,
    RESHARD
  }

  @ParameterizedTest
  @EnumSource
  void copyOfShardsEvictsNoStore(Copy copy) {
    checkCopy(
        copy,
        90,
        () -> {
          while (nextKey < 6000) {
            awaitResult(writer.writeAsync(createRows(100)));
          }
        });
  }

  @Test
  void catchUpWithALargeLoadEndsWithinAMinute() {
    checkCopy(Copy.CATCH_UP, 60, this::writeLargeLoad);
  }

  @Test
  @ExpectedToFail(value = "paced-copy-is-slow", withExceptions = AssertionError.class)
  void reshardOfALargeLoadEndsWithinAMinute() {
    checkCopy(Copy.RESHARD, 60, this::writeLargeLoad);
  }

  @Test
  void reshardOfALargeLoadIsNotStarvedByItsRetransmissions() {
    checkCopy(Copy.RESHARD, 100, this::writeLargeLoad);
  }

  private void writeLargeLoad() {
    awaitResult(writer.writeAsync(createRows(12_000), WriteKind.LOAD));
  }

  private void checkCopy(Copy copy, int durationSeconds, Runnable writeRows) {
    storeHosts.forEach(host -> cluster.network.capLink(host, 1000 * LINK_BYTES_PER_SECOND));
    SimulatedStoreServer joiner = cluster.storeServers.getFirst();
    if (copy == Copy.CATCH_UP) {
      joiner.getHost().stopProcess(false);
    }
    writeRows.run();
    offerLoad(0, 0, 1);
    evictedIds.clear();
    storeHosts.forEach(host -> cluster.network.capLink(host, LINK_BYTES_PER_SECOND));
    int keyspaceId =
        cluster.getImage().sources().values().stream()
            .filter(source -> source.definition().name().equals("sim_user_stats"))
            .findFirst()
            .orElseThrow()
            .keyspaceId();

    switch (copy) {
      case MOVE ->
          awaitResult(writingClient.callAdminAsync(new AdminRequest.DrainNode("store-1", false)));
      case CATCH_UP -> {
        joiner.start();
        while (!cluster.getImage().isLive("store-1")) {
          scheduler.runUntil(scheduler.getNowNanos() + 1_000_000);
        }
      }

      case RESHARD -> new RandomPlacement(cluster).startReshard(keyspaceId, 12);
    }
    Phase phase = offerLoad(100, 50, durationSeconds);

    assertThat(evictedIds).isEmpty();
    assertThat(phase.writes.getErrorCodes()).isEmpty();
    NodesReply.ShardHealth shards =
        awaitResult(writingClient.callAdminAsync(new AdminRequest.GetNodes())).shards();
    assertThat(shards.movingCount() + shards.underReplicatedCount()).isZero();
  }

  @Test
  void nodeThatIsCutOffFromItsPeersDuringAnOverloadIsRemoved() {
    offerLoad(8000, 50, 10);
    for (SimulatedHost peer : storeHosts) {
      cluster.network.cut(storeHosts.getFirst(), peer, TimeUnit.MINUTES.toNanos(1), true);
      cluster.network.cut(peer, storeHosts.getFirst(), TimeUnit.MINUTES.toNanos(1), true);
    }

    offerLoad(8000, 50, 6);

    assertThat(evictedIds).containsExactly(storeHosts.getFirst().getName());
  }

  @Test
  void lastingLatencyIsNotMistakenForCongestion() {
    for (SimulatedHost from : storeHosts) {
      for (SimulatedHost to : storeHosts) {
        cluster.network.slowDown(
            from, to, TimeUnit.MINUTES.toNanos(1), TimeUnit.MILLISECONDS.toNanos(75));
      }
    }

    offerLoad(1000, 0, 10);
    Phase adapted = offerLoad(1000, 0, 5);

    assertThat(adapted.reads.getErrorCodes()).isEmpty();
  }

  @Test
  void pausedPeersCauseNoRefusals() {
    storeHosts.forEach(host -> cluster.network.capLink(host, 1000 * LINK_BYTES_PER_SECOND));
    offerLoad(4000, 0, 2);
    storeHosts
        .subList(0, 2)
        .forEach(host -> host.findProcess().pause(TimeUnit.MILLISECONDS.toNanos(700)));

    Phase phase = offerLoad(4000, 0, 4);

    assertThat(phase.reads.getErrorCodes()).isEmpty();
  }

  private Phase offerLoad(int readsPerSecond, int rowsPerSecond, int seconds) {
    Phase phase = new Phase(new Outcomes(), new Outcomes());
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int i = 0; i < readsPerSecond / STEPS_PER_SECOND; i++, readCount++) {
        Map<String, Long> key =
            Map.of("sim_user_id", (long) (readCount + readCount / READER_COUNT) % READ_KEY_COUNT);
        recordOutcome(readers.get(readCount % READER_COUNT).getVectorAsync(key), phase.reads);
      }
      for (int i = 0; i < rowsPerSecond / STEPS_PER_SECOND; i++) {
        recordOutcome(writer.writeAsync(createRows(1)), phase.writes);
      }
      scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND);
      cluster.getImage().nodes().values().stream()
          .filter(node -> !node.live())
          .forEach(node -> evictedIds.add(node.id()));
    }
    return phase;
  }

  private void recordOutcome(CompletableFuture<?> call, Outcomes outcomes) {
    long startNanos = scheduler.getNowNanos();
    var _ =
        call.whenComplete(
            (_, error) -> {
              if (error == null) {
                outcomes.latencyMillis.add(
                    TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos() - startNanos));
              } else {
                Throwable cause = error instanceof CompletionException ? error.getCause() : error;
                outcomes.errors.add(((GenlockException) cause).getCode());
              }
            });
  }

  private List<Map<String, Object>> createRows(int rowCount) {
    return Stream.generate(
            () ->
                Map.<String, Object>of(
                    "sim_user_id",
                    nextKey++,
                    "event_time",
                    Timestamps.toInstant(writingClient.getClusterTimeMicros()),
                    "amount",
                    1L,
                    "divisor",
                    1L,
                    "label",
                    LABEL))
        .limit(rowCount)
        .toList();
  }

  private <T> T awaitResult(CompletableFuture<T> call) {
    for (int millis = 0; millis < 30_000 && !call.isDone(); millis++) {
      scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(1));
    }
    assertThat(call).isCompleted();
    return call.join();
  }
}
