package dev.genlock.registry.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeMessage.DelegateReport;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.state.RegistryState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one leader knows of the leases that the delegates can still extend. An epoch is
 * <i>confirmed</i> when no lease on an older one can start, and <i>fenced</i> one fence time later,
 * when none can last. See {@link DelegateTerm}.
 */
final class EpochFence {
  private static final long CONFIRMATION_TIMEOUT_NANOS = 5_000_000_000L;

  /** The longest time for which {@link #getEarlierFencedEpoch} can look back. */
  private static final long HISTORY_NANOS = 120_000_000_000L;

  /** A manifest then outlasts the loss of the registry and of one store node. */
  private static final int MANIFEST_COPY_COUNT = 2;

  private record Confirmation(long epoch, long timeNanos) {}

  private record Waiter(
      long epoch, long startNanos, Runnable onConfirmed, Consumer<GenlockException> onFailure) {}

  private final EventLoop loop;
  private final RegistryState state;
  private final Map<Roster.Reader, DelegateReport> reports = new HashMap<>();

  /** When this leader first knew that each stopped delegate had ended. */
  private final Map<Roster.Reader, Long> stopNanosByProcess = new HashMap<>();

  private final ArrayDeque<Confirmation> unfencedConfirmations = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** Each recent value of {@link #fencedEpoch} with its time, after the last older one. */
  private final List<Confirmation> fenceHistory = new ArrayList<>();

  private long confirmedEpoch;
  private long fencedEpoch;

  /** The last time at which the confirmed epoch rose, or was the newest. */
  private long progressNanos;

  EpochFence(EventLoop loop, RegistryState state) {
    this.loop = loop;
    this.state = state;
    fencedEpoch = state.getFencedEpoch();
    confirmedEpoch = fencedEpoch;
    progressNanos = loop.getNanoTime();
    fenceHistory.add(new Confirmation(fencedEpoch, progressNanos));
  }

  long getConfirmedEpoch() {
    return confirmedEpoch;
  }

  long getFencedEpoch() {
    return fencedEpoch;
  }

  /**
   * Returns the epoch that was fenced {@code ageNanos} ago, or at the takeover if that is later.
   */
  long getEarlierFencedEpoch(long ageNanos) {
    return fenceHistory.reversed().stream()
        .filter(fence -> loop.getNanoTime() - fence.timeNanos >= ageNanos)
        .findFirst()
        .orElse(fenceHistory.getFirst())
        .epoch;
  }

  /** Returns whether enough live delegates hold each of the manifests of {@code epoch}. */
  boolean hasDelegatedManifests(Collection<String> manifestIds, long epoch) {
    ClusterImage image = state.getImage();
    List<Roster.Reader> members =
        image.getDelegateTerm().members().stream()
            .map(DelegateTerm.Member::toProcess)
            .filter(image::isLive)
            .toList();
    List<NodeMessage.ManifestBacklog> backlogs =
        members.stream()
            .map(reports::get)
            .filter(Objects::nonNull)
            .map(DelegateReport::manifests)
            .toList();
    return manifestIds.stream()
        .allMatch(
            id ->
                backlogs.stream().filter(backlog -> backlog.isFetched(id, epoch)).count()
                    >= Math.min(MANIFEST_COPY_COUNT, members.size()));
  }

  /** Every report stays true, so their order affects only the time of a confirmation. */
  void recordReport(DelegateReport report) {
    // A later epoch is from a history that this registry has lost.
    if (report.epoch() <= state.getImage().epoch()) {
      reports.merge(
          report.delegate(),
          report,
          (known, added) -> added.epoch() < known.epoch() ? known : added);
      advanceEpochs();
    }
  }

  /** Runs exactly one of the callbacks, which may be inline. */
  void runWhenConfirmed(Runnable onConfirmed, Consumer<GenlockException> onFailure) {
    waiters.addLast(
        new Waiter(state.getImage().epoch(), loop.getNanoTime(), onConfirmed, onFailure));
    advanceEpochs();
  }

  void failWaiters(GenlockException failure) {
    while (!waiters.isEmpty()) {
      waiters.removeFirst().onFailure.accept(failure);
    }
  }

  /** Follows the reports, the image and the clock. */
  void advanceEpochs() {
    ClusterImage image = state.getImage();
    long nowNanos = loop.getNanoTime();
    followMembers(image);
    DelegateTerm openTerm = findOpenTerm(image);
    long epoch = openTerm == null ? image.epoch() : computeOldestLeasableEpoch(openTerm);
    if (epoch > confirmedEpoch) {
      confirmedEpoch = epoch;
      unfencedConfirmations.addLast(new Confirmation(epoch, nowNanos));
      progressNanos = nowNanos;
    } else if (openTerm == null) {
      progressNanos = nowNanos;
    }
    while (!unfencedConfirmations.isEmpty()
        && nowNanos - unfencedConfirmations.getFirst().timeNanos >= LeaseTimes.FENCE_NANOS) {
      fencedEpoch = unfencedConfirmations.removeFirst().epoch;
      fenceHistory.add(new Confirmation(fencedEpoch, nowNanos));
    }
    while (fenceHistory.size() > 1 && nowNanos - fenceHistory.get(1).timeNanos >= HISTORY_NANOS) {
      fenceHistory.removeFirst();
    }
    while (!waiters.isEmpty() && waiters.getFirst().epoch <= confirmedEpoch) {
      waiters.removeFirst().onConfirmed.run();
    }
    while (!waiters.isEmpty()
        && nowNanos - waiters.getFirst().startNanos > CONFIRMATION_TIMEOUT_NANOS) {
      waiters
          .removeFirst()
          .onFailure
          .accept(
              new GenlockException(
                  ErrorCode.UNAVAILABLE,
                  "the change is saved, but may not be in effect: " + describeOpenTerm()));
    }
  }

  /** Returns why no epoch has been confirmed for a fence time, or null if that is not so. */
  @Nullable String describeProblem() {
    return loop.getNanoTime() - progressNanos > LeaseTimes.FENCE_NANOS
        ? "changes and failovers wait: " + describeOpenTerm()
        : null;
  }

  /**
   * Returns whether no majority of any term can have extended the reader lease of {@code process}
   * within the reader fence time, or can extend it on an epoch before {@code epoch}.
   */
  boolean hasFencedReader(Roster.Reader process, long epoch) {
    return state.getImage().listUnfencedTerms(fencedEpoch).values().stream()
        .allMatch(
            term ->
                term.members().isEmpty()
                    || term.members().stream()
                            .filter(member -> hasFencedReader(member, process, epoch))
                            .count()
                        >= term.getBlockingCount());
  }

  private boolean hasFencedReader(DelegateTerm.Member member, Roster.Reader process, long epoch) {
    Long stopNanos = stopNanosByProcess.get(member.toProcess());
    if (stopNanos != null && loop.getNanoTime() - stopNanos >= LeaseTimes.READER_FENCE_NANOS) {
      return true;
    }
    DelegateReport report = reports.get(member.toProcess());
    return report != null && report.epoch() >= epoch && !report.grantees().contains(process);
  }

  /** Forgets the processes that are no delegates any more, and notes those that have stopped. */
  private void followMembers(ClusterImage image) {
    Set<Roster.Reader> processes = new HashSet<>();
    for (DelegateTerm term : image.delegateTerms().values()) {
      for (DelegateTerm.Member member : term.members()) {
        processes.add(member.toProcess());
        if (member.stopped()) {
          stopNanosByProcess.putIfAbsent(member.toProcess(), loop.getNanoTime());
        }
      }
    }
    reports.keySet().retainAll(processes);
    stopNanosByProcess.keySet().retainAll(processes);
  }

  /** Returns the oldest term that can extend a lease on an outdated epoch, if any. */
  private @Nullable DelegateTerm findOpenTerm(ClusterImage image) {
    for (DelegateTerm term : image.delegateTerms().values()) {
      Long nextEpoch = image.delegateTerms().higherKey(term.firstEpoch());
      if (computeOldestLeasableEpoch(term) < (nextEpoch == null ? image.epoch() : nextEpoch)) {
        return term;
      }
    }
    return null;
  }

  private long computeOldestLeasableEpoch(DelegateTerm term) {
    if (term.members().isEmpty()) {
      return Long.MAX_VALUE;
    }
    List<Long> epochs = new ArrayList<>();
    List<Long> unpledgedEpochs = new ArrayList<>();
    for (DelegateTerm.Member member : term.members()) {
      DelegateReport report = reports.get(member.toProcess());
      if (member.stopped()) {
        epochs.add(Long.MAX_VALUE);
      } else if (report != null) {
        epochs.add(report.epoch());
        if (!report.pledgedTerms().contains(term.firstEpoch())) {
          unpledgedEpochs.add(report.epoch());
        }
      }
    }
    return Math.max(
        Math.max(confirmedEpoch, term.firstEpoch()),
        Math.max(
            findQuorumEpoch(epochs, term.getBlockingCount()),
            findQuorumEpoch(unpledgedEpochs, term.getUnpledgedBlockingCount())));
  }

  /** Returns the highest epoch that {@code count} of {@code epochs} have reached, or 0. */
  private static long findQuorumEpoch(List<Long> epochs, int count) {
    return epochs.stream()
        .sorted(Comparator.reverseOrder())
        .skip(count - 1L)
        .findFirst()
        .orElse(0L);
  }

  /** Returns whether a member has pledged, so that fewer than a majority may not confirm. */
  boolean hasPledgedMember(DelegateTerm term) {
    return streamPledges(term).findAny().isPresent();
  }

  /** Returns whether a member has pledged that would not do so again in a new term. */
  boolean hasNeedlessPledge(DelegateTerm term) {
    return streamPledges(term).anyMatch(report -> !report.needsPledge());
  }

  private Stream<DelegateReport> streamPledges(DelegateTerm term) {
    return term.members().stream()
        .map(member -> reports.get(member.toProcess()))
        .filter(report -> report != null && report.pledgedTerms().contains(term.firstEpoch()));
  }

  private String describeOpenTerm() {
    DelegateTerm term = findOpenTerm(state.getImage());
    TreeSet<String> nodeIds = new TreeSet<>();
    for (DelegateTerm.Member member :
        term == null ? List.<DelegateTerm.Member>of() : term.members()) {
      DelegateReport report = reports.get(member.toProcess());
      if (!member.stopped() && (report == null || report.epoch() <= confirmedEpoch)) {
        nodeIds.add(member.nodeId());
      }
    }
    return ("the lease delegates %s do not answer, and may still serve epoch %d. Reconnect them,"
            + " or restart them with their directories. For each that has stopped for good, run"
            + " 'genlock node confirm-stopped ID'")
        .formatted(nodeIds, confirmedEpoch);
  }
}
