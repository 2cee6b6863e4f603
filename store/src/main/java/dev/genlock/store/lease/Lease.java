package dev.genlock.store.lease;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.record.Copyable;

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
@Copyable
public record Lease(
    long epoch,
    long deadlineNanos,
    long readerDeadlineNanos,
    long anchorNanos,
    long anchorClusterTimeMicros,
    long requestSuspendedNanos,
    Watermarks watermarks,
    long registryEndMicros)
    implements LeaseBuilder.With {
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
    return with().anchorNanos(nowNanos).anchorClusterTimeMicros(clusterTimeMicros).build();
  }

  /** Returns the lease on {@code newEpoch}, which ends no earlier than {@code minDeadlineNanos}. */
  Lease withEpoch(long newEpoch, long minDeadlineNanos) {
    return with().epoch(newEpoch).deadlineNanos(getLater(deadlineNanos, minDeadlineNanos)).build();
  }

  Lease extendReading(long sentNanos) {
    return withReaderDeadlineNanos(
        getLater(readerDeadlineNanos, sentNanos + LeaseTimes.READER_LEASE_NANOS));
  }

  private static long getLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }
}
