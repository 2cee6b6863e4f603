package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted voter from breaking promises that an old copy of its disk has forgotten.
 *
 * <p>While the gate is closed the node neither votes, stands for election nor acknowledges appends.
 * It opens once the node has heard from enough other voters to intersect every majority that it may
 * have been part of. From then on the highest term and the newest log among their reports are a
 * floor: the node may have voted in that term and acknowledged that log.
 *
 * <p>A leader that has not answered counts the previous process's acknowledgements for its whole
 * term, so that term must end first. The node's probes then state a later term, and each voter that
 * receives one refuses earlier leaders. Thread-safe.
 */
final class RestartGate {
  /**
   * How long the gate waits for every voter before it accepts fewer, which may end a leader's term.
   * Safety does not depend on this timeout; see {@link RpcGuard#collectVote}.
   */
  static final long SETTLING_NANOS = 3_000_000_000L;

  private volatile @Nullable LogPosition floor;
  private final AtomicLong minimumLeaderTerm = new AtomicLong();

  /** The term that the reports must reach while the leader is silent, or 0. Loop only. */
  private long fenceTerm;

  /** Opens the gate for a disk that is new, or if {@code skipRestartCheck} is set. */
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
    LogPosition highest =
        reports.stream().map(MemberReport::position).reduce(LogPosition.EMPTY, LogPosition::merge);
    Set<Address> silent = new HashSet<>(otherVoters);
    int voterCount = otherVoters.size() + 1;
    List<MemberReport> intact = new ArrayList<>();
    for (MemberReport report : reports) {
      if (silent.remove(report.member().address()) && isIntact(report, voterCount)) {
        intact.add(report);
      }
    }
    int requiredCount = voterCount - (voterCount / 2 + 1) + 1;
    if (silent.isEmpty()) {
      floor = highest;
    } else if (intact.size() >= requiredCount && closedNanos >= SETTLING_NANOS) {
      // A leader's own term is that of its last entry, since its report may state a later fence.
      boolean hasLeaderReport =
          intact.stream()
              .anyMatch(
                  report ->
                      report.leading()
                          && report.position().lastEntryTerm() == highest.currentTerm());
      if (!hasLeaderReport && fenceTerm == 0) {
        fenceTerm = highest.currentTerm() + 1;
        fenceLeadersBefore(fenceTerm);
      }
      if (hasLeaderReport
          || intact.stream().filter(report -> report.position().currentTerm() >= fenceTerm).count()
              >= requiredCount) {
        floor = highest;
      }
    }
  }

  /**
   * Returns {@code voters} for this node's report, without {@code self} while the gate is closed
   * and the group tolerates two old disks. A report that lists its sender counts as coming from an
   * intact disk, so two restored copies would otherwise confirm each other.
   */
  List<Member> filterReportedVoters(Member self, List<Member> voters) {
    return isOpen() || !toleratesTwoOldDisks(voters.size())
        ? voters
        : voters.stream().filter(voter -> !voter.equals(self)).toList();
  }

  /** A disk from before the group had grown does not know that it must omit itself. */
  private static boolean isIntact(MemberReport report, int voterCount) {
    return report.voters().contains(report.member())
        && (!toleratesTwoOldDisks(voterCount) || toleratesTwoOldDisks(report.voters().size()));
  }

  private static boolean toleratesTwoOldDisks(int voterCount) {
    return (voterCount - 1) / 2 >= 2;
  }

  /** Makes this node refuse the leaders of the terms before {@code term}. */
  void fenceLeadersBefore(long term) {
    minimumLeaderTerm.accumulateAndGet(term, Math::max);
  }

  boolean isOpen() {
    return floor != null;
  }

  /** Returns the floor, whose log is empty while the gate is closed, with any later fenced term. */
  LogPosition getFloor() {
    return Objects.requireNonNullElse(floor, LogPosition.EMPTY)
        .merge(new LogPosition(minimumLeaderTerm.get(), 0, 0));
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
