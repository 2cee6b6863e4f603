package dev.genlock.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DataVersionsReply;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.simulator.machine.SimulatedDisk;
import dev.genlock.simulator.machine.WriteFault;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every data version survives faults of the files that hold it. */
class RowFileFaultTest extends SourceClusterFixture {
  private static final int ROW_COUNT = 1000;
  private static final long DOWN_NANOS = 300_000_000;

  /** These cover a load, its switch and the checkpoints that follow, or else a join. */
  private static final int[] FAULT_DELAY_MILLIS = {20, 60, 150, 400, 900};

  enum Fault {
    POWER_LOSS,
    FULL_DISK,
    FAILED_SYNC,
    DAMAGE_WHILE_RUNNING,
    DAMAGE_WHILE_STOPPED
  }

  @ParameterizedTest
  @EnumSource
  void faultDuringLoadsJoinsAndRollbacksLosesNoVersion(Fault fault) {
    startCluster(3);
    int[] versions = new int[FAULT_DELAY_MILLIS.length];
    for (int index = 0; index < versions.length; index++) {
      scheduleFault(fault, getStore(1 + index % 3), FAULT_DELAY_MILLIS[index]);
      versions[index] = replaceAllRows(index);
      waitUntilHealthy();

      getStore(3).crash(true, DOWN_NANOS);
      getStore(3).replaceDisk(true);
      runUntil(() -> !getStore(3).getDisk().listContents().isEmpty());
      scheduleFault(fault, getStore(3), FAULT_DELAY_MILLIS[index] / 10);
      waitUntilHealthy();
      assertRows(index);
    }
    for (int index = versions.length - 2; index >= 0; index--) {
      scheduleFault(fault, getStore(1 + index % 3), FAULT_DELAY_MILLIS[index]);
      rollBack(versions[index]);
      waitUntilHealthy();
      assertRows(index);
    }
  }

  @Test
  void scrubRepairsEveryFileBeforeThePeersLoseTheirs() {
    startCluster(3);
    int firstVersion = replaceAllRows(0);
    replaceAllRows(1);
    waitUntilHealthy();
    for (int number = 1; number <= 3; number++) {
      SimulatedDisk disk = getStore(number).getDisk();
      List<Long> damagedIds = disk.listRowFiles();
      assertThat(damagedIds).isNotEmpty();
      damagedIds.forEach(disk::damageRowFile);
      runUntil(() -> disk.listRowFiles().stream().noneMatch(damagedIds::contains));
      runForMillis(5000);
      assertThat(getStore(number).getCount("genlock.store.archives.repaired")).isPositive();
    }
    cluster.storeServers.forEach(store -> store.crash(true, DOWN_NANOS));
    waitUntilHealthy();

    assertRows(1);
    rollBack(firstVersion);
    assertRows(0);
    assertThat(getStore(1).getCount("genlock.store.snapshots.installed")).isZero();
  }

  @Test
  void nodeThatFindsDamageBeforeItsFirstImageRepairsItAfterwards() {
    startCluster(3);
    replaceAllRows(0);
    causeCheckpoints();
    SimulatedStoreServer store = getStore(1);
    List<Long> earlierIds = store.getDisk().listRowFiles();
    replaceAllRows(1);
    causeCheckpoints();

    store.crash(false, DOWN_NANOS);
    store.getDisk().listRowFiles().stream()
        .filter(earlierIds::contains)
        .forEach(store.getDisk()::damageRowFile);
    cluster.listServers().stream()
        .filter(server -> !server.equals(store))
        .forEach(
            server ->
                cluster.network.cut(store.getHost(), server.getHost(), 10 * DOWN_NANOS, true));

    runUntil(() -> store.getCount("genlock.store.archives.repaired") > 0);
  }

  /** The primary retains no entries for a history node that has been away. */
  @Test
  void historyNodeReadsTheEntriesOfALoadFromTheDisk() {
    // A checkpoint would remove the entries.
    maxLogLength = Integer.MAX_VALUE / 2;
    startCluster(3);
    Roster roster = cluster.getImage().rosters().values().iterator().next();
    long index = readChanges(roster, -1).lastIndex();
    runForMillis(31_000);
    replaceAllRows(0);

    List<ClientReply.Commit> commits = new ArrayList<>();
    for (boolean isLast = false; !isLast; ) {
      ClientReply.Changes changes = readChanges(roster, index);
      assertThat(changes.isContinuous()).isTrue();
      commits.addAll(changes.commits());
      index = changes.lastIndex();
      isLast = changes.isLast();
    }

    assertThat(commits).flatExtracting(ClientReply.Commit::switchedSourceIds).hasSize(1);
  }

  @Test
  void checkpointsKeepTheFilesOfUnchangedTablesAndOfArchives() {
    startCluster(3);
    replaceAllRows(0);
    waitUntilHealthy();
    List<Long> fileIds = getStore(1).getDisk().listRowFiles();
    double checkpointCount = getStore(1).getCount("genlock.store.checkpoints");

    replaceAllRows(1);
    getStore(1).crash(true, DOWN_NANOS);
    waitUntilHealthy();

    assertThat(getStore(1).getCount("genlock.store.checkpoints")).isGreaterThan(checkpointCount);
    assertThat(getStore(1).getDisk().listRowFiles())
        .containsAll(fileIds)
        .hasSizeGreaterThan(fileIds.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rollbackToAnArchiveThatNoVoterCanRepairFails(int storeCount) {
    int version = loadTwoVersions(storeCount);
    cluster.storeServers.forEach(store -> injectFault(Fault.DAMAGE_WHILE_RUNNING, store));

    int changeId = callAdmin(new AdminRequest.RollBackSource("orders", 1, version)).changeId();
    runForMillis(5000);

    assertThat(callAdmin(new AdminRequest.GetDataChange("orders", 1, changeId)).state())
        .isEqualTo(DataChangeReply.State.FAILED);
    assertThat(listVersions()).containsExactly(version + 1);
    assertRows(1);
    replaceAllRows(2);
    rollBack(version + 1);
    assertRows(1);
  }

  @Test
  @ExpectedToFail(value = "damaged-archives-not-combined", withExceptions = AssertionError.class)
  void archiveSurvivesDamageOfAnotherBlockOnEachVoter() {
    int version = loadTwoVersions(3);

    for (int number = 1; number <= 3; number++) {
      getStore(number).getDisk().damageBlocks(number - 1);
    }
    runForMillis(10_000);

    assertThat(listVersions()).contains(version);
  }

  @Test
  void erasurePassesAnArchiveThatNoVoterCanRepair() {
    loadTwoVersions(3);
    cluster.storeServers.forEach(store -> injectFault(Fault.DAMAGE_WHILE_RUNNING, store));

    long epoch = callAdmin(new AdminRequest.Erase(Map.of("customer", List.of("777")))).epoch();

    runUntil(
        () -> callAdmin(new AdminRequest.GetErasure(epoch)).state() == ErasureReply.State.PURGED);
    cluster.storeServers.stream()
        .flatMap(store -> store.getDisk().listContents().stream())
        .forEach(bytes -> assertThat(new String(bytes, ISO_8859_1)).doesNotContain("key 777 "));
  }

  @Test
  void archiveIsLostOnlyOnceAStoppedVoterReturnsWithoutItsDisk() {
    int version = loadTwoVersions(3);
    getStore(3).getHost().stopProcess(false);
    injectFault(Fault.DAMAGE_WHILE_RUNNING, getStore(1));
    injectFault(Fault.DAMAGE_WHILE_RUNNING, getStore(2));
    runForMillis(15_000);
    assertThat(listVersions()).contains(version);

    getStore(3).replaceDisk(true);
    getStore(3).start();

    runUntil(() -> !listVersions().contains(version));
    waitUntilHealthy();
    assertRows(1);
  }

  @Test
  void onlyIntactCopyRepairsBothOtherVoters() {
    int version = loadTwoVersions(3);
    injectFault(Fault.DAMAGE_WHILE_RUNNING, getStore(1));
    injectFault(Fault.DAMAGE_WHILE_RUNNING, getStore(2));
    runForMillis(10_000);
    injectFault(Fault.DAMAGE_WHILE_RUNNING, getStore(3));

    rollBack(version);
    assertRows(0);
  }

  /** Returns the number of the first, which is archived. */
  private int loadTwoVersions(int storeCount) {
    replicationFactor = storeCount;
    startCluster(storeCount);
    int version = replaceAllRows(0);
    replaceAllRows(1);
    runForMillis(4000);
    return version;
  }

  private List<Integer> listVersions() {
    return callAdmin(new AdminRequest.GetDataVersions("orders", 1)).versions().stream()
        .map(DataVersionsReply.Version::version)
        .toList();
  }

  /** Fills the logs by rows that the served version hides. */
  private void causeCheckpoints() {
    var rows =
        IntStream.range(0, 30)
            .mapToObj(key -> Map.of("id", key, "time", Instant.EPOCH, "text", ""))
            .toList();
    for (int count = 0; count < 40; count++) {
      awaitResult(writer.writeAsync(rows));
    }
    runForMillis(2000);
  }

  private void scheduleFault(Fault fault, SimulatedStoreServer store, int delayMillis) {
    scheduler.schedule(delayMillis * 1_000_000L, () -> injectFault(fault, store));
  }

  private void injectFault(Fault fault, SimulatedStoreServer store) {
    switch (fault) {
      case POWER_LOSS -> cluster.storeServers.forEach(each -> each.crash(true, DOWN_NANOS));
      case FULL_DISK, FAILED_SYNC ->
          store.setWriteFault(
              new WriteFault(
                  EnumSet.of(WriteFault.Kind.CHECKPOINT_CHUNK, WriteFault.Kind.CHECKPOINT_END),
                  fault == Fault.FULL_DISK,
                  () -> store.crash(false, DOWN_NANOS)));
      case DAMAGE_WHILE_RUNNING, DAMAGE_WHILE_STOPPED -> {
        if (fault == Fault.DAMAGE_WHILE_STOPPED) {
          store.crash(false, DOWN_NANOS);
        }
        store.getDisk().listRowFiles().forEach(store.getDisk()::damageRowFile);
      }
    }
  }

  /** Returns the number of the new version, whose rows have the text of {@code index}. */
  private int replaceAllRows(int index) {
    return repeatUntilServed(
        () -> {
          Instant asOf = getNow();
          List<Map<String, Object>> rows =
              IntStream.range(0, ROW_COUNT)
                  .mapToObj(
                      key ->
                          Map.<String, Object>of(
                              "id", key, "time", asOf, "text", formatText(index, key)))
                  .toList();
          return client
              .getDataVersionClient()
              .beginReplaceAsync(
                  writer,
                  new AdminRequest.BeginReplace(
                      "orders", 1, asOf, asOf, ROW_COUNT, 0, null, List.of()),
                  AdminOptions.DEFAULT)
              .thenCompose(load -> load.writeAsync(rows).thenApply(_ -> load))
              .thenCompose(ReplaceLoad::sealAsync);
        });
  }

  private void rollBack(int version) {
    int changeId = callAdmin(new AdminRequest.RollBackSource("orders", 1, version)).changeId();
    repeatUntilServed(
        () -> client.callAdminAsync(new AdminRequest.GetDataChange("orders", 1, changeId)));
  }

  private int repeatUntilServed(Supplier<CompletableFuture<DataChangeReply>> call) {
    for (int attempt = 0; ; attempt++) {
      assertThat(attempt).isLessThan(300);
      DataChangeReply reply = awaitResult(call.get().exceptionally(_ -> null));
      if (reply != null && reply.state() == DataChangeReply.State.SERVED) {
        return reply.generations().getFirst().version();
      }
      runForMillis(100);
    }
  }

  /** Also leaves time for a scrub and its repairs. */
  private void waitUntilHealthy() {
    runForMillis(4000);
    runUntil(
        () ->
            cluster.getImage().rosters().values().stream()
                .allMatch(roster -> roster.durable().size() == 3));
  }

  private void assertRows(int index) {
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    FeatureBatch batch =
        awaitResult(
            reader.getVectorsAsync(
                IntStream.range(0, ROW_COUNT).mapToObj(key -> Map.of("id", key)).toList()));
    for (int key = 0; key < ROW_COUNT; key++) {
      assertThat(batch.getVector(key).getString(0)).isEqualTo(formatText(index, key));
    }
  }

  private static String formatText(int index, int key) {
    return "key " + key + " of load " + index + " ".repeat(100);
  }
}
