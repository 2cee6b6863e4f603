package dev.genlock.client.connection;

import java.util.random.RandomGenerator;

/**
 * Orders equally healthy links. The random rank keeps a lightly loaded client on the same nodes and
 * spreads different clients. Reads in flight outweigh it once the client is busy, and so do a
 * longer round trip and lost hedges. Loop only.
 */
public final class NodeCost {
  private static final int COST_PER_READ = 64;
  private static final int COST_PER_BUFFERED_READ = COST_PER_READ / 4;
  private static final int RANK_COUNT = 16 * COST_PER_READ;
  private static final int SOCKET_WRITE_COST = 2 * RANK_COUNT;
  private static final int OTHER_ZONE_COST = 4 * RANK_COUNT;

  /** Round trips below this cost nothing, so clients on a fast network keep to their ranks. */
  private static final long FREE_ROUND_TRIP_NANOS = 1_000_000L;

  private static final long ROUND_TRIP_NANOS_PER_COST = 500L;

  /** Limits the effect of one stall on the mean round trip. */
  private static final long MAX_ROUND_TRIP_NANOS = 20_000_000L;

  /** One recent loss outweighs the rank, and three outweigh the zone. */
  private static final int COST_PER_LOST_HEDGE = 3 * RANK_COUNT / 2;

  /** A busy client loses many hedges in one stall. */
  private static final int MAX_LOST_HEDGE_COST = 8 * COST_PER_LOST_HEDGE;

  /** The low bits only order the links of one rank, of which a large cluster has several. */
  private final int randomOrder;

  private boolean inOtherZone;
  private boolean preferred;
  private long meanRoundTripNanos;
  private int lostHedgeCost;
  private int idleCost;
  private int inFlightReadCount;
  private int bufferedReadCount;

  NodeCost(RandomGenerator random) {
    randomOrder = random.nextInt(RANK_COUNT * RANK_COUNT);
    updateIdleCost();
  }

  /**
   * Returns the cost of one more frame to this node. It includes {@link #SOCKET_WRITE_COST} only if
   * {@code bufferedReadCount} is 0, because buffered frames share one socket write.
   */
  public int getCost() {
    return idleCost
        + (inFlightReadCount - bufferedReadCount) * COST_PER_READ
        + (bufferedReadCount == 0 ? SOCKET_WRITE_COST : bufferedReadCount * COST_PER_BUFFERED_READ);
  }

  /** Returns a key that sorts the client's zone first, and does not depend on the traffic. */
  public int getStaticOrder() {
    return randomOrder + (inOtherZone ? RANK_COUNT * RANK_COUNT : 0);
  }

  public boolean isInOtherZone() {
    return inOtherZone;
  }

  void setInOtherZone(boolean inOtherZone) {
    this.inOtherZone = inOtherZone;
    updateIdleCost();
  }

  /** A preferred link outranks the others until its round trip is half as long again as theirs. */
  public void setPreferred(boolean preferred) {
    this.preferred = preferred;
    updateIdleCost();
  }

  public int getInFlightReadCount() {
    return inFlightReadCount;
  }

  public void addInFlightReads(int count) {
    inFlightReadCount += count;
  }

  public boolean hasBufferedReads() {
    return bufferedReadCount > 0;
  }

  void addBufferedRead() {
    bufferedReadCount++;
  }

  void clearBufferedReads() {
    bufferedReadCount = 0;
  }

  public void recordRoundTrip(long roundTripNanos) {
    meanRoundTripNanos +=
        (Math.min(roundTripNanos, MAX_ROUND_TRIP_NANOS) - meanRoundTripNanos) >> 5;
    updateIdleCost();
  }

  /** Counts a refusal for overload like the slowest reply, which moves reads to other nodes. */
  public void recordOverload() {
    recordRoundTrip(MAX_ROUND_TRIP_NANOS);
  }

  /** Records that another node answered a read first, although it was asked later. */
  public void recordLostHedge() {
    lostHedgeCost = Math.min(MAX_LOST_HEDGE_COST, lostHedgeCost + COST_PER_LOST_HEDGE);
    updateIdleCost();
  }

  /** Removes an eighth of the cost of lost hedges, and returns whether none is left. */
  public boolean decayLostHedges() {
    lostHedgeCost = lostHedgeCost * 7 / 8;
    updateIdleCost();
    return lostHedgeCost == 0;
  }

  /** Halves the mean round trip in 180 calls, so that a node that was slow is tried again. */
  void decayRoundTrip() {
    meanRoundTripNanos -= meanRoundTripNanos >> 8;
    updateIdleCost();
  }

  private void updateIdleCost() {
    long roundTripNanos = preferred ? meanRoundTripNanos * 2 / 3 : meanRoundTripNanos;
    idleCost =
        (preferred ? -RANK_COUNT / 4 : randomOrder / RANK_COUNT)
            + (inOtherZone ? OTHER_ZONE_COST : 0)
            + lostHedgeCost
            + (int)
                (Math.max(0, roundTripNanos - FREE_ROUND_TRIP_NANOS) / ROUND_TRIP_NANOS_PER_COST);
  }
}
