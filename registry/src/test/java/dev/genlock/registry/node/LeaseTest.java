package dev.genlock.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private final TestRegistry registry = new TestRegistry(3);
  private final FakeStoreNode store = registry.stores.get("n0");

  @Test
  void grantsOnlyBehindABarrierThatBeganAfterTheRequest() {
    registry.stores.values().forEach(node -> node.silent = true);
    registry.loop.runForMillis(200);
    registry.holdCommits();
    long earlyRequestId = store.requestLease();
    registry.loop.runForMillis(110);
    long lateRequestId = store.requestLease();
    assertThat(getGrantedIds()).doesNotContain(earlyRequestId);

    registry.commitOldestHeldEntry();
    registry.loop.runForMillis(110);
    assertThat(getGrantedIds()).contains(earlyRequestId).doesNotContain(lateRequestId);

    registry.commitOldestHeldEntry();
    registry.loop.runForMillis(1);
    assertThat(getGrantedIds()).contains(lateRequestId);
  }

  @Test
  void onlyAnUrgentRequestSkipsTheIntervalBetweenRoutineBarriers() {
    registry.stores.values().forEach(node -> node.silent = true);
    registry.loop.runForMillis(200);
    for (int index = 0; index < 5; index++) {
      long requestId = store.requestLease(true);
      registry.loop.runForMillis(10);
      assertThat(getGrantedIds()).contains(requestId);
    }

    long routineRequestId = store.requestLease(false);
    registry.loop.runForMillis(50);
    assertThat(getGrantedIds()).doesNotContain(routineRequestId);
  }

  @Test
  void deltasInTransitAreRepeatedOnlyAfterADelay() {
    registry.createKeyspace(1);
    store.silent = true;
    registry.loop.runForMillis(200);
    long oldEpoch = store.getImage().epoch();
    registry.runCommand((host, editor) -> host.createShards(editor, 2));

    assertThat(requestDeltas(oldEpoch)).isNotEmpty();
    assertThat(requestDeltas(oldEpoch)).isEmpty();
    registry.loop.runForMillis(2000);
    assertThat(requestDeltas(oldEpoch).getFirst().fromEpoch()).isEqualTo(oldEpoch);
  }

  private List<ImageDelta> requestDeltas(long knownEpoch) {
    store.received.clear();
    store.sendMessage(
        new NodeMessage.LeaseRequest(
            0, "n0", store.getIncarnation(), knownEpoch, 0, List.of(), List.of(), false));
    registry.loop.runForMillis(20);
    return store.getReceived(RegistryMessage.LeaseGrant.class).getFirst().deltas();
  }

  @Test
  void delayedHeartbeatDoesNotReplaceANewerMemoryReport() {
    long delayedRequestId = store.requestLease();
    store.memoryUsedBytes = 5;
    store.requestLease();

    store.sendMessage(
        new NodeMessage.LeaseRequest(
            delayedRequestId, "n0", store.getIncarnation(), 0, 900, List.of(), List.of(), false));

    assertThat(getMemoryUsedBytes()).isEqualTo(5);
  }

  @Test
  void memoryReportFromBeforeTheEpochOfAnotherLeaderIsIgnored() {
    long oldEpoch = registry.getImage().epoch();
    registry.createKeyspace(1);
    registry.loop.runForMillis(500);
    store.silent = true;
    store.sendMessage(
        new NodeMessage.LeaseRequest(
            store.requestLease(),
            "n0",
            store.getIncarnation(),
            oldEpoch,
            900,
            List.of(),
            List.of(),
            false));
    assertThat(getMemoryUsedBytes()).isEqualTo(900);

    registry.node.apply(
        new LogEntry(/* proposerId= */ 1, 1, registry.node.getClusterTimeMicros(), null).encode());
    assertThat(getMemoryUsedBytes()).isZero();

    store.memoryUsedBytes = 5;
    store.requestLease();
    assertThat(getMemoryUsedBytes()).isEqualTo(5);
  }

  @Test
  void heartbeatsOfARestartedNodeCountAlthoughTheirIdsAreLower() {
    registry.loop.runForMillis(30_000);
    registry.restartStore("n0", store.getRegistration().diskId()).memoryUsedBytes = 5;
    registry.loop.runForMillis(5000);

    assertThat(registry.isLive("n0")).isTrue();
    assertThat(getMemoryUsedBytes()).isEqualTo(5);
  }

  private long getMemoryUsedBytes() {
    return registry.getHost().describeNodes().storeNodes().getFirst().memoryUsedBytes();
  }

  @Test
  void replayedBarrierGrantsNothing() {
    byte[] oldBarrier = registry.committedEntries.getLast();
    registry.holdCommits();
    long requestId = store.requestLease();
    registry.loop.runForMillis(200);

    registry.node.apply(oldBarrier);
    registry.loop.runForMillis(10);

    assertThat(getGrantedIds()).doesNotContain(requestId);
  }

  @Test
  void sixHundredNodesShareTenBarriersASecond() {
    TestRegistry large = new TestRegistry(600);
    large.loop.runForMillis(1000);
    int entryCount = large.committedEntries.size();
    FakeStoreNode node = large.stores.get("n599");
    node.received.clear();

    large.loop.runForMillis(2000);

    assertThat(large.committedEntries.size() - entryCount).isBetween(10, 21);
    assertThat(node.getReceived(RegistryMessage.LeaseGrant.class)).hasSizeBetween(7, 9);
    assertThat(large.getImage().nodes().values()).hasSize(600).allMatch(NodeInfo::live);
  }

  @Test
  void announcesAChangeAndSendsOnlyItsDelta() {
    long oldEpoch = store.getImage().epoch();
    store.received.clear();

    registry.createKeyspace(1);
    registry.loop.runForMillis(400);

    assertThat(store.received).contains(new RegistryMessage.EpochNotice(oldEpoch + 1));
    assertThat(store.getReceived(RegistryMessage.LeaseGrant.class))
        .flatMap(RegistryMessage.LeaseGrant::deltas)
        .map(ImageDelta::fromEpoch)
        .containsExactly(oldEpoch);
    assertThat(store.getImage()).isEqualTo(registry.getImage());
  }

  @Test
  void sendsAWholeImageToANodeThatIsFarBehind() {
    store.silent = true;
    for (int index = 0; index < 300; index++) {
      Deployment deployment = new Deployment("d" + index, null, List.of());
      registry.runCommand(editor -> editor.deployments.put(deployment));
    }
    store.received.clear();

    store.requestLease();
    registry.loop.runForMillis(20);

    assertThat(store.getReceived(RegistryMessage.LeaseGrant.class))
        .flatMap(RegistryMessage.LeaseGrant::deltas)
        .map(ImageDelta::fromEpoch)
        .containsExactly(0L);
    assertThat(store.getImage().deployments()).hasSize(300);
  }

  @Test
  void lostGrantIsNotAssumedToBeInTransitAgain() {
    NodeConnection connection = new NodeConnection(store, 0);
    connection.selectBaseEpoch(5, 0);
    connection.sendGrant(9, GrantFrame.tryEncode(9, List.of(), null, List.of()).getFrame(0, 0));

    assertThat(connection.selectBaseEpoch(5, 250_000)).isEqualTo(9);
    assertThat(connection.selectBaseEpoch(5, 2_000_000)).isEqualTo(5);
    assertThat(connection.selectBaseEpoch(5, 2_250_000)).isEqualTo(5);
  }

  @Test
  void sharedFrameCarriesAnyRequestIdAndTime() {
    GrantFrame frame = GrantFrame.tryEncode(7, List.of(), "t", List.of());
    for (long value : new long[] {0, 1, -1, 255, Long.MIN_VALUE, Long.MAX_VALUE}) {
      byte[] bytes = frame.getFrame(value, ~value);
      assertThat(MessageCodec.decodeFrame(bytes, 0, bytes.length, RegistryMessage.class))
          .isEqualTo(new RegistryMessage.LeaseGrant(value, 7, ~value, List.of(), "t", List.of()));
    }
  }

  @Test
  void redirectsStoreNodesWhenAnotherNodeLeads() {
    Address other = new Address("other", 1);

    registry.node.onLeaderChanged(other);
    registry.loop.runForMillis(10);
    assertThat(store.received).contains(new RegistryMessage.NotLeader(other));

    store.received.clear();
    registry.loop.runForMillis(500);
    assertThat(store.received).containsOnly(new RegistryMessage.NotLeader(other));
  }

  @Test
  void repeatedRegistrationReturnsTheSameIncarnation() {
    long epoch = registry.getImage().epoch();

    store.sendMessage(store.getRegistration());
    registry.loop.runForMillis(100);

    assertThat(store.getReceived(RegistryMessage.Registered.class))
        .hasSizeGreaterThan(1)
        .allMatch(registered -> registered.incarnation() == store.getIncarnation());
    assertThat(registry.getImage().epoch()).isEqualTo(epoch);
  }

  @Test
  void secondProcessWaitsForTheFirstToFallSilentAndThenSupersedesIt() {
    FakeStoreNode second = registry.startStore("n0", "zone0");
    registry.loop.runForMillis(5000);
    assertThat(second.getIncarnation()).isZero();

    store.silent = true;
    registry.loop.runUntil(2000, () -> second.getIncarnation() > store.getIncarnation());
    store.received.clear();
    store.requestLease();
    store.sendMessage(store.getRegistration());
    registry.loop.runForMillis(200);

    assertThat(store.received).hasSize(2).hasOnlyElementsOfType(RegistryMessage.Rejected.class);
  }

  @Test
  void rejectsTheDiskOfAnotherCluster() {
    Address address = new Address("n9", 1);

    store.sendMessage(
        new NodeMessage.Register(
            "n9", 9, "other", "disk", "z", address, address, 1, NodeCapabilities.OF_THIS_PROCESS));
    registry.loop.runForMillis(100);

    assertThat(store.getReceived(RegistryMessage.Rejected.class).getFirst().reason())
        .contains("belongs to cluster other");
    assertThat(registry.getImage().nodes()).doesNotContainKey("n9");
  }

  @Test
  void rejectsTheDiskOfAnotherNode() {
    registry.createKeyspace(1);
    registry.stores.values().forEach(FakeStoreNode::kill);

    FakeStoreNode renamed = registry.startStore("n9", "zone0", "disk-n0");
    FakeStoreNode swapped = registry.restartStore("n1", "disk-n2");
    registry.loop.runForMillis(2000);

    assertThat(renamed.getReceived(RegistryMessage.Rejected.class))
        .anyMatch(rejected -> rejected.reason().contains("--id n0"));
    assertThat(swapped.getReceived(RegistryMessage.Rejected.class))
        .anyMatch(rejected -> rejected.reason().contains("--id n2"));
    assertThat(List.of(renamed, swapped)).allMatch(node -> node.getIncarnation() == 0);
  }

  @Test
  void refusedCommandChangesNothing() {
    ClusterImage before = registry.getImage();

    assertThatThrownBy(
            () ->
                registry.runCommand(
                    editor -> {
                      editor.deployments.put(new Deployment("d", null, List.of()));
                      throw GenlockException.invalidArgument("refused");
                    }))
        .hasMessage("refused");

    assertThat(registry.getImage()).isEqualTo(before);
  }

  @Test
  void snapshotAndLateDuplicatesOfEveryCommandLeadToTheSameState() {
    registry.createKeyspace(1);
    int firstEntryIndex = registry.committedEntries.size();
    RegistryNode follower = registry.createNode(_ -> {});
    follower.decodeSnapshot(registry.node.captureSnapshot().get()).run();
    registry.stores.values().forEach(node -> node.followsTargets = true);
    registry.restartStore("n1", "new disk").followsTargets = true;
    registry.loop.runForMillis(10_000);
    List<byte[]> entries =
        registry.committedEntries.subList(firstEntryIndex, registry.committedEntries.size());

    entries.forEach(follower::apply);
    entries.forEach(follower::apply);

    assertThat(follower.getImage().epoch()).isGreaterThan(5);
    assertThat(follower.captureSnapshot().get()).isEqualTo(registry.node.captureSnapshot().get());
  }

  private List<Long> getGrantedIds() {
    return store.getReceived(RegistryMessage.LeaseGrant.class).stream()
        .map(RegistryMessage.LeaseGrant::requestId)
        .toList();
  }
}
