package dev.genlock.store.lease;

import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.RegistryMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** The delegates' grants for one query, and the readings of their wall clocks. */
final class DelegateRound {
  /** Two clocks agree if they differ by at most this. */
  private static final long AGREEMENT_MICROS = 200_000;

  /** A wall clock minus the local monotonic clock lies between these values. */
  private record ClockOffset(long minMicros, long maxMicros) {}

  final long epoch;
  final SendTime sendTime;
  private final DelegateTerm term;
  private final Set<Roster.Reader> grantors = new HashSet<>();
  private final List<ClockOffset> clockOffsets = new ArrayList<>();
  private int epochGrantCount;
  private int pledgeCount;

  DelegateRound(long epoch, DelegateTerm term, SendTime sendTime) {
    this.epoch = epoch;
    this.term = term;
    this.sendTime = sendTime;
  }

  /** Returns false if the sender of {@code grant} is no member, or has been counted already. */
  boolean tryAddGrant(RegistryMessage.DelegateGrant grant, long nowNanos, long leaseNowNanos) {
    if (!term.hasMember(grant.delegate()) || !grantors.add(grant.delegate())) {
      return false;
    }
    if (grant.coversEpoch()) {
      epochGrantCount++;
      pledgeCount += grant.pledgedEpoch() >= term.firstEpoch() ? 1 : 0;
    }
    addClockReading(grant.wallTimeMicros(), nowNanos, leaseNowNanos - sendTime.leaseNanos());
    return true;
  }

  /** Records a wall clock that was read at most {@code ageNanos} before {@code nowNanos}. */
  void addClockReading(long wallTimeMicros, long nowNanos, long ageNanos) {
    long offsetMicros = wallTimeMicros - nowNanos / 1000;
    clockOffsets.add(new ClockOffset(offsetMicros, offsetMicros + ageNanos / 1000));
  }

  boolean hasReaderMajority() {
    return grantors.size() >= term.getMajorityCount();
  }

  boolean hasMajority() {
    return epochGrantCount >= term.getMajorityCount();
  }

  boolean hasFullQuorum() {
    return epochGrantCount >= term.getFullQuorumCount();
  }

  boolean hasFullQuorumOfPledges() {
    return pledgeCount >= term.getFullQuorumCount();
  }

  /**
   * Returns the cluster time at {@code nowNanos}, which one wrong wall clock cannot falsify: the
   * median of three or more readings, a time between two that agree, or else a reading that agrees
   * with {@code estimateMicros}. It is empty if there is none of these.
   */
  OptionalLong findClusterTimeMicros(long estimateMicros, long nowNanos) {
    long offsetMicros = estimateMicros - nowNanos / 1000;
    long[] errors =
        clockOffsets.stream()
            .mapToLong(
                clock -> Math.clamp(offsetMicros, clock.minMicros, clock.maxMicros) - offsetMicros)
            .sorted()
            .toArray();
    long lower = errors[(errors.length - 1) / 2];
    long upper = errors[errors.length / 2];
    if (errors.length > 2 || (errors.length == 2 && upper - lower <= AGREEMENT_MICROS)) {
      return OptionalLong.of(estimateMicros + Math.clamp(0L, lower, upper));
    }
    long nearest = Math.abs(lower) < Math.abs(upper) ? lower : upper;
    return Math.abs(nearest) <= AGREEMENT_MICROS
        ? OptionalLong.of(estimateMicros + nearest)
        : OptionalLong.empty();
  }
}
