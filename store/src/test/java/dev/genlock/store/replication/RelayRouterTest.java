package dev.genlock.store.replication;

import static dev.genlock.store.testing.CachedImages.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.round.RoundPlan;
import dev.genlock.store.testing.CachedImages;
import dev.genlock.store.testing.TestLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** One primary and 24 caches in five groups, which acknowledge every append. */
class RelayRouterTest {
  private static final long MILLIS = 1_000_000;
  private static final String PRIMARY_ID = getNodeId(0);
  private static final ClusterImage IMAGE = CachedImages.createImage(25, 1);
  private static final List<String> CACHE_IDS = IMAGE.rosters().get(0).target().caches();

  private final TestLoop loop = new TestLoop();
  private final Map<String, Node> nodes = new HashMap<>();
  private final List<String> frameSenderIds = new ArrayList<>();
  private final List<String> frameReceiverIds = new ArrayList<>();
  private final Set<Roster.Reader> acknowledgers = new HashSet<>();
  private final RoundPlan primaryPlan = new RoundPlan(IMAGE, PRIMARY_ID, FrameBudget.SMALLEST);
  private final List<String> relayIds = primaryPlan.listRelayIds(2);
  private BiPredicate<String, String> isCut = (_, _) -> false;
  private long lastAckMillis;
  private long frameDelayMillis = 1;

  RelayRouterTest() {
    IMAGE.nodes().keySet().forEach(nodeId -> nodes.put(nodeId, new Node(nodeId)));
  }

  @Test
  void primaryExchangesOneFrameWithEachGroup() {
    replicateEntry();

    assertThat(lastAckMillis).isLessThan(primaryPlan.getAckLingerNanos() / MILLIS);
    assertThat(frameSenderIds).filteredOn(PRIMARY_ID::equals).hasSize(5);
    assertThat(frameReceiverIds).filteredOn(PRIMARY_ID::equals).hasSize(5);
    assertThat(acknowledgers).containsExactlyInAnyOrderElementsOf(listProcesses(CACHE_IDS));
  }

  @Test
  void silentRelayIsBypassedAndThenAvoided() {
    String silentId = relayIds.getFirst();
    isCut = (from, to) -> from.equals(silentId) || to.equals(silentId);
    List<String> otherIds = CACHE_IDS.stream().filter(id -> !id.equals(silentId)).toList();

    replicateEntry();
    assertThat(acknowledgers).containsExactlyInAnyOrderElementsOf(listProcesses(otherIds));
    assertThat(lastAckMillis).isBetween(90L, 150L);

    replicateEntry();
    assertThat(acknowledgers).hasSize(otherIds.size());
    assertThat(lastAckMillis).isLessThan(50);
  }

  @Test
  void slowRelaysAreNotBypassedAfterTheFirstEntry() {
    frameDelayMillis = 40;
    replicateEntry();

    for (int entryIndex = 0; entryIndex < 100; entryIndex++) {
      frameSenderIds.clear();
      replicateEntry();

      assertThat(lastAckMillis).isGreaterThan(150);
      assertThat(frameSenderIds).filteredOn(PRIMARY_ID::equals).hasSize(5);
    }
  }

  @Test
  void cacheThatNoRelayReachesIsReachedDirectly() {
    String cacheId = relayIds.getLast();
    isCut = (from, to) -> to.equals(cacheId) && !from.equals(PRIMARY_ID);

    replicateEntry();

    assertThat(acknowledgers).hasSize(CACHE_IDS.size());
  }

  @Test
  void acknowledgementNamesTheProcessThatMadeIt() {
    String cacheId = relayIds.getLast();
    nodes.get(cacheId).process = new Roster.Reader(cacheId, 7);

    replicateEntry();

    assertThat(acknowledgers)
        .contains(new Roster.Reader(cacheId, 7))
        .doesNotContain(new Roster.Reader(cacheId, 1));
  }

  private void replicateEntry() {
    acknowledgers.clear();
    lastAckMillis = 0;
    Node primary = nodes.get(PRIMARY_ID);
    primary.startNanos = loop.getNanoTime();
    CACHE_IDS.forEach(
        id -> primary.router.tryMulticast(id, new Append(0, 1, 0, 0, 0, true, List.of())));
    loop.schedule(500 * MILLIS, () -> {});
    loop.runUntil(() -> loop.getNanoTime() >= primary.startNanos + 500 * MILLIS);
  }

  private static List<Roster.Reader> listProcesses(List<String> nodeIds) {
    return nodeIds.stream().map(id -> new Roster.Reader(id, 1)).toList();
  }

  private final class Node {
    final RelayRouter router;
    Roster.Reader process;
    long startNanos;

    Node(String nodeId) {
      process = new Roster.Reader(nodeId, 1);
      RoundPlan plan = new RoundPlan(IMAGE, nodeId, FrameBudget.SMALLEST);
      FrameSender sender = new FrameSender(loop, FrameBudget.SMALLEST, () -> plan, this::sendFrame);
      router =
          new RelayRouter(
              loop,
              sender,
              () -> plan,
              this::encodeFrame,
              this::handleMessage,
              new SimpleMeterRegistry());
    }

    private byte[] encodeFrame(PeerMessage message) {
      PeerFrames frames = new PeerFrames();
      frames.beginFrame("cluster", process);
      frames.add(message);
      return frames.copyFrame();
    }

    private int sendFrame(String nodeId, List<PeerMessage> messages) {
      frameSenderIds.add(process.nodeId());
      frameReceiverIds.add(nodeId);
      if (!isCut.test(process.nodeId(), nodeId)) {
        loop.schedule(
            frameDelayMillis * MILLIS,
            () -> messages.forEach(message -> nodes.get(nodeId).router.receive(process, message)));
      }
      return 1;
    }

    private void handleMessage(Roster.Reader origin, PeerMessage message) {
      if (message instanceof Append) {
        router.sendAck(
            origin.nodeId(), new Ack(0, 1, 1, 1, ReplicaKind.CACHE, true, 0, DiskPressure.NONE));
      } else if (acknowledgers.add(origin)) {
        lastAckMillis = (loop.getNanoTime() - startNanos) / MILLIS;
      }
    }
  }
}
