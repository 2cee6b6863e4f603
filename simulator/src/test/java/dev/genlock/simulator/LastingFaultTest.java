package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.simulator.machine.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The healthy majority must serve, and repair itself, while one fault lasts. */
class LastingFaultTest extends SourceClusterFixture {
  @Test
  void coldRecoveryExcludesAnUnreachableMember() {
    startCluster(3);
    cluster.storeServers.forEach(store -> store.crash(false, 1_000_000_000));
    cutFromPeers(getStore(3));
    runForMillis(20_000);

    assertWritesSucceedWithin(20_000);
  }

  @Test
  void registryLeaderThatNoStoreReachesIsReplaced() {
    startCluster(3);
    SimulatedHost leader = cluster.consensus.findLeaderHost();
    cluster.storeServers.forEach(store -> cutLink(store.getHost(), leader));
    runForMillis(10_000);

    assertWritesSucceedWithin(10_000);
  }

  @Test
  void registryLeaderThatMostStoresCannotReachIsReplaced() {
    assertWritesAfterCuttingTheLeaderFromThreeStores(2);
  }

  @Test
  void registryLeaderThatHalfOfTheStoresCannotReachIsReplaced() {
    assertWritesAfterCuttingTheLeaderFromThreeStores(3);
  }

  /** The three nodes hold all replicas, and the added ones reach the leader. */
  private void assertWritesAfterCuttingTheLeaderFromThreeStores(int addedStoreCount) {
    startCluster(3);
    SimulatedHost leader = cluster.consensus.findLeaderHost();
    cluster.storeServers.forEach(store -> cutLink(store.getHost(), leader));
    for (int count = 0; count < addedStoreCount; count++) {
      cluster.addStoreServer(cluster.registryAddresses);
    }
    runForMillis(10_000);

    assertWritesSucceedWithin(10_000);
  }

  @Test
  void registryLeaderWhoseDiskHangsIsReplaced() {
    startCluster(3);
    cluster.consensus.hangDisk(cluster.consensus.findLeaderHost());
    runForMillis(4000);
    assertWritesSucceedWithin(1000);
  }

  /** The leader keeps asking the store nodes about the purge, which needs no commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void registryLeaderThatCannotCommitDuringAnErasureIsReplaced(boolean isCutOff) {
    startCluster(4);
    getStore(4).getHost().stopProcess(false);
    runForMillis(3000);
    callAdmin(new AdminRequest.Erase(Map.of("customer", List.of("1"))));
    runForMillis(5000);

    SimulatedHost leader = cluster.consensus.findLeaderHost();
    if (isCutOff) {
      cluster.registryServers.forEach(voter -> cutLink(leader, voter.getHost()));
    } else {
      cluster.consensus.hangDisk(leader);
    }
    runForMillis(4000);

    assertWritesSucceedWithin(1000);
  }

  @Test
  void stoppedStoresCauseNoElection() {
    startCluster(3);
    long electionCount = scheduler.getCounters().get("consensus.election");
    cluster.storeServers.forEach(store -> store.getHost().stopProcess(true));
    runForMillis(30_000);
    assertThat(scheduler.getCounters()).containsEntry("consensus.election", electionCount);
  }

  @Test
  void restartOfMostStoresCausesNoElection() {
    assertRestartCausesNoElection();
  }

  @Test
  void restartOfMostStoresCausesNoElectionAmongFiveVoters() {
    registryNodeCount = 5;
    assertRestartCausesNoElection();
  }

  /** The leader defers the registrations until it can tell whether the third node has failed. */
  private void assertRestartCausesNoElection() {
    startCluster(3);
    long electionCount = scheduler.getCounters().get("consensus.election");
    getStore(1).crash(true, 0);
    getStore(2).crash(true, 0);
    getStore(3).getHost().stopProcess(true);

    assertWritesSucceedWithin(10_000);
    assertThat(scheduler.getCounters()).containsEntry("consensus.election", electionCount);
  }

  @Test
  void registryLeaderWhoseDiskHangsWhileAllStoresRestartIsReplaced() {
    startCluster(3);
    cluster.storeServers.forEach(store -> store.crash(true, 500_000_000));
    runForMillis(400);
    cluster.consensus.hangDisk(cluster.consensus.findLeaderHost());

    assertWritesSucceedWithin(10_000);
  }

  /** The ways in which a node that reaches the registry can be lost to its peers. */
  enum PeerCut {
    BOTH_DIRECTIONS,
    INBOUND,
    OUTBOUND,
    PEER_PORT
  }

  @ParameterizedTest
  @EnumSource
  void majorityServesAfterARestartWithAnUnreachableMember(PeerCut cut) {
    startCluster(3);
    cluster.storeServers.forEach(store -> store.crash(false, 1_000_000_000));
    cutFromPeers(getStore(3), cut);
    runForMillis(20_000);
    assertWritesSucceedWithin(1000);
  }

  /** Store-3 has the only intact disk when the cold recoveries begin, so it runs all of them. */
  @ParameterizedTest
  @EnumSource
  void majorityWithAnEmptyDiskServesAfterARestartWithAnUnreachableMember(PeerCut cut) {
    startCluster(3);
    cluster.storeServers.forEach(store -> store.getHost().stopProcess(false));
    getStore(1).replaceDisk(true);
    cutFromPeers(getStore(3), cut);
    runForMillis(5000);
    getStore(1).start();
    getStore(3).start();
    runUntil(() -> cluster.getImage().rosters().values().stream().allMatch(Roster::recovering));
    getStore(2).start();
    runForMillis(20_000);
    assertWritesSucceedWithin(1000);
  }

  @ParameterizedTest
  @EnumSource
  void secondUnreachableNodeIsReplacedAtOnce(PeerCut cut) {
    startCluster(5);
    cutFromPeers(getStore(5), cut);
    writeForSeconds(15);
    cutFromPeers(getStore(4), cut);
    writeForSeconds(20);
    assertWritesSucceedWithin(1000);
    writeForSeconds(30);
    assertFullyReplicatedWithout("store-4");
    assertFullyReplicatedWithout("store-5");
  }

  @Test
  void writesAvoidANodeWhoseClientPortIsBlocked() {
    startCluster(3);
    cluster.network.blockPort(getStore(1).getClientAddress());
    writeForSeconds(40);

    assertWritesSucceedWithin(20_000);
  }

  /** The write's first attempt times out after 5 s, and the probe after another 3 s. */
  @Test
  void pendingWriteIsProxiedAsSoonAsTheProbeFails() {
    startCluster(3);
    cluster.network.blockPort(getStore(1).getClientAddress());

    assertWritesSucceedWithin(9000);
  }

  @Test
  void scanAvoidsANodeWhoseClientPortIsBlocked() {
    startCluster(3);
    cluster.network.blockPort(getStore(1).getClientAddress());
    SourceGeneration source = cluster.getImage().sources().firstEntry().getValue();
    AtomicInteger rowCount = new AtomicInteger();

    awaitResult(
        client
            .getBulkClient()
            .scanAsync(
                source.keyspaceId(),
                source.id(),
                block -> {
                  for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
                    rowCount.incrementAndGet();
                  }
                }));

    assertThat(rowCount).hasValue(KEY_COUNT);
  }

  @Test
  void writesPassThroughTheOnlyReachableNodeAlsoAfterItsRestart() {
    startCluster(3);
    cluster.network.blockPort(getStore(1).getClientAddress());
    cluster.network.blockPort(getStore(2).getClientAddress());
    writeForSeconds(20);
    assertWritesSucceedWithin(200);

    getStore(3).crash(false, 0);
    writeForSeconds(20);

    assertWritesSucceedWithin(200);
  }

  /** In a ring of 12 nodes, neither of the two is among the four that follow the other. */
  @Test
  void nodeWithOneCutLinkStaysExcludedAfterItsReplacement() {
    startCluster(12);
    new RandomPlacement(cluster).addCachesOnAllNodes();
    runForMillis(3000);
    cutLink(getStore(1).getHost(), getStore(4).getHost());
    writeForSeconds(20);

    for (int second = 0; second < 60; second++) {
      assertWritesSucceedWithin(1000);
      assertThat(cluster.getImage().isLive("store-1") && cluster.getImage().isLive("store-4"))
          .as("both ends of the cut link are live after %d s", 20 + second)
          .isFalse();
    }
  }

  @Test
  void excludedNodeReturnsWhenItsPeerLosesItsLastLink() {
    startCluster(3);
    cutLink(getStore(1).getHost(), getStore(2).getHost());
    writeForSeconds(4);
    assertThat(cluster.getImage().isLive("store-1")).isFalse();

    cutLink(getStore(3).getHost(), getStore(2).getHost());
    writeForSeconds(10);

    for (int second = 0; second < 30; second++) {
      assertWritesSucceedWithin(1000);
    }
  }

  @Test
  void deadNodeDoesNotKeepThePeerOfAnIsolatedNodeExcluded() {
    startCluster(3);
    cluster.addStoreServer(cluster.registryAddresses);
    runUntil(() -> cluster.getImage().nodes().size() == 4);
    getStore(4).getHost().stopProcess(false);
    writeForSeconds(4);
    cutLink(getStore(1).getHost(), getStore(2).getHost());
    writeForSeconds(4);
    assertThat(cluster.getImage().isLive("store-1")).isFalse();

    cutLink(getStore(3).getHost(), getStore(2).getHost());
    writeForSeconds(10);

    for (int second = 0; second < 30; second++) {
      assertWritesSucceedWithin(1000);
    }
  }

  @Test
  void restartAtOneEndOfACutLinkStallsWritesOnlyBriefly() {
    startCluster(3);
    cutLink(getStore(1).getHost(), getStore(2).getHost());
    writeForSeconds(10);

    getStore(cluster.getImage().isLive("store-1") ? 1 : 2).crash(false, 5_000_000_000L);

    for (int count = 0; count < 8; count++) {
      assertWritesSucceedWithin(3000);
    }
  }

  @Test
  @ExpectedToFail(value = "starved-node-is-evicted", withExceptions = AssertionError.class)
  void nodeWithoutCpuKeepsItsReplicas() {
    startCluster(3);

    getStore(1).getHost().findProcess().pause(2_500_000_000L);

    assertWritesSucceedWithin(2000);
    assertThat(cluster.getImage().isLive("store-1")).isTrue();
  }

  @Test
  @ExpectedToFail(value = "starved-registry-changes-leaders", withExceptions = AssertionError.class)
  void registryLeaderWithoutCpuKeepsLeading() {
    startCluster(3);
    SimulatedHost leader = cluster.consensus.findLeaderHost();

    leader.findProcess().pause(4_000_000_000L);
    runForMillis(5_000);

    assertThat(cluster.consensus.findLeaderHost()).isSameAs(leader);
  }

  @Test
  void unreachableNodeReturnsWhenItsLinksDo() {
    startCluster(3);
    for (int number = 2; number <= 3; number++) {
      cluster.network.cut(getStore(1).getHost(), getStore(number).getHost(), 20_000_000_000L, true);
    }
    writeForSeconds(15);
    assertThat(callAdmin(new AdminRequest.GetNodes()).storeNodes().getFirst().problem())
        .contains("cannot reach");
    writeForSeconds(10);
    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.durable().size() == 3);
  }

  private void cutFromPeers(SimulatedStoreServer store, PeerCut cut) {
    SimulatedHost host = store.getHost();
    for (SimulatedStoreServer peer : cluster.storeServers) {
      switch (cut) {
        case BOTH_DIRECTIONS -> cutLink(host, peer.getHost());
        case INBOUND -> cluster.network.cut(peer.getHost(), host, CUT_NANOS, false);
        case OUTBOUND -> cluster.network.cut(host, peer.getHost(), CUT_NANOS, false);
        case PEER_PORT ->
            cluster.network.blockPort(cluster.getImage().nodes().get(host.getName()).peerAddress());
      }
    }
  }

  private void writeForSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      var _ = writeAllKeys();
      runForMillis(1000);
    }
  }

  @Test
  void storesFindVotersThatWereAddedAfterTheirStart() {
    startCluster(3, 1L << 32, 1);
    SimulatedHost first = cluster.registryServers.getFirst().getHost();
    while (!first.equals(cluster.consensus.findLeaderHost())) {
      cluster.consensus.forceElection();
      runForMillis(5000);
    }
    awaitResult(writeAllKeys());
    first.stopProcess(false);
    runForMillis(10_000);

    assertWritesSucceedWithin(10_000);
  }

  @Test
  void nodeThatNoPeerReachesLosesItsReplicas() {
    startCluster(5);
    cutFromPeers(getStore(1));
    for (int second = 0; second < 75; second++) {
      var _ = writeAllKeys();
      runForMillis(1000);
    }

    assertFullyReplicatedWithout("store-1");
  }

  /** A node with a full disk and an archive restarts in the same way. */
  @Test
  void nodeThatStopsAfterEachRegistrationLosesItsReplicas() {
    startCluster(4);
    for (int start = 0; start < 20; start++) {
      getStore(1).getHost().stopProcess(false);
      runForMillis(4000);
      getStore(1).start();
      runUntil(() -> cluster.getImage().isLive("store-1"));
    }

    assertFullyReplicatedWithout("store-1");
  }

  @Test
  @ExpectedToFail(value = "staggered-power-loss", withExceptions = AssertionError.class)
  void majorityServesAfterAStaggeredPowerLoss() {
    startCluster(3);
    getStore(1).getHost().stopProcess(true);
    runForMillis(3000);
    getStore(2).getHost().stopProcess(true);
    getStore(3).getHost().stopProcess(true);
    runForMillis(5000);
    getStore(1).start();
    getStore(2).start();

    assertWritesSucceedWithin(20_000);
  }

  @Test
  void reshardCausesNoExclusionWhileOnlyTwoNodesAreLive() {
    startCluster(3);
    new RandomPlacement(cluster).startReshard(1, 12);
    runUntil(() -> cluster.getImage().keyspaces().get(1).reshard() != null);
    getStore(3).getHost().stopProcess(false);
    cutFromPeers(getStore(2));
    writeForSeconds(8);
    assertThat(cluster.getImage().isLive("store-1")).isTrue();

    getStore(3).start();

    assertWritesSucceedWithin(3000);
  }

  @Test
  void reshardOverACutLinkDoesNotSealRepeatedly() {
    startCluster(6);
    List<String> peerIds =
        cluster.getImage().rosters().values().stream()
            .map(Roster::durable)
            .filter(ids -> ids.contains("store-1"))
            .flatMap(List::stream)
            .toList();
    cutLink(
        getStore(1).getHost(),
        cluster.storeServers.stream()
            .map(SimulatedStoreServer::getHost)
            .filter(host -> !peerIds.contains(host.getName()))
            .findFirst()
            .orElseThrow());
    new RandomPlacement(cluster).startReshard(1, 12);

    int sealedMillis = 0;
    for (int millis = 0; millis < 40_000; millis += 100) {
      runForMillis(100);
      Reshard reshard = cluster.getImage().keyspaces().get(1).reshard();
      sealedMillis += reshard != null && reshard.phase() == Reshard.Phase.SEALED ? 100 : 0;
    }

    assertThat(sealedMillis).isLessThan(15_000);
  }

  /** A gateway opens a writer for each request. */
  @Test
  void lookupLeavesANodeThatIsCutFromTheRegistry() {
    startCluster(3);
    for (SimulatedStoreServer store : cluster.storeServers) {
      cluster.registryServers.forEach(
          registry ->
              cluster.network.cut(store.getHost(), registry.getHost(), 5_000_000_000L, true));
      CompletableFuture<?> lookup = client.openWriterAsync("orders", 1, null);
      runForMillis(1500);
      assertThat(lookup).isCompleted();
      runForMillis(15_000);
    }
  }

  @Test
  void slowJoinerDoesNotPinThePrimarysLog() {
    startCluster(3);
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    getStore(3).getDisk().slowDown(30_000_000);
    for (int count = 0; count < 1000; count++) {
      if (count == 20) {
        getStore(3).start();
      }
      awaitResult(writer.writeAsync(createRows(0, KEY_COUNT, "x".repeat(100))));
    }

    // Each of the 6 shards is due for a checkpoint after 32 entries.
    assertThat(getStore(1).getDisk().listContents().size()).isLessThan(6 * 32 * 3);
  }

  @Test
  void slowJoinerJoinsWhileWritesContinue() {
    startCluster(3);
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    getStore(3).getDisk().slowDown(30_000_000);
    for (int count = 0; count < 3000; count++) {
      if (count == 20) {
        getStore(3).start();
      }
      // One entry fills a message to the joiner, so it cannot reach the end of the log by chance.
      awaitResult(writer.writeAsync(createRows(0, KEY_COUNT, "x".repeat(1000))));
    }
    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.durable().size() == 3);
  }

  @Test
  void firstSnapshotOfAJoinerDelaysNoWrite() {
    startCluster(3);
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    for (int count = 0; count < 100; count++) {
      awaitResult(writer.writeAsync(createRows(100 * count, KEY_COUNT, "x".repeat(1000))));
    }
    for (int number : List.of(1, 2)) {
      cluster.network.slowDown(
          getStore(3).getHost(), getStore(number).getHost(), CUT_NANOS, 50_000_000);
    }
    getStore(3).start();
    runUntil(() -> cluster.getImage().isLive("store-3"));

    for (int count = 0; count < 30; count++) {
      CompletableFuture<?> write = writer.writeAsync(createRows(0, KEY_COUNT, "y".repeat(1000)));
      runForMillis(50);
      assertThat(write).as("write %d", count).isCompleted();
    }
    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.durable().size() == 2);
  }

  @Test
  void joinerWhoseDiskHangsMidwayDelaysWritesOnlyBriefly() {
    startCluster(3);
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    getStore(3).getDisk().slowDown(30_000_000);
    for (int count = 0; count < 20; count++) {
      awaitResult(writer.writeAsync(createRows(100 * count, KEY_COUNT, "x".repeat(1000))));
    }
    getStore(3).start();
    runUntil(() -> cluster.getImage().isLive("store-3"));
    runForMillis(500);

    getStore(3).getDisk().slowDown(CUT_NANOS);

    long startNanos = scheduler.getNowNanos();
    for (int count = 0; count < 200; count++) {
      awaitResult(writer.writeAsync(createRows(0, KEY_COUNT, "x".repeat(1000))));
    }
    assertThat(scheduler.getNowNanos() - startNanos).isLessThan(5_000_000_000L);
  }

  @Test
  void writesRecoverFromOneSlowLink() {
    startCluster(3);
    cluster.network.slowDown(getStore(1).getHost(), getStore(2).getHost(), CUT_NANOS, 300_000_000);

    writeForSeconds(30);

    assertWritesSucceedWithin(200);
  }

  @Test
  void endOfASlowLinkIsNamedAndStaysExcludedUntilTheLinkRecovers() {
    startCluster(3);
    cluster.network.slowDown(
        getStore(1).getHost(), getStore(2).getHost(), 50_000_000_000L, 300_000_000);
    writeForSeconds(10);
    for (int second = 0; second < 38; second++) {
      assertThat(cluster.getImage().nodes().values())
          .map(NodeInfo::live)
          .containsExactly(true, false, true);
      writeForSeconds(1);
    }
    assertThat(callAdmin(new AdminRequest.GetNodes()).storeNodes().get(1).problem())
        .contains("slow link", "store-1");

    writeForSeconds(8);

    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.durable().size() == 3);
  }

  private void assertFullyReplicatedWithout(String nodeId) {
    assertThat(cluster.getImage().rosters().values())
        .map(Roster::durable)
        .allMatch(ids -> ids.size() == 3 && !ids.contains(nodeId));
  }
}
