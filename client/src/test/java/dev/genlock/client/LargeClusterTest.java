package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every node of a cluster in three zones reads every shard. Durations are virtual time. */
@Tag("slow")
class LargeClusterTest extends ClientFixture {
  private static final int READS_PER_SECOND = 80;

  private final List<GenlockClient> clients = new ArrayList<>();
  private final List<FeatureReader> readers = new ArrayList<>();
  private final Random random = new Random(3);
  private final List<Long> latenciesNanos = new ArrayList<>();
  private int failureCount;

  private void startCluster(int nodeCount, int clientCount, ClientOptions options) {
    cluster.nodes.clear();
    String[] nodeIds = IntStream.range(0, nodeCount).mapToObj(i -> "n" + i).toArray(String[]::new);
    for (int i = 0; i < nodeCount; i++) {
      FakeNode node = new FakeNode(nodeIds[i], cluster);
      node.zone = "zone-" + i % 3;
      node.replyDelayMillis = 1;
      node.jitterNanos = () -> (long) (random.nextExponential() * 500_000);
      cluster.nodes.put(node.id, node);
    }
    List.copyOf(cluster.shards.keySet()).forEach(shardId -> cluster.setReaders(shardId, nodeIds));
    while (clients.size() < clientCount) {
      clients.add(connect(options));
      readers.add(openReader());
    }
  }

  /** Afterwards each node's {@code readsPerSecond} is that of the last second. */
  private void offerReads(int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.nodes.values().forEach(node -> node.readCount = 0);
      for (int millis = 0; millis < 1000; millis++) {
        for (int i = millis * readers.size() * READS_PER_SECOND / 1000;
            i < (millis + 1) * readers.size() * READS_PER_SECOND / 1000;
            i++) {
          startRead(readers.get(i % readers.size()));
        }
        loop.runForMillis(1);
      }
      cluster.nodes.values().forEach(node -> node.readsPerSecond = node.readCount);
    }
  }

  private void startRead(FeatureReader reader) {
    long startNanos = loop.getNanoTime();
    CompletableFuture<FeatureVector> unused =
        reader
            .getVectorAsync(KEYS)
            .whenComplete(
                (vector, error) -> {
                  failureCount += error == null ? 0 : 1;
                  latenciesNanos.add(loop.getNanoTime() - startNanos);
                });
  }

  private double computePercentileMillis(double percentile) {
    latenciesNanos.sort(null);
    return latenciesNanos.get((int) Math.ceil(percentile / 100 * latenciesNanos.size()) - 1) / 1e6;
  }

  /** Stalls {@code node} for {@code fraction} of the time, for 12 ms on average. */
  private void scheduleStalls(FakeNode node, double fraction) {
    long stallNanos = (long) (random.nextExponential() * 12e6);
    node.stall(stallNanos);
    loop.schedule(
        stallNanos + (long) (random.nextExponential() * 12e6 * (1 - fraction) / fraction),
        () -> scheduleStalls(node, fraction));
  }

  /** Starts 3 nodes and 12 clients, in three zones. Round trips have a p95 of about 5 ms. */
  private void startNoisyCell(double... stalledFractions) {
    startCluster(3, 0, ClientOptions.DEFAULT);
    for (int i = 0; i < 12; i++) {
      clients.add(connect(ClientOptions.DEFAULT.withZone("zone-" + i % 3)));
      readers.add(openReader());
    }
    for (int i = 0; i < 3; i++) {
      FakeNode node = getNode("n" + i);
      node.jitterNanos = () -> (long) (random.nextExponential() * 1_200_000);
      scheduleStalls(node, stalledFractions[i]);
    }
    offerReads(10);
    latenciesNanos.clear();
  }

  private IntSummaryStatistics summarizeNodes(ToIntFunction<FakeNode> getCount) {
    return cluster.nodes.values().stream().mapToInt(getCount).summaryStatistics();
  }

  @Test
  void clientsKeepFewConnectionsAndLoadTheNodesEvenly() {
    int nodeCount = Integer.getInteger("nodeCount", 22);
    startCluster(nodeCount, nodeCount * 100 / 11, ClientOptions.DEFAULT);

    offerReads(Integer.getInteger("seconds", 20));

    IntSummaryStatistics rates = summarizeNodes(node -> node.readCount);
    assertThat((double) rates.getMax()).isLessThan(1.3 * rates.getAverage());
    assertThat((double) rates.getSum()).isLessThan(1.01 * READS_PER_SECOND * clients.size());
    assertThat(summarizeNodes(node -> node.acceptedCount).getSum())
        .isLessThanOrEqualTo(4L * clients.size());
    assertThat(failureCount).isZero();
  }

  @Test
  void clientsLeaveANodeOfTheirZoneThatOftenStalls() {
    startNoisyCell(0.25, 0.005, 0.005);

    int stallingNodeReadCount = 0;
    for (int second = 0; second < 30; second++) {
      offerReads(1);
      stallingNodeReadCount += getNode("n0").readCount;
    }

    assertThat(stallingNodeReadCount).isLessThan(latenciesNanos.size() / 10);
    assertThat(computePercentileMillis(99)).isLessThan(8);
  }

  @Test
  void hedgesHideTheStallsOfAllNodes() {
    startNoisyCell(0.05, 0.05, 0.05);

    offerReads(30);

    assertThat(computePercentileMillis(99)).isLessThan(10);
    assertThat(clients)
        .extracting(GenlockClient::getCounters)
        .allMatch(counters -> counters.readMessageCount() < 1.12 * counters.readCount());
  }

  @Test
  void subscriptionsSpreadFromTheSeedToAllNodes() {
    startCluster(10, 0, ClientOptions.DEFAULT);
    for (int i = 0; i < 100; i++) {
      client =
          GenlockClient.create(
              List.of(getNode("n0").getAddress()), ClientOptions.DEFAULT, cluster, loop);
      readers.add(openReader());
    }

    loop.runForMillis(61_000);

    IntSummaryStatistics connections = summarizeNodes(node -> node.connections.size());
    assertThat(connections.getSum()).isEqualTo(100);
    assertThat(connections.getMax()).isLessThan(25);
    assertThat(cluster.nodes.values().stream().flatMap(node -> node.connections.stream()))
        .allMatch(connection -> connection.routeKeys.size() == 1);
  }

  @Test
  void silentZoneDelaysNoReadByMoreThanTwoHedges() {
    startCluster(90, 30, ClientOptions.DEFAULT.withZone("zone-0"));
    offerReads(3);

    cluster.nodes.values().forEach(node -> node.silent = node.zone.equals("zone-0"));
    offerReads(2);

    assertThat(failureCount).isZero();
    assertThat(computePercentileMillis(100)).isLessThan(25);
  }

  @Test
  void totalOutageCostsFewerConnectionAttemptsThanReadsAndEndsPromptly() {
    startCluster(330, 1, ClientOptions.DEFAULT);
    offerReads(1);
    cluster.nodes.values().forEach(FakeNode::kill);
    offerReads(2);
    long acceptedCount = summarizeNodes(node -> node.acceptedCount).getSum();

    offerReads(10);
    assertThat(summarizeNodes(node -> node.acceptedCount).getSum() - acceptedCount)
        .isLessThan(10 * READS_PER_SECOND / 8);

    cluster.nodes.values().forEach(node -> node.dead = false);
    loop.runForMillis(150);
    ClientCounters counters = client.getCounters();
    assertThat(counters.readCount() + counters.readFailureCount()).isEqualTo(13 * READS_PER_SECOND);
  }
}
