package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.roster.ClusterSummary;
import dev.genlock.simulator.machine.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks that no read fails while the voters are healthy. The registry plans the cells, and the
 * replicas' links are capped. The property {@code cell.seeds} sets the number of random runs.
 */
class CellAvailabilityTest extends DelayedClusterFixture {
  private static final int VOTER_COUNT = 3;
  private static final int REPLICA_COUNT = 3;
  private static final int LARGE_ROW_COUNT = 10_000;
  private static final String LARGE_TEXT = "x".repeat(1000);
  private static final long LINK_BYTES_PER_SECOND = 2 << 20;

  private enum Event {
    CRASH,
    PAUSE,
    CUT_FROM_STORES,
    CUT_FROM_CLIENT,
    DRAIN,
    ADD_NODE,
    PROMOTION,
    RESHARD
  }

  private final Map<FeatureReader, String> expectedTexts = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();
  private final List<CompletableFuture<?>> reads = new ArrayList<>();
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("cell.seeds", 5));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noReadFailsWhileTheVotersAreHealthy(long seed) {
    scheduler = new Scheduler(seed, null);
    shardLoopCount = (int) (seed % 3);
    formCells(4);

    for (int count = 0; count < 6; count++) {
      startEvent(Event.values()[random.nextInt(Event.values().length)]);
      readForMillis(random.nextInt(200, 5000));
    }

    assertNoReadFailed();
  }

  @Test
  void promotionEndsAfterACopyThatDelaysNoClosure() {
    formCells(16);
    double refusalCount = countRefusals();

    CompletableFuture<?> promotion = promoteAsync("eta", createManifest("large"));
    readUntil(promotion::isDone);

    assertThat(promotion).isCompleted();
    assertThat(listReplicas()).allMatch(store -> store.getTableBytes() > LARGE_ROW_COUNT * 1000L);
    assertThat(countRefusals()).isEqualTo(refusalCount);
    assertNoReadFailed();
  }

  @Test
  void reshardThatFillsTheLinksOfTheReplicasEndsAndFailsNoRead() {
    formCells(2);

    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(12, CacheMode.CELLS)));
    runUntil(() -> cluster.getImage().keyspaces().get(1).reshard() != null);
    readUntil(() -> hasDelayedReaders(REPLICA_COUNT));

    assertNoReadFailed();
  }

  @Test
  void votersAnswerUntilTheReserveIsReplaced() {
    formCells(2);

    findReserve().crash(false, CUT_NANOS);
    readForMillis(8000);

    assertNoReadFailed();
  }

  @Test
  void replicaThatIsCutFromTheVotersIsUnlistedUntilItReturns() {
    formCells(2);
    SimulatedStoreServer reserve = findReserve();

    cutFromStores(reserve, DOWN_NANOS);
    readForMillis(7000);

    assertThat(hasDelayedReaders(REPLICA_COUNT - 1)).isTrue();
    assertThat(ClusterSummary.countShards(cluster.getImage()).underReplicatedCount()).isEqualTo(2);
    readUntil(() -> hasDelayedReaders(REPLICA_COUNT));
    assertNoReadFailed();
  }

  @Test
  void shardIsUnderReplicatedUntilARestartedReplicaHasItsRows() {
    formCells(2);
    SimulatedStoreServer reserve = findReserve();

    reserve.crash(false, 0);
    readForMillis(1500);
    readUntil(() -> ClusterSummary.countShards(cluster.getImage()).underReplicatedCount() == 0);

    assertThat(reserve.getTableBytes()).isGreaterThan(LARGE_ROW_COUNT * 1000L);
    assertNoReadFailed();
  }

  /** Forms two cells of one replica, which lack the source {@code large}, and a reserve of one. */
  private void formCells(int shardCount) {
    batchBytes = 64 << 10;
    startCluster(VOTER_COUNT + REPLICA_COUNT);
    random = scheduler.splitRandom();
    SourceWriter largeWriter = createSource("large");
    awaitResult(largeWriter.writeAsync(createRows(0, LARGE_ROW_COUNT, LARGE_TEXT)));
    Manifest manifest = createManifest("orders");
    awaitResult(promoteAsync("eta", manifest));
    expectedTexts.put(awaitResult(client.openReaderAsync("eta", manifest)), "value");
    expectedTexts.put(awaitResult(client.openViewReaderAsync("large_view", 1)), LARGE_TEXT);
    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(shardCount, CacheMode.CELLS)));
    readUntil(() -> hasDelayedReaders(REPLICA_COUNT));
    readUntil(
        () ->
            cluster.getImage().cells().size() == 2
                && cluster.getImage().cells().values().stream()
                    .noneMatch(cell -> cell.getTargetSources(1).isAll()));
    readForMillis(1000);
    listReplicas().forEach(this::capLink);
  }

  private void startEvent(Event event) {
    long durationNanos = random.nextLong(DOWN_NANOS);
    List<SimulatedStoreServer> stores =
        listReplicas().stream()
            .filter(store -> store.getHost().findProcess() != null && random.nextBoolean())
            .toList();
    switch (event) {
      case CRASH -> stores.forEach(store -> store.crash(random.nextBoolean(), durationNanos));
      case PAUSE -> stores.forEach(store -> store.getHost().findProcess().pause(durationNanos));
      case CUT_FROM_STORES -> stores.forEach(store -> cutFromStores(store, durationNanos));
      case CUT_FROM_CLIENT ->
          stores.forEach(
              store ->
                  cluster.network.cut(
                      store.getHost(), cluster.clientHosts.getFirst(), durationNanos, true));
      case DRAIN ->
          stores.forEach(
              store ->
                  client.callAdminAsync(
                      new AdminRequest.DrainNode(store.getHost().getName(), false)));
      case ADD_NODE -> {
        cluster.addStoreServer();
        SimulatedStoreServer added = cluster.storeServers.getLast();
        added.warmupNanos = durationNanos;
        capLink(added);
      }
      case PROMOTION -> {
        Manifest manifest = createManifest("large");
        promoteAsync("eta", manifest)
            .thenCompose(_ -> client.openReaderAsync("eta", manifest))
            .thenAccept(promoted -> expectedTexts.put(promoted, LARGE_TEXT));
      }
      case RESHARD ->
          client.callAdminAsync(
              new AdminRequest.PinKeyspace(
                  1, new Keyspace.Pin(random.nextInt(1, 13), CacheMode.CELLS)));
    }
  }

  private void capLink(SimulatedStoreServer store) {
    cluster.network.capIncomingLink(store.getPeerAddress(), LINK_BYTES_PER_SECOND);
  }

  private void cutFromStores(SimulatedStoreServer store, long durationNanos) {
    for (SimulatedStoreServer peer : cluster.storeServers) {
      if (!peer.equals(store)) {
        cluster.network.cut(peer.getHost(), store.getHost(), durationNanos, true);
      }
    }
  }

  /** Returns the nodes that no shard has or needs as a voter. */
  private List<SimulatedStoreServer> listReplicas() {
    return cluster.storeServers.stream()
        .filter(
            store -> {
              String nodeId = store.getHost().getName();
              return cluster.getImage().rosters().values().stream()
                  .noneMatch(
                      roster ->
                          roster.findVoter(nodeId) != null
                              || roster.target().voters().contains(nodeId));
            })
        .toList();
  }

  private SimulatedStoreServer findReserve() {
    List<String> memberIds =
        cluster.getImage().cells().values().stream()
            .map(Cell::nodeIds)
            .flatMap(List::stream)
            .toList();
    return listReplicas().stream()
        .filter(store -> !memberIds.contains(store.getHost().getName()))
        .findFirst()
        .orElseThrow();
  }

  private Manifest createManifest(String source) {
    return callAdmin(new AdminRequest.CreateManifest(List.of(source + "_view@1:*"), false));
  }

  private CompletableFuture<?> promoteAsync(String deployment, Manifest manifest) {
    return client.callAdminAsync(
        new AdminRequest.PromoteDeployments(Map.of(deployment, manifest.id()), 0.0));
  }

  private double countRefusals() {
    return cluster.storeServers.stream()
        .mapToDouble(store -> store.getCount("genlock.store.refusals", "code", "NOT_READER"))
        .sum();
  }

  private void readUntil(BooleanSupplier condition) {
    for (int millis = 0; !condition.getAsBoolean(); millis += 100) {
      assertThat(millis).isLessThan(90_000);
      readForMillis(100);
    }
  }

  /** Reads through each reader every 50 ms, and keeps writing a tenth of the keys. */
  private void readForMillis(int millis) {
    for (int step = 0; step < millis / 50; step++) {
      writer.writeAsync(createRows(0, KEY_COUNT / 10, "value"));
      expectedTexts.forEach(this::startRead);
      runForMillis(50);
    }
  }

  private void startRead(FeatureReader source, String expectedText) {
    long startMillis = scheduler.getNowNanos() / 1_000_000;
    reads.add(
        source
            .getVectorAsync(Map.of("id", random.nextInt(KEY_COUNT)))
            .handle(
                (vector, error) ->
                    (error == null && expectedText.equals(vector.getValue(0)))
                        || failures.add(
                            startMillis + " ms: " + Objects.toString(error, "a wrong value"))));
  }

  private void assertNoReadFailed() {
    reads.forEach(this::awaitResult);
    assertThat(failures).isEmpty();
  }
}
