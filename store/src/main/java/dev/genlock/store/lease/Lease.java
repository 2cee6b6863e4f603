package dev.genlock.store.lease;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.TimeLimits;

/**
 * The right to answer under {@code epoch} until {@code deadlineNanos} on this process's lease
 * clock, with an estimate of cluster time. That advances on the monotonic clock, which a wrong wall
 * clock cannot move.
 *
 * @param readerDeadlineNanos until when commits are certain to wait for this process, so that its
 *     tables are current
 * @param requestSuspendedNanos the total suspension time when the last granted request was sent
 * @param registryEndMicros the cluster time at which the lease would end without the delegates
 */
public record Lease(
    long epoch,
    long deadlineNanos,
    long readerDeadlineNanos,
    long anchorNanos,
    long anchorClusterTimeMicros,
    long requestSuspendedNanos,
    Watermarks watermarks,
    long registryEndMicros) {
  /** Creates a lease without watermarks. */
  public Lease(
      long epoch,
      long deadlineNanos,
      long readerDeadlineNanos,
      long anchorNanos,
      long anchorClusterTimeMicros,
      long requestSuspendedNanos) {
    this(
        epoch,
        deadlineNanos,
        readerDeadlineNanos,
        anchorNanos,
        anchorClusterTimeMicros,
        requestSuspendedNanos,
        Watermarks.EMPTY,
        Long.MAX_VALUE);
  }

  public boolean isValid(long leaseNowNanos) {
    return deadlineNanos - leaseNowNanos > 0;
  }

  public boolean mayRead(long leaseNowNanos) {
    return isValid(leaseNowNanos) && readerDeadlineNanos - leaseNowNanos > 0;
  }

  public long getClusterTimeMicros(long nowNanos) {
    return anchorClusterTimeMicros + (nowNanos - anchorNanos) / 1000;
  }

  /**
   * Returns the cluster time by which rows may be removed at {@code nowMicros}. It stands still
   * while the registry is unreachable, because that may have lengthened a retention.
   */
  public long limitRemovalTimeMicros(long nowMicros) {
    return Math.min(nowMicros, registryEndMicros);
  }

  /** Returns whether the estimate of cluster time may be behind by more than clocks may differ. */
  public boolean omitsSuspension(long suspendedNanos) {
    return (suspendedNanos - requestSuspendedNanos) / 1000 > TimeLimits.MAX_CLOCK_SKEW_MICROS;
  }

  Lease withRequestSuspendedNanos(long suspendedNanos) {
    return new Lease(
        epoch,
        deadlineNanos,
        readerDeadlineNanos,
        anchorNanos,
        anchorClusterTimeMicros,
        suspendedNanos,
        watermarks,
        registryEndMicros);
  }

  Lease withWatermarks(Watermarks newWatermarks) {
    return new Lease(
        epoch,
        deadlineNanos,
        readerDeadlineNanos,
        anchorNanos,
        anchorClusterTimeMicros,
        requestSuspendedNanos,
        newWatermarks,
        registryEndMicros);
  }

  /**
   * Returns the lease after a grant for a request sent at {@code sentNanos} on the lease clock. The
   * grant's epoch was current at some time after that, so the deadline also holds for any newer
   * {@code newEpoch}.
   */
  Lease renew(
      long newEpoch,
      long sentNanos,
      long nowNanos,
      long suspendedNanos,
      long grantedClusterTimeMicros) {

    // The registry read its clock between the request and the grant. A slow grant bounds cluster
    // time only loosely, so the earlier estimate is kept if it lies within those bounds.
    long clusterTimeMicros =
        epoch == 0
            ? grantedClusterTimeMicros
            : Math.clamp(
                getClusterTimeMicros(nowNanos),
                grantedClusterTimeMicros,
                grantedClusterTimeMicros + (nowNanos + suspendedNanos - sentNanos) / 1000);
    return new Lease(
            newEpoch,
            getLater(deadlineNanos, sentNanos + LeaseTimes.LEASE_NANOS),
            readerDeadlineNanos,
            nowNanos,
            clusterTimeMicros,
            requestSuspendedNanos,
            watermarks,
            grantedClusterTimeMicros + LeaseTimes.LEASE_NANOS / 1000)
        .extendReading(sentNanos);
  }

  /** Returns the lease on the same epoch with another estimate of cluster time. */
  Lease withClusterTime(long nowNanos, long clusterTimeMicros) {
    return new Lease(
        epoch,
        deadlineNanos,
        readerDeadlineNanos,
        nowNanos,
        clusterTimeMicros,
        requestSuspendedNanos,
        watermarks,
        registryEndMicros);
  }

  /** Returns the lease on {@code newEpoch}, which ends no earlier than {@code minDeadlineNanos}. */
  Lease withEpoch(long newEpoch, long minDeadlineNanos) {
    return new Lease(
        newEpoch,
        getLater(deadlineNanos, minDeadlineNanos),
        readerDeadlineNanos,
        anchorNanos,
        anchorClusterTimeMicros,
        requestSuspendedNanos,
        watermarks,
        registryEndMicros);
  }

  Lease extendReading(long sentNanos) {
    return new Lease(
        epoch,
        deadlineNanos,
        getLater(readerDeadlineNanos, sentNanos + LeaseTimes.READER_LEASE_NANOS),
        anchorNanos,
        anchorClusterTimeMicros,
        requestSuspendedNanos,
        watermarks,
        registryEndMicros);
  }

  private static long getLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }
}
