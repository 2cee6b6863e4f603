package dev.genlock.core.image;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rules of {@link DelegateTerm} on an abstract cluster. A seed chooses the partitions, delays,
 * restarts and changes. Time is in steps of 250 ms, and all clocks are exact.
 */
final class DelegateModel {
  private static final int LEASE_STEPS = 12;
  private static final int READER_LEASE_STEPS = 5;
  private static final int STEP_COUNT = 300;
  private static final int REGISTRY = -1;

  /** A rule that is left out or weakened. */
  enum Mutation {
    NONE,
    DELEGATE_GRANTS_OLDER_EPOCH,
    DELEGATE_IGNORES_MISSED_FAILURE,
    SUCCESSOR_COUNTS_AS_DELEGATE,
    MINORITY_EXTENDS_LEASE,
    MAJORITY_EXTENDS_EPOCH_LEASE_WITHOUT_PLEDGES,
    MAJORITY_OF_PLEDGES_SUFFICES,
    PLEDGES_COVER_OLDER_EPOCHS,
    PLEDGES_COVER_LATER_TERMS,
    PLEDGED_MEMBER_CONFIRMS_ALONE,
    PLEDGE_IS_REPORTED_FOR_EARLIER_TERMS,
    STOPPED_MEMBER_CONFIRMS_ALONE,
    BLOCKING_COUNT_IS_ONE_LESS,
    EVERY_SUCCESSOR_PROVES_STOP,
    EARLIER_TERMS_ARE_IGNORED,
    EARLIER_TERM_IS_REMOVED_AT_CONFIRMATION,
    FENCE_STARTS_AT_COMMIT,
    EARLY_FENCE_IGNORES_GRANTEES,
    EARLY_FENCE_ACCEPTS_OLD_REPORTS,
    EARLY_FENCE_ACCEPTS_REPORTS_OF_THE_REMOVAL,
    EARLY_FENCE_NEEDS_ONE_REPORT,
    EARLY_FENCE_FORGETS_GRANTS_OF_STOPPED_MEMBERS
  }

  /** The incarnation of a process is its index in {@link #processes}. */
  private record Image(
      long epoch,
      Set<Integer> liveProcesses,
      Map<Integer, Long> failureEpochs,
      List<DelegateTerm> terms) {}

  private record Report(long epoch, Set<Long> pledgedTerms, Set<Integer> grantees) {}

  private record Message(int dueStep, long order, Runnable delivery) {}

  private record Query(
      Image image,
      int sentStep,
      Set<Integer> readerGrants,
      Set<Integer> grants,
      Set<Integer> pledges) {}

  private final class Store {
    final int id = processes.size();
    final int node;
    final Map<Integer, Integer> grantSteps = new HashMap<>();
    final Set<Long> pledgedTerms = new HashSet<>();
    Image received = new Image(0, Set.of(), Map.of(), List.of());
    Image leased = received;
    boolean isRunning = true;
    int side;
    int leaseEndStep;
    int readerLeaseEndStep;
    int registryGrantStep;
    long pledgedEpoch;
    long activatedEpoch;

    Store(int node) {
      this.node = node;
    }
  }

  private final Mutation mutation;
  private final SplittableRandom random;
  private final List<Store> processes = new ArrayList<>();
  private final List<Store> newestProcesses = new ArrayList<>();
  private final PriorityQueue<Message> messages =
      new PriorityQueue<>(
          Comparator.comparingInt(Message::dueStep).thenComparingLong(Message::order));
  private final Set<Integer> cutLinks = new HashSet<>();
  private final Map<Integer, Integer> stopSteps = new HashMap<>();
  private final Map<Integer, Report> reports = new HashMap<>();
  private final Map<Integer, Integer> registryGrantSteps = new HashMap<>();
  private final Map<Integer, Long> failureEpochs = new HashMap<>();

  /** The epoch at which each process, still live, was removed from the readers of its shard. */
  private final Map<Integer, Long> removalEpochs = new HashMap<>();

  private final Map<Integer, Long> clearedEpochs = new HashMap<>();
  private final long[] confirmedEpochs = new long[STEP_COUNT];
  private final long[] committedEpochs = new long[STEP_COUNT];
  private Image image = new Image(0, Set.of(), Map.of(), List.of());
  private long confirmedEpoch;

  /** What the present leader has confirmed. It starts from the fenced epoch in the log. */
  private long leaderConfirmedEpoch;

  private int step;
  private @Nullable String violation;

  /** The epoch leases that a majority extended after a full quorum had pledged. */
  int majorityExtensionCount;

  /** The confirmations that needed the rule for unpledged members. */
  int minorityConfirmationCount;

  int earlyFenceCount;

  DelegateModel(long seed, Mutation mutation) {
    this.mutation = mutation;
    random = new SplittableRandom(seed);
    for (int node = random.nextInt(7); node >= 0; node--) {
      newestProcesses.add(startProcess(newestProcesses.size()));
    }
  }

  /** Returns the first violation, or null. */
  @Nullable String run() {
    for (step = 0; step < STEP_COUNT && violation == null; step++) {
      injectFault();
      changeImage();
      processes.stream().filter(process -> process.isRunning).forEach(this::requestLease);
      while (!messages.isEmpty() && messages.element().dueStep <= step) {
        messages.remove().delivery.run();
      }
      confirmEpoch();
      clearFailedReaders();
      checkReaders();
    }
    return violation;
  }

  private Store startProcess(int node) {
    Store process = new Store(node);
    processes.add(process);
    return process;
  }

  private void injectFault() {
    Store targetNode = newestProcesses.get(random.nextInt(newestProcesses.size()));
    switch (random.nextInt(40)) {
      case 0 -> {
        cutLinks.clear();
        processes.forEach(process -> process.side = 0);
      }
      case 1 -> processes.forEach(process -> process.side = 1);
      case 2 -> processes.forEach(process -> process.side = random.nextInt(2));
      case 3, 4, 5 -> targetNode.side = 1 - targetNode.side;
      case 6, 7 -> cutLinks.add(getLink(targetNode.id, random.nextInt(REGISTRY, processes.size())));
      case 8 -> {
        // With another disk, the successor may run beside its predecessor.
        boolean hasSameDisk = random.nextBoolean();
        targetNode.isRunning &= !hasSameDisk && random.nextBoolean();
        if (hasSameDisk || mutation == Mutation.EVERY_SUCCESSOR_PROVES_STOP) {
          stopSteps.put(targetNode.id, step);
        }
        Store successor = startProcess(targetNode.node);
        successor.side = random.nextInt(2);
        newestProcesses.set(targetNode.node, successor);
      }
      case 9 -> reports.clear();
      case 10 -> restartLeader();
      default -> {}
    }
  }

  /** The new leader must be able to confirm again what its predecessor had confirmed. */
  private void restartLeader() {
    reports.clear();
    leaderConfirmedEpoch = getFencedEpoch();
  }

  /** Commits any change at any time, because safety must not depend on the registry's choices. */
  private void changeImage() {
    if (random.nextInt(4) == 0) {
      Set<Integer> live = new HashSet<>();
      for (Store process : newestProcesses) {
        if ((process.isRunning && process.side == 0) || random.nextBoolean()) {
          live.add(process.id);
        }
      }
      if (random.nextInt(3) > 0) {
        live = image.liveProcesses;
      }
      long epoch = image.epoch + 1;
      // A process that returns joins its shard again.
      live.stream().filter(id -> !image.liveProcesses.contains(id)).forEach(removalEpochs::remove);
      for (int id : image.liveProcesses) {
        if (!live.contains(id)) {
          failureEpochs.put(id, epoch);
        } else if (random.nextInt(8) == 0) {
          removalEpochs.putIfAbsent(id, epoch);
        }
      }
      image = new Image(epoch, live, Map.copyOf(failureEpochs), chooseTerms(epoch, live));
      for (Store process : processes) {
        Image pushed = image;
        if (random.nextBoolean()) {
          send(REGISTRY, process.id, () -> receiveImage(process, pushed));
        }
      }
    }
    committedEpochs[step] = image.epoch;
  }

  private List<DelegateTerm> chooseTerms(long epoch, Set<Integer> live) {
    List<DelegateTerm> terms = new ArrayList<>(image.terms);
    long removableEpoch =
        mutation == Mutation.EARLIER_TERM_IS_REMOVED_AT_CONFIRMATION
            ? confirmedEpoch
            : getFencedEpoch();
    while (terms.size() > 1 && terms.get(1).firstEpoch() <= removableEpoch) {
      terms.remove(0);
    }
    if (random.nextInt(terms.isEmpty() ? 1 : 5) == 0) {
      terms.add(
          new DelegateTerm(
              epoch,
              live.stream()
                  .sorted()
                  .filter(id -> random.nextInt(5) > 0)
                  .limit(DelegateTerm.MAX_MEMBER_COUNT)
                  .map(id -> new DelegateTerm.Member("node", id, false))
                  .toList()));
    }
    return terms;
  }

  private void requestLease(Store process) {
    int sentStep = step;
    sendReport(process);
    send(process.id, REGISTRY, () -> grantAtRegistry(process, sentStep));
    Image known = process.received;
    if (step - process.registryGrantStep > 1
        && known.liveProcesses.contains(process.id)
        && !known.terms.isEmpty()) {
      Query query = new Query(known, step, new HashSet<>(), new HashSet<>(), new HashSet<>());
      for (DelegateTerm.Member member : getTerm(known).members()) {
        Store named = processes.get((int) member.incarnation());
        Store delegate =
            mutation == Mutation.SUCCESSOR_COUNTS_AS_DELEGATE
                ? newestProcesses.get(named.node)
                : named;
        send(process.id, delegate.id, () -> answerQuery(delegate, process, query));
      }
    }
  }

  private void grantAtRegistry(Store process, int sentStep) {
    Image granted = image;
    if (granted.liveProcesses.contains(process.id)) {
      registryGrantSteps.put(process.id, step);
    }
    send(
        REGISTRY,
        process.id,
        () -> {
          if (granted.epoch >= process.received.epoch) {
            receiveImage(process, granted);
            process.registryGrantStep = Math.max(process.registryGrantStep, sentStep);
            extendLease(process, sentStep, true);
          }
        });
  }

  private void answerQuery(Store delegate, Store requester, Query query) {
    Image held = delegate.received;
    boolean coversEpoch =
        held.epoch <= query.image.epoch || mutation == Mutation.DELEGATE_GRANTS_OLDER_EPOCH;
    if (!coversEpoch) {
      send(delegate.id, requester.id, () -> receiveImage(requester, held));
      if (held.failureEpochs.getOrDefault(requester.id, 0L) > query.image.epoch
          && mutation != Mutation.DELEGATE_IGNORES_MISSED_FAILURE) {
        return;
      }
    }
    delegate.grantSteps.put(requester.id, step);
    long pledgedEpoch = delegate.pledgedEpoch;
    long activatedEpoch = delegate.activatedEpoch;
    send(
        delegate.id,
        requester.id,
        () -> {
          query.readerGrants.add(delegate.id);
          if (coversEpoch) {
            requester.activatedEpoch = Math.max(requester.activatedEpoch, activatedEpoch);
            query.grants.add(delegate.id);
            if (pledgedEpoch >= getTerm(query.image).firstEpoch()) {
              query.pledges.add(delegate.id);
            }
          }
          countGrants(requester, query);
        });
    if (mutation == Mutation.PLEDGES_COVER_OLDER_EPOCHS) {
      processes.forEach(
          other -> other.activatedEpoch = Math.max(other.activatedEpoch, activatedEpoch));
    }
  }

  private void countGrants(Store process, Query query) {
    DelegateTerm term = getTerm(query.image);
    int majorityCount =
        term.getMajorityCount() - (mutation == Mutation.MINORITY_EXTENDS_LEASE ? 1 : 0);
    if (process.received.epoch != query.image.epoch || query.readerGrants.size() < majorityCount) {
      return;
    }
    if (query.grants.size() < majorityCount) {
      extendLease(process, query.sentStep, false);
      return;
    }
    boolean isFull = query.grants.size() >= term.getFullQuorumCount();
    if (isFull && step - process.registryGrantStep > 1) {
      process.pledgedEpoch = query.image.epoch;
      process.pledgedTerms.add(term.firstEpoch());
    }
    if (query.pledges.size()
        >= (mutation == Mutation.MAJORITY_OF_PLEDGES_SUFFICES
            ? majorityCount
            : term.getFullQuorumCount())) {
      process.activatedEpoch = query.image.epoch;
    }
    long firstEpoch = mutation == Mutation.PLEDGES_COVER_LATER_TERMS ? 1 : term.firstEpoch();
    boolean isActivated =
        mutation == Mutation.MAJORITY_EXTENDS_EPOCH_LEASE_WITHOUT_PLEDGES
            || (process.activatedEpoch >= firstEpoch
                && (process.activatedEpoch <= query.image.epoch
                    || mutation == Mutation.PLEDGES_COVER_OLDER_EPOCHS));
    majorityExtensionCount += !isFull && isActivated ? 1 : 0;
    extendLease(process, query.sentStep, isFull || isActivated);
  }

  private void extendLease(Store process, int sentStep, boolean extendsEpochLease) {
    process.leased = process.received;
    process.readerLeaseEndStep =
        Math.max(process.readerLeaseEndStep, sentStep + READER_LEASE_STEPS);
    if (extendsEpochLease) {
      process.leaseEndStep = Math.max(process.leaseEndStep, sentStep + LEASE_STEPS);
      if (sentStep > 0 && process.leased.epoch < confirmedEpochs[sentStep - 1]) {
        violation = "a renewal lacks an epoch that was confirmed before its request";
      }
    }
  }

  private void receiveImage(Store process, Image newer) {
    if (newer.epoch > process.received.epoch) {
      process.received = newer;
      sendReport(process);
    }
  }

  private void sendReport(Store process) {
    Set<Integer> grantees = new HashSet<>(process.grantSteps.keySet());
    grantees.removeIf(id -> step - process.grantSteps.getOrDefault(id, 0) >= READER_LEASE_STEPS);
    Set<Long> pledgedTerms = new HashSet<>(process.pledgedTerms);
    if (mutation == Mutation.PLEDGE_IS_REPORTED_FOR_EARLIER_TERMS) {
      process.received.terms.stream()
          .map(DelegateTerm::firstEpoch)
          .filter(firstEpoch -> firstEpoch <= process.pledgedEpoch)
          .forEach(pledgedTerms::add);
    }
    Report report = new Report(process.received.epoch, pledgedTerms, grantees);
    send(process.id, REGISTRY, () -> reports.put(process.id, report));
  }

  private void confirmEpoch() {
    while (leaderConfirmedEpoch < image.epoch && isConfirmed(leaderConfirmedEpoch + 1)) {
      leaderConfirmedEpoch++;
    }
    confirmedEpoch = Math.max(confirmedEpoch, leaderConfirmedEpoch);
    confirmedEpochs[step] = confirmedEpoch;
  }

  /** Returns whether the term of {@code epoch} - 1 can extend no lease on that epoch. */
  private boolean isConfirmed(long epoch) {
    DelegateTerm term = null;
    for (DelegateTerm candidate : image.terms) {
      if (candidate.firstEpoch() < epoch || mutation == Mutation.EARLIER_TERMS_ARE_IGNORED) {
        term = candidate;
      }
    }
    if (term == null) {
      return true;
    }
    long firstEpoch = term.firstEpoch();
    int stoppedCount = countMembers(term, stopSteps::containsKey);
    int holderCount = countReports(term, report -> report.epoch >= epoch);
    int unpledgedCount =
        switch (mutation) {
          case PLEDGED_MEMBER_CONFIRMS_ALONE -> holderCount;
          case STOPPED_MEMBER_CONFIRMS_ALONE -> stoppedCount;
          default ->
              countReports(
                  term,
                  report -> report.epoch >= epoch && !report.pledgedTerms.contains(firstEpoch));
        };
    int slack = mutation == Mutation.BLOCKING_COUNT_IS_ONE_LESS ? 1 : 0;
    if (holderCount + stoppedCount + slack >= term.getBlockingCount()) {
      return true;
    }
    boolean isConfirmed = unpledgedCount >= term.getUnpledgedBlockingCount();
    minorityConfirmationCount += isConfirmed ? 1 : 0;
    if (!isConfirmed && epoch <= confirmedEpoch && hasUnpledgedReporters(term, epoch)) {
      violation =
          "a new leader cannot confirm an epoch with members that never pledged in its term";
    }
    return isConfirmed;
  }

  private boolean hasUnpledgedReporters(DelegateTerm term, long epoch) {
    return countMembers(
            term,
            id ->
                reports.containsKey(id)
                    && reports.get(id).epoch >= epoch
                    && !stopSteps.containsKey(id)
                    && !processes.get(id).pledgedTerms.contains(term.firstEpoch()))
        >= term.getUnpledgedBlockingCount();
  }

  private long getFencedEpoch() {
    long[] epochs = mutation == Mutation.FENCE_STARTS_AT_COMMIT ? committedEpochs : confirmedEpochs;
    return step < LEASE_STEPS ? 0 : epochs[step - LEASE_STEPS];
  }

  private void clearFailedReaders() {
    failureEpochs.forEach(
        (id, failureEpoch) -> {
          Long epoch = removalEpochs.getOrDefault(id, failureEpoch);
          long reportedEpoch =
              mutation == Mutation.EARLY_FENCE_ACCEPTS_REPORTS_OF_THE_REMOVAL
                  ? epoch
                  : failureEpoch;
          if (!image.liveProcesses.contains(id)
              && step - registryGrantSteps.getOrDefault(id, 0) >= READER_LEASE_STEPS
              && image.terms.stream().allMatch(term -> hasFenced(term, id, reportedEpoch))) {
            earlyFenceCount += epoch.equals(clearedEpochs.put(id, epoch)) ? 0 : 1;
          }
        });
  }

  private boolean hasFenced(DelegateTerm term, int id, long epoch) {
    int count =
        countReports(
            term,
            report ->
                (report.epoch >= epoch || mutation == Mutation.EARLY_FENCE_ACCEPTS_OLD_REPORTS)
                    && (!report.grantees.contains(id)
                        || mutation == Mutation.EARLY_FENCE_IGNORES_GRANTEES));
    int waitSteps =
        mutation == Mutation.EARLY_FENCE_FORGETS_GRANTS_OF_STOPPED_MEMBERS ? 0 : READER_LEASE_STEPS;
    count +=
        countMembers(
            term, member -> step - stopSteps.getOrDefault(member, STEP_COUNT) >= waitSteps);
    return count
        >= (mutation == Mutation.EARLY_FENCE_NEEDS_ONE_REPORT ? 1 : term.getBlockingCount());
  }

  private void checkReaders() {
    for (Store process : processes) {
      if (process.isRunning && step < process.leaseEndStep) {
        if (process.leased.epoch < getFencedEpoch()) {
          violation = "a lease on an epoch has outlived the fence of a later one";
        } else if (step < process.readerLeaseEndStep
            && process.leased.liveProcesses.contains(process.id)
            && process.leased.epoch < clearedEpochs.getOrDefault(process.id, 0L)) {
          violation = "a process reads although commits no longer wait for it";
        }
      }
    }
  }

  /** Counts the members that are not known to be stopped and whose report passes {@code test}. */
  private int countReports(DelegateTerm term, Predicate<Report> test) {
    return countMembers(
        term,
        id -> {
          Report report = reports.get(id);
          return report != null && !stopSteps.containsKey(id) && test.test(report);
        });
  }

  private static int countMembers(DelegateTerm term, Predicate<Integer> test) {
    return (int)
        term.members().stream().filter(member -> test.test((int) member.incarnation())).count();
  }

  private static DelegateTerm getTerm(Image image) {
    return image.terms.get(image.terms.size() - 1);
  }

  private static int getLink(int from, int to) {
    return from * 1000 + to;
  }

  private int getSide(int id) {
    return id == REGISTRY ? 0 : processes.get(id).side;
  }

  private void send(int from, int to, Runnable delivery) {
    if (getSide(from) == getSide(to) && !cutLinks.contains(getLink(from, to))) {
      int delaySteps = random.nextInt(10) == 0 ? random.nextInt(2 * LEASE_STEPS) : 0;
      messages.add(
          new Message(
              step + delaySteps,
              random.nextLong(),
              () -> {
                if (to == REGISTRY || processes.get(to).isRunning) {
                  delivery.run();
                }
              }));
    }
  }
}
