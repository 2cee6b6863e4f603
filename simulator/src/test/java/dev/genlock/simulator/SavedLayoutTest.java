package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A salvage reads the saved layout, so a change must not take effect before a node has saved it.
 */
class SavedLayoutTest extends SourceClusterFixture {
  @Test
  void servedDataVersionIsSaved() {
    startCluster(3);
    replaceRows();

    int tableId = cluster.getImage().sources().get(1).getServedVersion().tableId();
    assertThat(findNewestSavedImage().sources().values())
        .anyMatch(source -> source.findVersion(tableId) != null);
  }

  @Test
  void executedErasureIsSaved() {
    startCluster(3);
    ErasureReply erasure = callAdmin(new AdminRequest.Erase(Map.of("customer", List.of("1"))));
    awaitResult(client.getErasureClient().whenReached(erasure, ErasureReply.State.EXECUTED));

    assertThat(findNewestSavedImage().erasures()).hasSize(1);
  }

  @Test
  void votersOfAMovedShardAreSaved() {
    startCluster(4);
    callAdmin(new AdminRequest.DrainNode("store-1", false));
    runUntil(() -> getStore(1).getDisk().listContents().isEmpty());

    assertThat(findNewestSavedImage().rosters().values())
        .isNotEmpty()
        .allMatch(roster -> roster.findVoter("store-1") == null);
  }

  @Test
  void newVoterHasSavedItsMembershipBeforeItCommitsAWrite() {
    startCluster(3);
    cluster.addStoreServer();
    runUntil(
        () ->
            cluster.getImage().rosters().values().stream()
                .anyMatch(roster -> roster.primary().equals("store-4")));

    awaitResult(writeAllKeys());

    ClusterImage saved = getStore(4).getSavedImage();
    assertThat(cluster.getImage().rosters().values())
        .filteredOn(roster -> roster.primary().equals("store-4"))
        .isNotEmpty()
        .allMatch(roster -> saved.rosters().get(roster.shardId()).findVoter("store-4") != null);
  }

  @Test
  void writtenSourceIsSaved() {
    startCluster(3);

    awaitResult(createSource("refunds").writeAsync(createRows(0, 1, "value")));

    assertThat(findNewestSavedImage().sources()).hasSize(2);
  }

  @Test
  void retirementOfASourceIsSavedBeforeTheNextEntry() {
    startCluster(3);
    replaceRows();
    callAdmin(new AdminRequest.RetireView("orders_view", 1, true));
    runForMillis(10_000);
    List<Double> commitCounts = listCommitCounts();

    var _ = client.callAdminAsync(new AdminRequest.RetireSource("orders", 1, true));
    runUntil(() -> !listCommitCounts().equals(commitCounts));

    assertThat(findNewestSavedImage().sources()).isEmpty();
  }

  @Test
  void nodeThatCannotSaveTheLayoutIsExcluded() {
    changeLayoutWithStalledDisks(List.of(1));

    assertThat(cluster.getImage().isLive("store-1")).isFalse();
  }

  @Test
  void zoneThatCannotSaveTheLayoutIsExcluded() {
    changeLayoutWithStalledDisks(List.of(1, 4));
    runForMillis(4000);

    assertThat(List.of("store-1", "store-4")).noneMatch(cluster.getImage()::isLive);
  }

  @Test
  void noNodeIsExcludedIfAllDisksHang() {
    changeLayoutWithStalledDisks(List.of(1, 2, 3, 4));
    runForMillis(4000);

    assertThat(cluster.getImage().nodes().keySet()).allMatch(cluster.getImage()::isLive);
  }

  private void changeLayoutWithStalledDisks(List<Integer> storeNumbers) {
    startCluster(4);
    callAdmin(new AdminRequest.RetireView("orders_view", 1, true));
    runForMillis(10_000);
    storeNumbers.forEach(number -> getStore(number).getDisk().stall(CUT_NANOS));

    callAdmin(
        new AdminRequest.Apply(
            List.of(
                new AdminRequest.DefinitionFile(
                    "a.yaml",
                    """
      entities: [{name: customer, key: id, type: int64}]
      sources:
        - {name: orders, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, retention: 30d, columns: [{name: text, type: string}]}
      """))));
    runForMillis(5000);
  }

  private List<Double> listCommitCounts() {
    return cluster.storeServers.stream()
        .map(store -> store.getCount("genlock.store.commits"))
        .toList();
  }

  private ClusterImage findNewestSavedImage() {
    return cluster.storeServers.stream()
        .map(SimulatedStoreServer::getSavedImage)
        .max(Comparator.comparingLong(ClusterImage::epoch))
        .orElseThrow();
  }
}
