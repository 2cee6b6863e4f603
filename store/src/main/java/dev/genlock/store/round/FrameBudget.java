package dev.genlock.store.round;

/**
 * How many frames a store node may send to its peers.
 *
 * @param framesPerSecond the limit of a busy node for any one second
 * @param maxDirectPeerCount a shard with more peers reaches its caches through relays
 * @param minRelayRoundNanos the shortest interval between the entries of such a shard
 */
public record FrameBudget(int framesPerSecond, int maxDirectPeerCount, long minRelayRoundNanos) {
  /** A primary sends each peer an append and a commit, and answers those of the peer's shards. */
  static final int FRAMES_PER_DIRECT_PEER = 4;

  /** Gives 50 MB/s with one processor. */
  private static final int BYTES_PER_FRAME = 125_000;

  /** The rest is for probes, queries and joiners. */
  private static final double ROUND_SHARE = 0.8;

  /** Covers the time until an entry is visible on about 50 caches, with their usual pauses. */
  private static final long MIN_RELAY_ROUND_NANOS = 250_000_000;

  private static final long MAX_DIRECT_ROUND_NANOS = 100_000_000;

  /** For a node whose frames take their CPU time from its reads. */
  public static final FrameBudget ONE_PROCESSOR = create(400);

  /** For a node whose protocol loop can run beside its reads. */
  public static final FrameBudget SEVERAL_PROCESSORS = create(5_000);

  public static FrameBudget selectForThisProcess() {
    return Runtime.getRuntime().availableProcessors() == 1 ? ONE_PROCESSOR : SEVERAL_PROCESSORS;
  }

  private static FrameBudget create(int framesPerSecond) {
    double framesPerRound = ROUND_SHARE * framesPerSecond * MAX_DIRECT_ROUND_NANOS / 1e9;
    return new FrameBudget(
        framesPerSecond, (int) (framesPerRound / FRAMES_PER_DIRECT_PEER), MIN_RELAY_ROUND_NANOS);
  }

  /** Returns the rate at which the packets of one frame leave on a cluster with relays. */
  public int getRelayBytesPerSecond() {
    return framesPerSecond * BYTES_PER_FRAME;
  }

  /**
   * Returns the factor by which a node with {@code spareCpu} from 0 to 1 shortens its rounds and
   * exceeds this budget. A lower budget reflects costs that the process's CPU time does not show.
   */
  public double computeSpeedup(double spareCpu) {
    return framesPerSecond < SEVERAL_PROCESSORS.framesPerSecond
        ? 1
        : Math.pow(RoundPlan.MAX_SPEEDUP, spareCpu);
  }

  double getRoundFramesPerSecond() {
    return ROUND_SHARE * framesPerSecond;
  }
}
