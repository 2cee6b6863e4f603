package dev.genlock.registry.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeMessage.SlowCause;
import dev.genlock.registry.testing.TestRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Six store nodes in two replica sets, on virtual time. */
class SlowNodeTest {
  private final TestRegistry registry = new TestRegistry(6);
  private final Map<String, NodeMessage.SlowNode> reports = new HashMap<>();

  @BeforeEach
  void createKeyspace() {
    registry.createKeyspace(1);
    registry.stores.values().forEach(store -> store.followsTargets = true);
    registry.loop.runForMillis(3000);
  }

  @Test
  void slowNodeLosesEveryRoleAndIsNamed() {
    setDelay("n1", SlowCause.DISK, 100);

    assertThat(collectExcludedIds(3000)).containsExactly("n1");
    assertThat(registry.getRosters())
        .noneMatch(roster -> roster.durable().contains("n1") || roster.primary().equals("n1"));
    assertThat(describeNode("n1").problem()).isEqualTo("slow disk: syncs take 100 ms");
    assertThat(describeNode("n2").problem()).isNull();
  }

  @Test
  void briefOrSlightSlownessExcludesNobody() {
    setDelay("n1", SlowCause.NETWORK, 500);
    assertThat(collectExcludedIds(1000)).isEmpty();

    reports.clear();
    setDelay("n2", SlowCause.DISK, 60);
    assertThat(collectExcludedIds(5000)).isEmpty();
    assertThat(describeNode("n2").problem()).contains("60 ms");
  }

  @Test
  void nodeReturnsOnlyWhenItsReportsHaveEnded() {
    setDelay("n1", SlowCause.NETWORK, 150);
    collectExcludedIds(3000);
    for (int second = 0; second < 20; second++) {
      collectExcludedIds(1000);
      assertThat(registry.isLive("n1")).isFalse();
    }

    reports.clear();
    registry.loop.runUntil(2000, () -> registry.isLive("n1"));
  }

  @Test
  void repeatedExclusionLastsTwiceAsLong() {
    for (int backoffMillis : new int[] {10_000, 20_000}) {
      setDelay("n1", SlowCause.DISK, 100);
      collectExcludedIds(3000);
      reports.clear();

      registry.loop.runForMillis(backoffMillis - 1000);
      assertThat(registry.isLive("n1")).isFalse();
      registry.loop.runForMillis(2000);
      assertThat(registry.isLive("n1")).isTrue();
    }
  }

  @Test
  void nodeThatIsCatchingUpIsExcludedOnlyMuchLater() {
    registry.stores.values().forEach(store -> store.followsTargets = false);
    registry.restartStore("n1", "disk-n1");
    registry.loop.runForMillis(2000);
    setDelay("n1", SlowCause.NETWORK, 200);

    assertThat(collectExcludedIds(29_000)).isEmpty();
    assertThat(collectExcludedIds(2000)).containsExactly("n1");
  }

  @Test
  void sharedSlownessExcludesOnlyAnOutlier() {
    registry.stores.keySet().forEach(id -> setDelay(id, SlowCause.DISK, 200));
    assertThat(collectExcludedIds(10_000)).isEmpty();

    setDelay("n4", SlowCause.DISK, 900);
    assertThat(collectExcludedIds(3000)).containsExactly("n4");
  }

  @Test
  void sharedCpuShortageExcludesNobody() {
    registry.stores.keySet().forEach(id -> setDelay(id, SlowCause.PROCESSOR, 70));
    setDelay("n4", SlowCause.PROCESSOR, 265);

    assertThat(collectExcludedIds(10_000)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"NETWORK", "PROCESSOR"})
  void mildlySlowNodeDoesNotProtectAMuchSlowerOne(SlowCause cause) {
    setDelay("n0", cause, 110);
    setDelay("n4", cause, 800);

    assertThat(collectExcludedIds(10_000)).containsExactly("n4");
  }

  @Test
  void slowLinkCountsOnlyIfBothEndsReportIt() {
    reports.put("n4", new NodeMessage.SlowNode("n4", SlowCause.LINK, 300_000, "n0"));
    assertThat(collectExcludedIds(10_000)).isEmpty();

    reports.put("n0", new NodeMessage.SlowNode("n0", SlowCause.LINK, 300_000, "n4"));
    assertThat(collectExcludedIds(10_000)).containsExactly("n4");
  }

  @Test
  void excludesNoMoreThanItsShareOfTheNodes() {
    setDelay("n0", SlowCause.DISK, 200);
    setDelay("n4", SlowCause.NETWORK, 300);

    assertThat(collectExcludedIds(20_000)).hasSize(1);
  }

  @Test
  void slowNodeIsReadmittedWhenAShardNeedsIt() {
    String slowId = registry.getRoster(1).durable().get(0);
    String failingId = registry.getRoster(1).durable().get(1);
    setDelay(slowId, SlowCause.DISK, 100);
    assertThat(collectExcludedIds(3000)).containsExactly(slowId);

    registry.stores.get(failingId).kill();
    collectExcludedIds(1000);

    assertThat(registry.isLive(slowId)).isTrue();
    assertThat(describeNode(slowId).problem()).contains("slow disk");
  }

  @Test
  void stallOfAPeerThatAnswersProbesLateIsToleratedForLonger() {
    String primaryId = registry.getRoster(1).primary();
    String peerId =
        registry.getRoster(1).durable().stream()
            .filter(id -> !id.equals(primaryId))
            .findFirst()
            .orElseThrow();
    registry.stores.get(primaryId).suspects = List.of(peerId);
    registry.stores.get(primaryId).probeDelayMicros = 300_000;

    assertThat(collectExcludedIds(6000)).isEmpty();
    assertThat(collectExcludedIds(1000)).containsExactly(peerId);
    assertThat(describeNode(peerId).problem()).contains(primaryId + " waits for " + peerId);

    registry.stores.get(primaryId).suspects = List.of();
    registry.loop.runForMillis(20_000);
    assertThat(describeNode(peerId).problem()).contains("was excluded until", "commits stall");
    registry.loop.runForMillis(110_000);
    assertThat(describeNode(peerId).problem()).isNull();
  }

  private void setDelay(String nodeId, SlowCause cause, long millis) {
    reports.put(nodeId, new NodeMessage.SlowNode(nodeId, cause, millis * 1000));
  }

  /** Sends the reports for {@code millis}, and returns the nodes that were marked failed. */
  private Set<String> collectExcludedIds(int millis) {
    Set<String> excludedIds = new TreeSet<>();
    for (int elapsed = 0; elapsed < millis; elapsed += 250) {
      reports.forEach((id, report) -> registry.stores.get(id).sendMessage(report));
      registry.loop.runForMillis(250);
      registry.stores.keySet().stream()
          .filter(id -> !registry.isLive(id))
          .forEach(excludedIds::add);
    }
    return excludedIds;
  }

  private NodesReply.StoreNode describeNode(String nodeId) {
    return registry.getHost().describeNodes().storeNodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow();
  }
}
