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

  /** Gives 50 MB/s with the smallest budget. */
  private static final int BYTES_PER_FRAME = 125_000;

  /** The rest is for probes, queries and joiners. */
  private static final double ROUND_SHARE = 0.8;

  /** Covers the time until an entry is visible on about 50 caches, with their usual pauses. */
  private static final long MIN_RELAY_ROUND_NANOS = 250_000_000;

  private static final long MAX_DIRECT_ROUND_NANOS = 100_000_000;

  /** The share of a node's processors that the packets of its frames may take. */
  private static final double PACKET_CPU_SHARE = 0.1;

  /** A node receives a frame for each that it sends, and every second one is acknowledged alone. */
  private static final int PACKETS_PER_FRAME = 3;

  /** An allowance for the system call of a packet, which counts as the node's own CPU time. */
  private static final double OWN_PACKET_NANOS = 5_000;

  public static final FrameBudget SMALLEST = create(400);
  public static final FrameBudget LARGEST = create(5_000);

  /**
   * Returns the budget of a machine on which a packet takes {@code packetNanos} of CPU outside the
   * node's process. It is one of a few steps, so that like machines have the same plan. With one
   * processor every frame delays reads, whatever it costs.
   */
  public static FrameBudget select(int processorCount, double packetNanos) {
    if (processorCount == 1) {
      return SMALLEST;
    }
    double frameNanos = PACKETS_PER_FRAME * (OWN_PACKET_NANOS + Math.max(0, packetNanos));
    double allowedCount = PACKET_CPU_SHARE * processorCount * 1e9 / frameNanos;
    int multiple = (int) Math.max(1, allowedCount / SMALLEST.framesPerSecond);
    return allowedCount >= LARGEST.framesPerSecond
        ? LARGEST
        : create(SMALLEST.framesPerSecond * Integer.highestOneBit(multiple));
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
    return framesPerSecond < LARGEST.framesPerSecond
        ? 1
        : Math.pow(RoundPlan.MAX_SPEEDUP, spareCpu);
  }

  double getRoundFramesPerSecond() {
    return ROUND_SHARE * framesPerSecond;
  }
}
