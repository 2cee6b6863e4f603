package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted voter from breaking promises that an old copy of its disk has forgotten.
 *
 * <p>While the gate is closed the node neither votes, stands for election nor acknowledges appends.
 * It opens once the node has heard from enough other voters to intersect every majority that it may
 * have been part of. From then on the highest term and the newest log among their reports are a
 * floor: the node may have voted in that term and acknowledged that log. Thread-safe.
 */
final class RestartGate {
  /**
   * How long the gate waits for every voter before it accepts fewer. Elections and commits that
   * counted the previous process have completed or timed out by then, so the reports show them.
   */
  static final long SETTLING_NANOS = 3_000_000_000L;

  private volatile @Nullable LogPosition floor;

  /** Opens the gate for a disk that is new, or that an operator vouches for. */
  void openUnconditionally() {
    floor = LogPosition.EMPTY;
  }

  /**
   * Opens the gate if {@code reports} suffice.
   *
   * @param otherVoters the address of every other voter
   * @param reports the current reports of the same group, or of nodes with a new disk
   */
  void tryOpen(Set<Address> otherVoters, List<MemberReport> reports, long closedNanos) {
    LogPosition highest = LogPosition.EMPTY;
    Set<Address> silent = new HashSet<>(otherVoters);
    int intactCount = 0;
    for (MemberReport report : reports) {
      highest = highest.merge(report.position());
      if (silent.remove(report.member().address()) && report.voters().contains(report.member())) {
        intactCount++;
      }
    }
    int voterCount = otherVoters.size() + 1;
    int requiredCount = voterCount - (voterCount / 2 + 1) + 1;
    if (silent.isEmpty() || (intactCount >= requiredCount && closedNanos >= SETTLING_NANOS)) {
      floor = highest;
    }
  }

  boolean isOpen() {
    return floor != null;
  }

  /** Returns the floor, which is empty while the gate is closed. */
  LogPosition getFloor() {
    return Objects.requireNonNullElse(floor, LogPosition.EMPTY);
  }

  /**
   * Returns true if this node may support a candidate, itself included.
   *
   * @param preVote true for the poll that precedes an election, which promises nothing for a term
   */
  boolean permitsVote(LogPosition candidate, boolean preVote) {
    LogPosition minimum = floor;
    return minimum != null
        && !minimum.hasNewerLogThan(candidate)
        && (preVote || candidate.currentTerm() > minimum.currentTerm());
  }
}
