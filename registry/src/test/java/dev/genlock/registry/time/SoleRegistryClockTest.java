package dev.genlock.registry.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.node.RegistryNode;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.StoreClock;
import dev.genlock.registry.testing.TestRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SoleRegistryClockTest {
  private static final long DAY_MICROS = 86_400_000_000L;

  @ParameterizedTest
  @CsvSource({"1, 40", "3, 40", "3, -40"})
  void stepOfTheOwnClockHasNoEffect(int storeCount, int stepDays) {
    TestRegistry registry = new TestRegistry(storeCount);

    registry.loop.setWallErrorMicros(stepDays * DAY_MICROS);
    registry.loop.runForMillis(4000);

    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);
  }

  @Test
  void stepOfAStoreNodeCountsOnlyTogetherWithTheOwnClock() {
    TestRegistry registry = new TestRegistry(1);

    registry.stores.get("n0").wallErrorMicros = DAY_MICROS;
    registry.loop.runForMillis(4000);
    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);

    registry.loop.setWallErrorMicros(DAY_MICROS);
    registry.loop.runForMillis(1000);
    assertThat(getErrorMicros(registry) - DAY_MICROS).isBetween(-10_000L, 10_000L);
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void commandAndLeasesAfterASuspensionHaveThePresentTime(int storeCount) {
    TestRegistry registry = new TestRegistry(storeCount);
    registry.loop.runForMillis(50);
    FakeStoreNode store = registry.stores.get("n0");
    registry.committedEntries.clear();
    store.received.clear();

    registry.loop.suspendForMillis(600_000);
    long earliestMicros = registry.loop.getTrueTimeMicros() - 10_000;
    registry.runCommand(_ -> {});
    registry.loop.runForMillis(1000);

    assertThat(registry.committedEntries)
        .map(entry -> LogEntry.decode(entry).clusterTimeMicros())
        .allMatch(timeMicros -> timeMicros > earliestMicros);
    assertThat(store.getReceived(RegistryMessage.LeaseGrant.class))
        .isNotEmpty()
        .allMatch(grant -> grant.clusterTimeMicros() > earliestMicros);
  }

  @Test
  void stepOfTheOwnClockDoesNotWaitForTheReadingOfAFailedStoreNode() {
    TestRegistry registry = new TestRegistry(3);
    registry.stores.get("n0").kill();
    long startNanos = registry.loop.getNanoTime();

    registry.loop.setWallErrorMicros(DAY_MICROS);
    registry.runCommand(_ -> {});

    assertThat(registry.loop.getNanoTime() - startNanos).isLessThan(500_000_000L);
    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n0", "n1", "n2"})
  void stepOfAMachineThatAlsoRunsAStoreNodeHasNoEffect(String nodeId) {
    TestRegistry registry = new TestRegistry(3);

    registry.stores.get(nodeId).monotonicOffsetNanos = 0;
    registry.stores.get(nodeId).wallErrorMicros = DAY_MICROS;
    registry.loop.setWallErrorMicros(DAY_MICROS);
    registry.runCommand(_ -> {});
    registry.loop.runForMillis(1000);

    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);
  }

  @Test
  void stepOfTheOwnClockHasNoEffectAfterTheLastStoreNodeHasFailed() {
    TestRegistry registry = new TestRegistry(1);
    registry.stores.get("n0").kill();
    registry.loop.runForMillis(6000);

    registry.loop.setWallErrorMicros(40 * DAY_MICROS);
    registry.loop.runForMillis(4000);

    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void stepOfTheMachineOfMostNodesIsNeverCommitted(int localStoreCount) {
    TestRegistry registry = createRegistryWithLocalStores(localStoreCount);

    setMachineErrorMicros(registry, 40 * DAY_MICROS);
    registry.loop.runForMillis(60_000);
    setMachineErrorMicros(registry, 0);
    registry.runCommand(_ -> {});

    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);
  }

  @ParameterizedTest
  @CsvSource({"true, 1000", "false, 61000"})
  void onlyMachineResumesWithThePresentTime(boolean isReported, long timeoutMillis) {
    TestRegistry registry = createRegistryWithLocalStores(3);
    registry.loop.runForMillis(50);
    registry.committedEntries.clear();

    if (isReported) {
      registry.loop.suspendWithReportForMillis(600_000);
    } else {
      registry.loop.suspendForMillis(600_000);
    }
    long earliestMicros = registry.loop.getTrueTimeMicros() - 10_000;
    registry.loop.runForMillis(timeoutMillis);

    assertThat(registry.committedEntries)
        .isNotEmpty()
        .allMatch(entry -> LogEntry.decode(entry).clusterTimeMicros() > earliestMicros);
  }

  @Test
  void firstTimeIsThatOfTheStoreNodesIfTheOwnClockIsWrong() {
    TestRegistry registry = new TestRegistry(0, 40 * DAY_MICROS);
    assertThat(registry.committedEntries).isEmpty();
    assertThat(registry.node.isReady()).isTrue();

    registry.startStore("n0", "zone0");
    FakeStoreNode store = registry.startStore("n1", "zone1");
    registry.loop.runUntil(2000, () -> store.getIncarnation() > 0);

    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);
  }

  @Test
  void firstStoreNodeRegistersAfterASuspension() {
    TestRegistry registry = new TestRegistry(0);
    registry.loop.suspendForMillis(600_000);
    registry.loop.runForMillis(1000);

    FakeStoreNode store = registry.startStore("n0", "zone0");
    registry.loop.runUntil(2000, () -> store.getIncarnation() > 0);

    assertThat(getErrorMicros(registry)).isBetween(-10_000L, 10_000L);
  }

  @Test
  void restartedNodeCommitsNoTimeThatNoStoreNodeHasConfirmed() {
    TestRegistry registry = new TestRegistry(3);
    registry.loop.setWallErrorMicros(DAY_MICROS);
    List<byte[]> appendedEntries = new ArrayList<>();
    RegistryNode restarted = registry.createNode(appendedEntries::add);

    restarted.start();
    registry.loop.runForMillis(1000);
    registry.committedEntries.forEach(restarted::apply);
    restarted.onLeaderChanged(TestRegistry.ADDRESS);
    registry.loop.runForMillis(4000);

    assertThat(appendedEntries).isEmpty();
    assertThat(restarted.isReady()).isTrue();
  }

  @Test
  void restartedNodeReadsTheClockOfAStoreNodeThatAsksForTheHistory() {
    TestRegistry registry = new TestRegistry(3);
    RegistryNode restarted = registry.createNode(_ -> {});
    restarted.start();
    registry.loop.runForMillis(1000);
    registry.committedEntries.forEach(restarted::apply);
    restarted.onLeaderChanged(TestRegistry.ADDRESS);
    FakeStoreNode store = registry.stores.get("n0");
    byte[] request =
        AdminCodec.encodeRequest(new AdminRequest.GetHistory(null, 1), AdminOptions.DEFAULT);
    byte[] frame = MessageCodec.encodeFrame(new NodeMessage.AdminCall(1, request));
    store.silent = true;
    registry.loop.runForMillis(1000);
    store.received.clear();

    restarted.accept(store).onFrame(frame, 0, frame.length);
    registry.loop.runForMillis(100);

    assertThat(store.getReceived(RegistryMessage.WallTimeQuery.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedNodeTakesNoTimeFromItsOwnMachineWhileOtherHostsAreSilent(boolean isLogQueued) {
    TestRegistry registry = new TestRegistry(3);
    if (!isLogQueued) {
      registry.stores.forEach(
          (id, store) -> {
            store.sendMessage(new NodeMessage.Stopped(id, store.getIncarnation(), "terminated"));
            registry.loop.runForMillis(10);
            store.kill();
          });
      registry.loop.runUntil(
          10_000, () -> registry.stores.keySet().stream().noneMatch(registry::isLive));
    }
    List<byte[]> entries = List.copyOf(registry.committedEntries);
    registry.loop.setWallErrorMicros(40 * DAY_MICROS);
    List<byte[]> appendedEntries = new ArrayList<>();
    RegistryNode restarted = registry.createNode(appendedEntries::add);
    restarted.start();
    StoreClock.sendReading(restarted, registry.loop, 0);
    registry.loop.execute(() -> entries.forEach(restarted::apply));
    if (!isLogQueued) {
      registry.loop.runForMillis(1);
    }

    restarted.onLeaderChanged(TestRegistry.ADDRESS);
    registry.loop.runForMillis(4000);

    assertThat(appendedEntries).isEmpty();
  }

  @Test
  void onlyMachineStartsAfterTenHoursWithAllStoreNodes() {
    assertThat(restartAfterTenHours(List.of("n0", "n1", "n2"), false)).isNotEmpty();
  }

  @Test
  void onlyMachineStartsAfterTenHoursWithoutAFailedStoreNode() {
    assertThat(restartAfterTenHours(List.of("n0", "n1"), false)).isNotEmpty();
  }

  @Test
  void startWaitsForAStoreNodeThatHadMovedToAnotherMachine() {
    assertThat(restartAfterTenHours(List.of("n0", "n1"), true)).isEmpty();
  }

  /** Returns the entries appended in 20 s. Node n2 has failed before the downtime. */
  private static List<byte[]> restartAfterTenHours(List<String> startedStoreIds, boolean hasMoved) {
    TestRegistry registry = createRegistryWithLocalStores(3);
    if (hasMoved) {
      registry.stores.get("n2").monotonicOffsetNanos = 60_000_000_000L;
      registry.loop.runForMillis(1000);
    }
    registry.stores.get("n2").kill();
    registry.loop.runUntil(10_000, () -> !registry.isLive("n2"));
    List<byte[]> entries = List.copyOf(registry.committedEntries);
    setMachineErrorMicros(registry, 10 * DAY_MICROS / 24);
    List<byte[]> appendedEntries = new ArrayList<>();
    RegistryNode restarted = registry.createNode(appendedEntries::add);
    restarted.start();
    entries.forEach(restarted::apply);
    restarted.onLeaderChanged(TestRegistry.ADDRESS);
    for (int step = 0; step < 80 && appendedEntries.isEmpty(); step++) {
      for (String id : startedStoreIds) {
        long nowNanos = registry.loop.getNanoTime();
        byte[] frame =
            MessageCodec.encodeFrame(
                new NodeMessage.WallTimeReply(
                    id, nowNanos, nowNanos, registry.loop.getWallTimeMicros()));
        restarted.accept(registry.stores.get(id)).onFrame(frame, 0, frame.length);
      }
      registry.loop.runForMillis(250);
    }
    return appendedEntries;
  }

  /** Returns a registry with three store nodes, of which some share its machine. */
  private static TestRegistry createRegistryWithLocalStores(int localStoreCount) {
    TestRegistry registry = new TestRegistry(3);
    registry.stores.values().stream()
        .limit(localStoreCount)
        .forEach(store -> store.monotonicOffsetNanos = 0);
    registry.loop.runForMillis(1000);
    return registry;
  }

  private static void setMachineErrorMicros(TestRegistry registry, long errorMicros) {
    registry.loop.setWallErrorMicros(errorMicros);
    registry.stores.values().stream()
        .filter(store -> store.monotonicOffsetNanos == 0)
        .forEach(store -> store.wallErrorMicros = errorMicros);
  }

  private static long getErrorMicros(TestRegistry registry) {
    return registry.getHost().getClusterTimeMicros() - registry.loop.getTrueTimeMicros();
  }
}
