package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceSet;
import dev.genlock.core.image.TableDelta;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.state.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nine replicas form two cells and a reserve. Search has both cells, and eta and fraud one. */
class CellTest extends DelayedClusterFixture {
  private static final int REPLICA_COUNT = 9;

  enum CellFault {
    PAUSED,
    CUT_FROM_STORES,
    CUT_FROM_CLIENT
  }

  private FeatureReader etaReader;
  private FeatureReader fraudReader;

  @BeforeEach
  void formCells() {
    visibility = visibility.withMaxFanOut(2);
    startDelayedCluster(2 * REPLICA_COUNT, REPLICA_COUNT);
    for (String name : List.of("trips", "ratings", "clicks")) {
      awaitResult(createSource(name).writeAsync(createRows(0, KEY_COUNT, name)));
    }
    etaReader = promoteAndOpen("eta", "orders");
    fraudReader = promoteAndOpen("fraud", "trips");
    pinCaches(CacheMode.CELLS);
    readFor(1000, promoteAndOpen("search", "clicks"), "clicks");
    runUntil(() -> cluster.getImage().cells().size() == 2);
    runUntil(() -> listCells().stream().noneMatch(cell -> cell.getTargetSources(1).isAll()));
    runForMillis(1000);
  }

  @Test
  void cellHoldsAndAnswersOnlyTheSourcesOfItsDeployments() {
    assertThat(findCells("eta")).hasSize(1).doesNotContainAnyElementsOf(findCells("fraud"));
    Cell cell = findCells("eta").getFirst();
    assertThat(cell.getTargetSources(1)).isEqualTo(createSet("clicks", "orders"));
    assertThat(cell.nodeIds().stream().map(id -> cluster.getImage().nodes().get(id).zone()))
        .hasSize(3)
        .doesNotHaveDuplicates();

    readFor(1000, etaReader, "value");
    readFor(1000, fraudReader, "trips");
    readFor(1000, awaitResult(client.openViewReaderAsync("ratings_view", 1)), "ratings");

    assertThat(countRefusals()).isZero();
  }

  @Test
  void forcedRecoveryContinuesFromAReplicaWithAllSources() {
    recoverFromEmptyVoters();
    runForMillis(20_000);

    readFor(1000, etaReader, "value");
    readFor(1000, fraudReader, "trips");
    readFor(1000, awaitResult(client.openViewReaderAsync("ratings_view", 1)), "ratings");
  }

  @Test
  void promotionWaitsForItsSourceAndRollbackFindsTheOldOne() {
    FeatureReader promoted = promoteAndOpen("eta", "ratings");
    assertThat(findCells("eta").getFirst().getServedSources(1))
        .isEqualTo(createSet("clicks", "orders", "ratings"));
    readFor(1000, promoted, "ratings");
    callAdmin(new AdminRequest.RevokeManifest(etaReader.getManifest().id(), null, true));
    runForMillis(20_000);

    assertThat(findCells("eta").getFirst().getTargetSources(1))
        .isEqualTo(createSet("clicks", "orders", "ratings"));
    assertThat(countRefusals()).isZero();
  }

  @Test
  void rollbackAfterRepinningAndAPromotionWithAPausedMemberIsNotRefused() {
    pinCaches(CacheMode.DELAYED);
    readFor(500, etaReader, "value");
    pinCaches(CacheMode.CELLS);
    String memberId = findCells("eta").getFirst().nodeIds().getFirst();
    cluster.storeServers.stream()
        .filter(store -> store.getHost().getName().equals(memberId))
        .forEach(store -> store.getHost().findProcess().pause(DOWN_NANOS));
    readFor(1000, promoteAndOpen("eta", "ratings"), "ratings");
    readFor(35_000, fraudReader, "trips");
    callAdmin(new AdminRequest.Rollback(List.of("eta"), null, null, false, false, null));

    readFor(1000, etaReader, "value");
    assertThat(countRefusals()).isZero();
  }

  @Test
  void busyDeploymentGetsEveryCell() {
    List<Map<String, Object>> keys = createKeys(KEY_COUNT);
    for (int count = 0; count < 200; count++) {
      awaitResult(etaReader.getVectorsAsync(keys));
    }
    runUntil(() -> findCells("eta").size() == 2);
    offerLoad(6000, 0);
    readFor(1000, etaReader, "value");

    assertThat(listCells())
        .allMatch(cell -> cell.getServedSources(1).containsAll(createSet("orders")));
    assertThat(countRefusals()).isZero();
  }

  @Test
  void reserveAnswersWhileACellIsDown() {
    List<String> nodeIds = findCells("eta").getFirst().nodeIds();
    cluster.storeServers.stream()
        .filter(store -> nodeIds.contains(store.getHost().getName()))
        .forEach(store -> store.crash(false, DOWN_NANOS / 2));

    readFor(12_000, etaReader, "value");

    assertThat(hasDelayedReaders(REPLICA_COUNT)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void reserveAnswersBeforeTheRegistryNoticesAFaultOfACell(CellFault fault) {
    readFor(1000, etaReader, "value");
    List<String> nodeIds = findCells("eta").getFirst().nodeIds();
    for (SimulatedStoreServer store : cluster.storeServers) {
      if (nodeIds.contains(store.getHost().getName())) {
        switch (fault) {
          case PAUSED -> store.getHost().findProcess().pause(DOWN_NANOS);
          case CUT_FROM_STORES -> cutFromPeers(store);
          case CUT_FROM_CLIENT -> cutLink(store.getHost(), cluster.clientHosts.getFirst());
        }
      }
    }

    assertThat(readFor(3000, etaReader, "value")).isLessThan(100);
  }

  @Test
  void replicaThatLacksASourceRefusesIt() {
    dropSourcesOfEta();

    readFor(5000, etaReader, "value");

    assertThat(countRefusals()).isPositive();
    assertThat(findCells("eta").getFirst().getTargetSources(1))
        .isEqualTo(createSet("clicks", "orders"));
  }

  @Test
  void pinToDelayedDissolvesTheCellsWithoutARefusal() {
    pinCaches(CacheMode.DELAYED);
    readFor(8000, fraudReader, "trips");

    assertThat(listCells()).isEmpty();
    assertThat(countRefusals()).isZero();
  }

  /** Each change overlaps the cell's copy of the source, and is checked when the copy has ended. */
  @Test
  void copiedSourceHasTheChangesThatOverlappedTheCopy() {
    int keyCount = 2000;
    awaitResult(writer.writeAsync(createRows(0, keyCount, "value")));
    List<Object> expected = new ArrayList<>(Collections.nCopies(keyCount, "value"));

    checkCopyDuring(
        () -> replaceRows(getNow(), 1.0), Collections.nCopies(keyCount, FeatureStatus.NOT_FOUND));
    checkCopyDuring(
        () ->
            awaitResult(
                client
                    .getDataVersionClient()
                    .rollBackAsync(
                        new AdminRequest.RollBackSource("orders", 1, null), AdminOptions.DEFAULT)),
        expected);
    expected.set(7, FeatureStatus.NOT_FOUND);
    checkCopyDuring(
        () ->
            awaitResult(
                client
                    .getErasureClient()
                    .eraseAsync(
                        new AdminRequest.Erase(Map.of("customer", List.of("7"))),
                        AdminOptions.DEFAULT)),
        expected);
    checkCopyDuring(
        () -> {
          callAdmin(new AdminRequest.ReshardKeyspace(1, 2));
          runUntil(() -> hasDelayedReaders(REPLICA_COUNT));
        },
        expected);
  }

  private void checkCopyDuring(Runnable change, List<?> expected) {
    double copyCount = sumCounts("genlock.store.source.copies");
    dropSourcesOfEta();
    runUntil(() -> findCells("eta").getFirst().getTargetSources(1).equals(createSet()));
    runUntil(() -> !findCells("eta").getFirst().getTargetSources(1).equals(createSet()));
    change.run();
    List<Map<String, Object>> keys = createKeys(expected.size());
    for (int round = 0; round < 8; round++) {
      FeatureBatch batch = awaitResult(etaReader.getVectorsAsync(keys));
      assertThat(IntStream.range(0, keys.size()).mapToObj(batch::getVector))
          .extracting(vector -> EventClusterFixture.listValues(vector).getFirst())
          .isEqualTo(expected);
      runForMillis(250);
    }
    assertThat(sumCounts("genlock.store.source.copies")).isGreaterThan(copyCount);
  }

  /** The registry restores the target with its next plan. */
  private void dropSourcesOfEta() {
    Cell cell = findCells("eta").getFirst();
    Cell emptied =
        new Cell(
            cell.id(),
            0,
            cell.nodeIds(),
            cell.deployments(),
            Map.of(1, createSet()),
            cell.servedSources());
    cluster.submitCommand(
        new Command.SetCells(new TableDelta<Integer, Cell>(List.of(emptied), List.of())));
  }

  private static List<Map<String, Object>> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(key -> Map.<String, Object>of("id", key)).toList();
  }

  private void pinCaches(CacheMode mode) {
    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(null, mode)));
  }

  private FeatureReader promoteAndOpen(String deployment, String source) {
    Manifest manifest =
        callAdmin(new AdminRequest.CreateManifest(List.of(source + "_view@1:*"), false));
    callAdmin(new AdminRequest.PromoteDeployments(Map.of(deployment, manifest.id()), 0.0));
    return awaitResult(client.openReaderAsync(deployment, manifest));
  }

  /** Returns the duration of the slowest read, in milliseconds. */
  private long readFor(int millis, FeatureReader source, String expectedText) {
    List<CompletableFuture<Long>> durations = new ArrayList<>();
    List<CompletableFuture<Object>> values = new ArrayList<>();
    for (int step = 0; step < millis / 20; step++) {
      values.add(
          source
              .getVectorAsync(Map.of("id", step % KEY_COUNT))
              .thenApply(vector -> vector.getValue(0)));
      durations.add(measure(values.getLast()));
      runForMillis(20);
    }
    assertThat(values.stream().map(this::awaitResult)).containsOnly(expectedText);
    return awaitMaximum(durations);
  }

  private double countRefusals() {
    return sumCounts("genlock.store.refusals", "code", "UNAVAILABLE");
  }

  private double sumCounts(String counterName, String... tags) {
    return cluster.storeServers.stream()
        .mapToDouble(store -> store.getCount(counterName, tags))
        .sum();
  }

  private SourceSet createSet(String... names) {
    return SourceSet.of(
        cluster.getImage().sources().values().stream()
            .filter(source -> List.of(names).contains(source.definition().name()))
            .mapToInt(source -> source.id()));
  }

  private List<Cell> listCells() {
    return List.copyOf(cluster.getImage().cells().values());
  }

  private List<Cell> findCells(String deployment) {
    return listCells().stream().filter(cell -> cell.deployments().contains(deployment)).toList();
  }
}
