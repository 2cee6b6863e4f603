package dev.genlock.store.replication;

import static dev.genlock.store.replication.DelayTimes.INTERVAL_NANOS;
import static dev.genlock.store.replication.DelayTimes.MAX_DELAY_NANOS;
import static dev.genlock.store.replication.DelayTimes.MIN_DELAY_NANOS;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.store.lease.ReferenceInterval;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A randomized model of the rules of delayed shards, for one row whose value counts its writes. The
 * commit protocol is reduced to its contract: an entry commits once, no reader lacks it by then,
 * and a voter can learn the commit index. Clocks drift, restart and are suspended. Entries pass
 * through forwarders, and replicas drop the row's source and copy it again.
 */
final class DelayModel {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final long DURATION_NANOS = 30_000 * MILLISECOND_NANOS;
  private static final long UNKNOWN_NANOS = Long.MIN_VALUE;
  private static final int NOT_FOUND = -1;
  private static final int NO_PAGE = -1;

  /** Each disables one rule. */
  enum Mutation {
    NONE,
    ACKNOWLEDGE_BEFORE_VISIBILITY,
    VOTER_READ_WITHOUT_DELAY,
    PUBLISH_WITHOUT_LEASE,
    OMIT_UNDECIDED_ENTRIES,
    EXACT_TIME_WITHOUT_LEASE,
    EXACT_TIME_AFTER_SUSPENSION,
    IGNORE_LATE_CONFIRMATION,
    MAX_DELAY_WITHOUT_INTERVAL,
    MIN_DELAY_WITHOUT_CONFIRMATION,
    CLOSURE_FROM_REPLY,
    CLOSURE_ON_MONOTONIC_CLOCK,
    READ_WITHIN_INTERVAL,
    APPLY_WITHIN_INTERVAL,
    KEEP_CLOCK_AFTER_RESTART,
    SERVE_SNAPSHOT_AT_ONCE,
    SWITCH_WITHOUT_DELAY,
    RESUME_WRITES_WITHOUT_FENCE,
    CLOSURE_BEFORE_FORWARDED_ENTRIES,
    ANSWER_WITHOUT_SOURCE,
    ACCEPT_FILTERED_REPLY,
    COPY_BEFORE_FILTERED_ENTRIES,
    LOAD_EARLY_PAGE,
    LOAD_LATE_PAGE
  }

  private record Event(long timeNanos, long sequence, Runnable task) {}

  /** The bounds of a visibility time on a voter's clock. */
  private record Stamp(long earliestNanos, long latestNanos, long suspendedNanos) {}

  private record ClockId(
      ModelProcess voter, int incarnation, long suspendedNanos, long ownSuspended) {}

  private record Waiting(Stamp stamp, ReferenceInterval clock, long closedNanos, boolean hasRow) {}

  private final SplittableRandom random;
  private final Mutation mutation;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final List<Shard> readableShards = new ArrayList<>();
  private final long typicalLatencyNanos;
  private final long maxWriteGapNanos;
  private long nowNanos;
  private long eventCount;
  private int writeCount;

  /** The newest value that a completed read or write has shown. */
  private int completedValue;

  int delayedReadCount;
  @Nullable String violation;

  DelayModel(long seed, Mutation mutation) {
    this.mutation = mutation;
    random = new SplittableRandom(seed);
    typicalLatencyNanos = 100_000L << random.nextInt(7);
    maxWriteGapNanos = (10L << random.nextInt(7)) * MILLISECOND_NANOS;
    Shard shard = new Shard(true, 0);
    readableShards.add(shard);
    shard.acceptsWrites = true;
    schedule(0, this::readRow);
    schedule(drawNanos(8_000), () -> reshard(shard));
    while (violation == null && nowNanos < DURATION_NANOS) {
      Event event = events.remove();
      nowNanos = event.timeNanos;
      event.task.run();
    }
  }

  private void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, task));
  }

  private long drawNanos(int maxMillis) {
    return random.nextLong(maxMillis * MILLISECOND_NANOS);
  }

  private long drawLatencyNanos() {
    return random.nextInt(12) == 0 ? drawNanos(700) : random.nextLong(typicalLatencyNanos);
  }

  private <T> T choose(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void readRow() {
    schedule(drawNanos(6), this::readRow);
    int minValue = completedValue;
    long startNanos = nowNanos;
    IntConsumer onValue =
        value -> {
          if (value < minValue) {
            violation =
                "a read at %d ns returned %d after %d".formatted(startNanos, value, minValue);
          }
          completedValue = Math.max(completedValue, value);
        };
    Shard shard = choose(readableShards);
    if (shard.isDelayed && random.nextInt(8) > 0) {
      choose(shard.replicas).readRow(onValue);
    } else {
      choose(shard.voters).readRow(onValue);
    }
  }

  /** Replaces {@code old} by a shard with or without a delay. Stale images still read the old. */
  private void reshard(Shard old) {
    old.acceptsWrites = false;
    if (old.values.size() - 1 > old.commitIndex) {
      schedule(MILLISECOND_NANOS, () -> reshard(old));
      return;
    }
    Shard next = new Shard(!old.isDelayed || random.nextBoolean(), old.values.getLast());
    Runnable resumeWrites =
        () -> {
          next.acceptsWrites = true;
          schedule(drawNanos(16_000), () -> reshard(next));
        };
    schedule(
        mutation == Mutation.SWITCH_WITHOUT_DELAY ? 0 : MAX_DELAY_NANOS * 101 / 100,
        () -> {
          readableShards.add(next);
          schedule(LeaseTimes.LEASE_NANOS, () -> old.close());
          schedule(
              mutation == Mutation.RESUME_WRITES_WITHOUT_FENCE ? 0 : LeaseTimes.FENCE_NANOS,
              resumeWrites);
        });
  }

  /** A process, with a monotonic clock that stands still while the machine is suspended. */
  private class ModelProcess {
    private final double rate = random.nextBoolean() ? 0.99 : 1.01;
    private long offsetNanos = drawNanos(1_000);
    long suspendedNanos;
    long resumeNanos;
    int incarnation;

    long getNanos() {
      return offsetNanos + (long) (nowNanos * rate) - suspendedNanos;
    }

    long getLeaseNanos() {
      return getNanos() + suspendedNanos;
    }

    boolean isRunning() {
      return nowNanos >= resumeNanos;
    }

    /** Runs {@code task} after a true delay, unless the process restarts before that. */
    void runAfter(long delayNanos, Runnable task) {
      int owner = incarnation;
      schedule(
          delayNanos,
          () -> {
            if (owner == incarnation && isRunning()) {
              task.run();
            } else if (owner == incarnation) {
              runAfter(resumeNanos - nowNanos, task);
            }
          });
    }

    void runAt(long localNanos, Runnable task) {
      runAfter(
          (long) ((localNanos - getNanos()) / rate) + 2,
          () -> {
            if (getNanos() >= localNanos) {
              task.run();
            } else {
              runAt(localNanos, task);
            }
          });
    }

    void pause(boolean suspendsClock) {
      if (isRunning()) {
        long durationNanos = drawNanos(600);
        resumeNanos = nowNanos + durationNanos;
        suspendedNanos += suspendsClock ? (long) (durationNanos * rate) : 0;
      }
    }

    void restart() {
      incarnation++;
      offsetNanos += drawNanos(400) - 200 * MILLISECOND_NANOS;
    }
  }

  private final class Shard {
    final boolean isDelayed;
    final List<Voter> voters;
    final List<Replica> replicas;

    /** The row after each entry. At most the last entry is uncommitted. */
    final List<Integer> values = new ArrayList<>();

    int commitIndex;
    int term;
    Voter primary;
    boolean acceptsWrites;
    boolean isClosed;

    Shard(boolean isDelayed, int value) {
      this.isDelayed = isDelayed;
      values.add(value);
      voters = Stream.generate(() -> new Voter(this)).limit(3).toList();
      primary = voters.getFirst();
      replicas = Stream.generate(() -> new Replica(this)).limit(isDelayed ? 3 : 0).toList();
      replicas.forEach(Replica::join);
      appendEntry(term);
      injectFault();
    }

    void close() {
      isClosed = true;
      readableShards.remove(this);
    }

    private void injectFault() {
      if (isClosed) {
        return;
      }
      schedule(drawNanos(1_200), this::injectFault);
      switch (random.nextInt(10)) {
        case 8, 9 -> {
          if (isDelayed) {
            choose(replicas).dropSource();
          }
        }
        case 0, 1 -> choose(voters).pause(random.nextBoolean());
        case 2, 3 -> failOver(List.of(primary), random.nextBoolean());
        case 4 -> failOver(voters, true);
        default -> {
          if (isDelayed && random.nextInt(3) == 0) {
            choose(replicas).join();
          } else if (isDelayed) {
            choose(replicas).pause(random.nextBoolean());
          }
        }
      }
    }

    /** The next primary commits the last entry. A failed voter may rejoin with its memory. */
    private void failOver(List<Voter> failed, boolean restarts) {
      int newTerm = ++term;
      for (Voter voter : failed) {
        voter.hasLease = false;
        if (restarts) {
          voter.restart();
          voter.stamps.clear();
          voter.applyUpTo(commitIndex);
        }
        schedule(drawNanos(900), () -> voter.hasLease = true);
      }
      primary = choose(voters);
      schedule(
          drawNanos(400),
          () -> {
            if (term == newTerm) {
              commitIndex = values.size() - 1;
              appendEntry(newTerm);
            }
          });
    }

    private void appendEntry(int primaryTerm) {
      Voter voter = primary;
      voter.runAfter(
          random.nextLong(maxWriteGapNanos),
          () -> {
            if (term != primaryTerm || isClosed) {
              return;
            } else if (!acceptsWrites) {
              appendEntry(primaryTerm);
              return;
            }
            voter.applyUpTo(commitIndex);
            values.add(++writeCount);
            int index = values.size() - 1;
            voter.runAfter(drawLatencyNanos(), () -> decideEntry(voter, primaryTerm, index));
          });
    }

    /** A deposed primary may decide an entry that its successor has committed, and be confirmed. */
    private void decideEntry(Voter voter, int primaryTerm, int index) {
      boolean isExact = term == primaryTerm && voter.hasLease;
      long earliestNanos =
          isExact || mutation == Mutation.EXACT_TIME_WITHOUT_LEASE
              ? DelayTimes.computeFromDecision(voter.getNanos())
              : UNKNOWN_NANOS;
      long suspendedNanos = voter.suspendedNanos;
      int incarnation = voter.incarnation;
      schedule(
          drawLatencyNanos(),
          () -> {
            if (term == primaryTerm) {
              commitIndex = index;
            }
            if (commitIndex >= index && incarnation == voter.incarnation) {
              voter.runAfter(
                  drawLatencyNanos(),
                  () -> {
                    voter.confirmEntry(index, earliestNanos, suspendedNanos);
                    appendEntry(primaryTerm);
                  });
            }
          });
    }
  }

  private final class Voter extends ModelProcess {
    final Shard shard;

    /** One for each applied entry. */
    final List<Stamp> stamps = new ArrayList<>();

    boolean hasLease = true;

    Voter(Shard shard) {
      this.shard = shard;
      applyUpTo(0);
    }

    void applyUpTo(int index) {
      long delayNanos =
          MAX_DELAY_NANOS - (mutation == Mutation.MAX_DELAY_WITHOUT_INTERVAL ? INTERVAL_NANOS : 0);
      while (stamps.size() <= index) {
        addStamp(UNKNOWN_NANOS, getNanos() + delayNanos, suspendedNanos);
      }
    }

    private void addStamp(long earliestNanos, long latestNanos, long stampSuspendedNanos) {
      long previousNanos = stamps.isEmpty() ? latestNanos : stamps.getLast().latestNanos;
      stamps.add(
          new Stamp(earliestNanos, Math.max(previousNanos, latestNanos), stampSuspendedNanos));
    }

    void confirmEntry(int index, long earliestNanos, long stampSuspendedNanos) {
      if (stamps.size() == index && earliestNanos != UNKNOWN_NANOS) {
        long latestNanos =
            mutation == Mutation.IGNORE_LATE_CONFIRMATION
                ? earliestNanos
                : Math.max(earliestNanos, DelayTimes.computeFromCommit(getNanos()));
        addStamp(earliestNanos, latestNanos, stampSuspendedNanos);
      }
      applyUpTo(index);
      runWhenVisible(
          mutation == Mutation.ACKNOWLEDGE_BEFORE_VISIBILITY,
          () -> completedValue = Math.max(completedValue, shard.values.get(index)));
    }

    private void runWhenVisible(boolean skipsDelay, Runnable task) {
      runAt(shard.isDelayed && !skipsDelay ? stamps.getLast().latestNanos : getNanos(), task);
    }

    /** Returns false if the voter has to wait for the commit index, or cannot learn it. */
    private boolean tryCatchUp() {
      boolean isCurrent = stamps.size() == shard.values.size();
      if (!isCurrent && hasLease && this != shard.primary && random.nextInt(4) > 0) {
        applyUpTo(shard.commitIndex);
        return true;
      }
      return isCurrent;
    }

    void readRow(IntConsumer onValue) {
      if (isRunning() && hasLease && tryCatchUp()) {
        int value = shard.values.get(stamps.size() - 1);
        runWhenVisible(mutation == Mutation.VOTER_READ_WITHOUT_DELAY, () -> onValue.accept(value));
      }
    }

    void answerPoll(Replica replica, int heldIndex, long sentNanos, long sentSuspendedNanos) {
      if (!hasLease && mutation != Mutation.PUBLISH_WITHOUT_LEASE) {
        return;
      }
      // A voter without a lease does not receive the new entries.
      boolean hasUndecided = hasLease && !tryCatchUp();
      List<Stamp> published = new ArrayList<>();
      for (Stamp stamp : stamps.subList(Math.min(heldIndex + 1, stamps.size()), stamps.size())) {
        boolean isSameClock =
            stamp.suspendedNanos == suspendedNanos
                || mutation == Mutation.EXACT_TIME_AFTER_SUSPENSION;
        published.add(isSameClock ? stamp : new Stamp(UNKNOWN_NANOS, stamp.latestNanos, 0));
      }
      ClockId clockId =
          new ClockId(
              this,
              mutation == Mutation.KEEP_CLOCK_AFTER_RESTART ? 0 : incarnation,
              suspendedNanos,
              sentSuspendedNanos);
      long timeNanos = getNanos();
      replica.runAfter(
          drawLatencyNanos(),
          () -> {
            ReferenceInterval clock = replica.addSample(clockId, sentNanos, timeNanos);
            Runnable closeTime =
                () -> replica.closeTime(sentNanos, sentSuspendedNanos, hasUndecided);
            if (heldIndex <= replica.getHeldIndex()) {
              replica.fetchEntries(heldIndex, published, clock, closeTime);
            }
          });
    }
  }

  private final class Replica extends ModelProcess {
    final Shard shard;
    final Map<ClockId, ReferenceInterval> clocks = new HashMap<>();
    final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    final ArrayDeque<Runnable> heldReads = new ArrayDeque<>();
    int appliedIndex;
    int value;

    /** Until this time on the lease clock, no entry after the held ones is visible. */
    long closedNanos;

    /** The same for all but the undecided entries. */
    long deadlineNanos;

    long snapshotVisibleNanos;
    int readyIndex;

    // The steps in which a cell adds the row's source, of which the last makes it readable.
    boolean requestsSource;
    int filteredIndex;
    boolean loadsSource;
    int pageIndex;
    boolean holdsSource;

    Replica(Shard shard) {
      this.shard = shard;
    }

    int getHeldIndex() {
      return appliedIndex + waiting.size();
    }

    /** The snapshot is fuzzy: its row may be newer than its index. */
    void join() {
      restart();
      clocks.clear();
      waiting.clear();
      heldReads.clear();
      closedNanos = UNKNOWN_NANOS;
      deadlineNanos = UNKNOWN_NANOS;
      readyIndex = Integer.MAX_VALUE;
      appliedIndex = shard.commitIndex;
      setSource(true);
      runAfter(
          drawLatencyNanos(),
          () -> {
            value = shard.values.get(shard.commitIndex);
            snapshotVisibleNanos =
                getNanos() + (mutation == Mutation.SERVE_SNAPSHOT_AT_ONCE ? 0 : MAX_DELAY_NANOS);
            sendPoll();
          });
    }

    private void sendPoll() {
      if (shard.isClosed) {
        return;
      }
      runAfter(INTERVAL_NANOS, this::sendPoll);
      Voter voter = random.nextInt(6) == 0 ? choose(shard.voters) : shard.primary;
      int heldIndex = getHeldIndex();
      int owner = incarnation;
      long sentNanos = getNanos();
      long sentSuspendedNanos = suspendedNanos;
      voter.runAfter(
          drawLatencyNanos(),
          () -> {
            if (owner == incarnation) {
              voter.answerPoll(this, heldIndex, sentNanos, sentSuspendedNanos);
            }
          });
    }

    ReferenceInterval addSample(ClockId clockId, long sentNanos, long timeNanos) {
      ReferenceInterval clock = clocks.get(clockId);
      if (clock == null) {
        clock = new ReferenceInterval(0);
        clock.updateSuspendedNanos(clockId.ownSuspended);
        clocks.put(clockId, clock);
      }
      clock.addSample(sentNanos, timeNanos, getNanos());
      return clock;
    }

    /** A forwarder sends the entries later than the voter sent their times. */
    void fetchEntries(
        int previousIndex, List<Stamp> stamps, ReferenceInterval clock, Runnable closeTime) {
      if (mutation == Mutation.CLOSURE_BEFORE_FORWARDED_ENTRIES) {
        closeTime.run();
      }
      boolean hasRow = requestsSource;
      runAfter(
          stamps.isEmpty() || random.nextBoolean() ? 0 : drawNanos(100) + drawLatencyNanos(),
          () -> {
            if (hasRow || !requestsSource || mutation == Mutation.ACCEPT_FILTERED_REPLY) {
              for (int offset = getHeldIndex() - previousIndex; offset < stamps.size(); offset++) {
                waiting.add(new Waiting(stamps.get(offset), clock, closedNanos, hasRow));
              }
              applyDueEntries();
              closeTime.run();
            }
          });
    }

    private void setSource(boolean isHeld) {
      requestsSource = isHeld;
      loadsSource = isHeld;
      holdsSource = isHeld;
      pageIndex = NO_PAGE;
    }

    void dropSource() {
      if (holdsSource && appliedIndex >= readyIndex) {
        setSource(false);
        value = NOT_FOUND;
        runAfter(
            drawNanos(1_500),
            () -> {
              requestsSource = true;
              filteredIndex = getHeldIndex();
              fetchPage();
            });
      }
    }

    private void fetchPage() {
      if (appliedIndex < filteredIndex && mutation != Mutation.COPY_BEFORE_FILTERED_ENTRIES) {
        runAfter(INTERVAL_NANOS / 2, this::fetchPage);
        return;
      }
      loadsSource = true;
      int index = choose(shard.voters).stamps.size() - 1;
      runAfter(
          drawLatencyNanos(),
          () -> {
            if (index < appliedIndex && mutation != Mutation.LOAD_LATE_PAGE) {
              runAfter(INTERVAL_NANOS / 2, this::fetchPage);
            } else {
              pageIndex = index;
              loadDuePage();
            }
          });
    }

    private void loadDuePage() {
      if (pageIndex != NO_PAGE
          && (pageIndex <= appliedIndex || mutation == Mutation.LOAD_EARLY_PAGE)) {
        value = shard.values.get(pageIndex);
        setSource(true);
      }
    }

    void closeTime(long sentNanos, long sentSuspendedNanos, boolean hasUndecided) {
      long endNanos =
          switch (mutation) {
            case CLOSURE_FROM_REPLY -> getLeaseNanos() + MIN_DELAY_NANOS;
            case MIN_DELAY_WITHOUT_CONFIRMATION ->
                sentNanos + sentSuspendedNanos + MIN_DELAY_NANOS + DelayTimes.CONFIRMATION_NANOS;
            default -> sentNanos + sentSuspendedNanos + MIN_DELAY_NANOS;
          };
      deadlineNanos = Math.max(deadlineNanos, endNanos);
      if (!hasUndecided || mutation == Mutation.OMIT_UNDECIDED_ENTRIES) {
        closedNanos = Math.max(closedNanos, endNanos);
      }
      if (readyIndex == Integer.MAX_VALUE && sentNanos >= snapshotVisibleNanos && !hasUndecided) {
        readyIndex = getHeldIndex();
      }
    }

    private long getEarliestNanos(Waiting entry) {
      return entry.stamp.earliestNanos == UNKNOWN_NANOS || !entry.clock.isBounded()
          ? entry.closedNanos
          : Math.max(
              entry.closedNanos, entry.clock.getEarliestArrivalNanos(entry.stamp.earliestNanos));
    }

    private void applyDueEntries() {
      for (Waiting entry; (entry = waiting.peek()) != null; ) {
        long dueNanos =
            mutation == Mutation.APPLY_WITHIN_INTERVAL && entry.closedNanos != UNKNOWN_NANOS
                ? getEarliestNanos(entry) - suspendedNanos
                : entry.clock.getLatestArrivalNanos(entry.stamp.latestNanos);
        if (dueNanos > getNanos()) {
          runAfter(Math.min(dueNanos - getNanos(), INTERVAL_NANOS) + 1_000, this::applyIfFirst);
          return;
        }
        waiting.remove();
        appliedIndex++;
        value = loadsSource && entry.hasRow ? shard.values.get(appliedIndex) : value;
        loadDuePage();
        List<Runnable> reads = List.copyOf(heldReads);
        heldReads.clear();
        reads.forEach(Runnable::run);
      }
    }

    /** Starts no further timer, so that their number stays bounded by the polls. */
    private void applyIfFirst() {
      Waiting entry = waiting.peek();
      if (entry != null
          && (mutation == Mutation.APPLY_WITHIN_INTERVAL
              ? getEarliestNanos(entry) <= getLeaseNanos()
              : entry.clock.getLatestArrivalNanos(entry.stamp.latestNanos) <= getNanos())) {
        applyDueEntries();
      }
    }

    void readRow(IntConsumer onValue) {
      long arrivalNanos =
          mutation == Mutation.CLOSURE_ON_MONOTONIC_CLOCK ? getNanos() : getLeaseNanos();
      if (isRunning() && appliedIndex >= readyIndex && arrivalNanos < deadlineNanos) {
        answerRead(arrivalNanos, onValue);
      }
    }

    private void answerRead(long arrivalNanos, IntConsumer onValue) {
      long pendingNanos = waiting.isEmpty() ? closedNanos : getEarliestNanos(waiting.peek());
      if (arrivalNanos < pendingNanos
          || (mutation == Mutation.READ_WITHIN_INTERVAL && !waiting.isEmpty())) {
        if (holdsSource || mutation == Mutation.ANSWER_WITHOUT_SOURCE) {
          delayedReadCount++;
          onValue.accept(value);
        }
      } else {
        heldReads.add(() -> answerRead(arrivalNanos, onValue));
      }
    }
  }
}
