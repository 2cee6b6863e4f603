package dev.genlock.core.image;

/** The durations that fencing rests on. Monotonic clocks may run up to 1% fast or slow. */
public final class LeaseTimes {
  /** The most that one monotonic clock advances for each unit of another. */
  public static final double MAX_RATE_RATIO = 1.01 / 0.99;

  /** A lease ends this long after the node noted the time of its request. */
  public static final long LEASE_NANOS = 3_000_000_000L;

  /** No lease on an older epoch outlives the confirmation of an epoch by more than this. */
  public static final long FENCE_NANOS = 3_100_000_000L;

  /**
   * A node reads its tables only this long after a request that the leader or a majority of
   * delegates granted.
   */
  public static final long READER_LEASE_NANOS = 1_200_000_000L;

  /** No reader lease outlives its grant by more than this. */
  public static final long READER_FENCE_NANOS = 1_240_000_000L;

  /**
   * What a node says under its lease may be used until this long after the request was sent. With
   * the fence time, that stays within the 5 s for which an older epoch may answer.
   */
  public static final long ANSWER_VALIDITY_NANOS = 1_800_000_000L;

  /** The interval between a store node's lease requests, which are also its heartbeats. */
  public static final long RENEWAL_INTERVAL_NANOS = 250_000_000L;

  private LeaseTimes() {}
}
