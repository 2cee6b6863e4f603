package dev.genlock.simulator;

import dev.genlock.store.replication.VisibilitySettings;
import dev.genlock.store.round.FrameBudget;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The dimensions of one simulated cluster.
 *
 * @param maxLogLength the entries after which a shard's disk asks for a checkpoint
 * @param snapshotInterval the entries between two snapshots of the registry
 * @param readTimeout a long one lets replies that outlived their lease reach a waiting call
 * @param shardLoopCount 0 if the node loop owns the shards
 * @param batchBytes the rows in one backfill batch; the other batch limits are small multiples
 */
record ClusterShape(
    int registryNodeCount,
    int storeNodeCount,
    int replicationFactor,
    int readLoopCount,
    long maxLatencyNanos,
    long maxSyncNanos,
    int maxLogLength,
    int snapshotInterval,
    int batchBytes,
    Duration replacementDelay,
    Duration readTimeout,
    FrameBudget frameBudget,
    VisibilitySettings visibility,
    int shardLoopCount) {

  /** A cluster whose nodes keep their shards on the node loop. */
  ClusterShape(
      int registryNodeCount,
      int storeNodeCount,
      int replicationFactor,
      int readLoopCount,
      long maxLatencyNanos,
      long maxSyncNanos,
      int maxLogLength,
      int snapshotInterval,
      int batchBytes,
      Duration replacementDelay,
      Duration readTimeout,
      FrameBudget frameBudget,
      VisibilitySettings visibility) {
    this(
        registryNodeCount,
        storeNodeCount,
        replicationFactor,
        readLoopCount,
        maxLatencyNanos,
        maxSyncNanos,
        maxLogLength,
        snapshotInterval,
        batchBytes,
        replacementDelay,
        readTimeout,
        frameBudget,
        visibility,
        0);
  }

  /** A cluster that sends its entries directly. */
  ClusterShape(
      int registryNodeCount,
      int storeNodeCount,
      int replicationFactor,
      int readLoopCount,
      long maxLatencyNanos,
      long maxSyncNanos,
      int maxLogLength,
      int snapshotInterval,
      int batchBytes,
      Duration replacementDelay,
      Duration readTimeout) {
    this(
        registryNodeCount,
        storeNodeCount,
        replicationFactor,
        readLoopCount,
        maxLatencyNanos,
        maxSyncNanos,
        maxLogLength,
        snapshotInterval,
        batchBytes,
        replacementDelay,
        readTimeout,
        FrameBudget.LARGEST,
        VisibilitySettings.DEFAULT);
  }

  boolean relaysAllCaches() {
    return frameBudget.maxDirectPeerCount() == 0;
  }

  static ClusterShape draw(RandomGenerator random, long seed) {
    int replicationFactor = random.nextInt(4) == 0 ? 5 : 3;
    boolean hasRelays = random.nextInt(3) == 0;
    FrameBudget budget = random.nextInt(4) == 0 ? FrameBudget.SMALLEST : FrameBudget.LARGEST;
    return new ClusterShape(
        random.nextInt(6) == 0 ? 5 : 3,
        replicationFactor + random.nextInt(replicationFactor == 3 ? 3 : 2) + (hasRelays ? 3 : 0),
        replicationFactor,
        1 + random.nextInt(2),
        200_000L << random.nextInt(7),
        500_000L << random.nextInt(7),
        2 << random.nextInt(6),
        random.nextInt(40, 200),
        64 << random.nextInt(6),
        Duration.ofSeconds(random.nextInt(1, 10)),
        Duration.ofSeconds(random.nextBoolean() ? 1 : 12),
        hasRelays
            ? new FrameBudget(budget.framesPerSecond(), 0, 25_000_000L << random.nextInt(4))
            : budget,
        drawVisibility(random).withMaxFanOut(1 << Math.floorMod(seed, 3)),
        Math.max(0, new SplittableRandom(seed).nextInt(-1, 4)));
  }

  /** Two seeds in three schedule every entry, some with a lead that outlasts a change of term. */
  private static VisibilitySettings drawVisibility(RandomGenerator random) {
    return random.nextInt(3) == 0
        ? VisibilitySettings.DEFAULT
        : new VisibilitySettings(0, 0, (1_000_000L << (2 * random.nextInt(5))) - 1_000_000);
  }
}
