package dev.genlock.harness.bench;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.launcher.cluster.ClusterHealth;
import dev.genlock.launcher.cluster.HealthProbe;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.Polling;
import dev.genlock.protocol.admin.NodesReply;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Waits for the replicas of the local cluster, and describes how evenly they are spread. */
final class PlacementWatcher implements AutoCloseable {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SETTLING_TIMEOUT = Duration.ofMinutes(10);

  /** Longer than the planner waits after a change of membership before it moves a replica. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(8);

  private static final Duration READ_SAMPLE_DURATION = Duration.ofSeconds(2);

  /** Each poll costs the servers CPU time during the measurement. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final LocalCluster cluster;
  private final ClusterHealth health;
  private final HealthProbe probe;
  private long unsettledNanos;

  private record ReadSample(double rowCount, long takenNanos) {
    double computeRateSince(ReadSample earlier) {
      return (rowCount - earlier.rowCount) * 1e9 / (takenNanos - earlier.takenNanos);
    }
  }

  PlacementWatcher(LocalCluster cluster, ClusterHealth health) {
    this.cluster = cluster;
    this.health = health;
    probe = new HealthProbe(cluster.getCredentials());
    // A node's first scrape loads classes, which should not happen during a measurement.
    sampleReads();
  }

  /** Returns when every shard has all its voters on nodes other than {@code lostNodeId}. */
  void waitUntilHealthy(@Nullable String lostNodeId) {
    waitUntilNoProblem(RECOVERY_TIMEOUT, () -> health.findProblem(lostNodeId));
  }

  /** Returns when {@code store} answers 200 at /replicated. */
  void waitUntilReplicated(LocalNode store) {
    waitUntilNoProblem(
        RECOVERY_TIMEOUT,
        () ->
            probe.isReplicated(store)
                ? Optional.empty()
                : Optional.of(store.getId() + " does not answer 200 at /replicated"));
  }

  /** Returns when every shard has been at its target for {@link #STABLE_DURATION}. */
  void waitUntilSettled() {
    unsettledNanos = System.nanoTime();
    waitUntilNoProblem(SETTLING_TIMEOUT, this::findRecentMove);
    waitUntilHealthy(null);
  }

  /** Samples the store nodes, and returns the range of their replicas, memory and read rates. */
  String describeBalance() {
    List<ReadSample> before = sampleReads();
    Polling.waitFor(READ_SAMPLE_DURATION);
    List<ReadSample> after = sampleReads();
    NodesReply reply = probe.fetchNodes(cluster.getUrl()).orElseThrow();
    List<NodesReply.StoreNode> stores = reply.storeNodes();
    return "%d shards on %d stores, each with %s voters, %s caches, %s MiB and %s rows read/s"
        .formatted(
            reply.shards().shardCount(),
            stores.size(),
            formatRange(stores.stream().mapToDouble(NodesReply.StoreNode::voterCount)),
            formatRange(stores.stream().mapToDouble(NodesReply.StoreNode::cacheCount)),
            formatRange(stores.stream().mapToDouble(node -> node.memoryUsedBytes() / 0x1p20)),
            formatRange(
                IntStream.range(0, after.size())
                    .mapToDouble(index -> after.get(index).computeRateSince(before.get(index)))));
  }

  @Override
  public void close() {
    probe.close();
  }

  private Optional<String> findRecentMove() {
    NodesReply.ShardHealth shards =
        probe.fetchNodes(cluster.getUrl()).map(NodesReply::shards).orElse(null);
    if (shards == null || shards.movingCount() + shards.underReplicatedCount() > 0) {
      unsettledNanos = System.nanoTime();
    }
    return System.nanoTime() - unsettledNanos < STABLE_DURATION.toNanos()
        ? Optional.of("the registry reports " + shards)
        : Optional.empty();
  }

  private List<ReadSample> sampleReads() {
    return cluster.getNodes(NodeRole.STORE).stream()
        .map(
            node ->
                new ReadSample(
                    probe.fetchMetric(node, "genlock_store_read_rows_total").orElse(Double.NaN),
                    System.nanoTime()))
        .toList();
  }

  private static String formatRange(DoubleStream values) {
    DoubleSummaryStatistics statistics = values.summaryStatistics();
    return String.format(Locale.ROOT, "%.0f to %.0f", statistics.getMin(), statistics.getMax());
  }

  private static void waitUntilNoProblem(Duration timeout, Supplier<Optional<String>> findProblem) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Optional<String> problem = findProblem.get();
        problem.isPresent();
        problem = findProblem.get()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "the cluster did not recover within %d s: %s"
                .formatted(timeout.toSeconds(), problem.get()));
      }
      Polling.waitFor(POLL_INTERVAL);
    }
  }
}
