package dev.genlock.simulator.machine;

import dev.genlock.core.image.Address;
import dev.genlock.registry.consensus.ConsensusLog;
import dev.genlock.registry.consensus.LogListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the users of a Raft group can observe, without Raft's messages. It follows the crashes,
 * pauses and cuts of its members' hosts.
 *
 * <p>An entry commits only through the newest leader while it reaches a majority. A deposed leader
 * believes that it leads until it reaches its successor, or for several seconds. A new leader
 * commits a random prefix of its predecessor's uncommitted entries. Members apply late, restart
 * from their last snapshot, and receive a snapshot when they lag. A member whose write is torn or
 * whose sync fails takes no further part until it restarts. All members must encode the same
 * snapshot at the same index, which checks that followers reach the leader's state.
 */
public final class SimulatedConsensus {
  private static final long TICK_NANOS = 50_000_000;
  private static final long MAX_LATE_COMMIT_NANOS = 6_000_000_000L;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final int snapshotInterval;
  private final List<Member> members = new ArrayList<>();
  private final List<byte[]> committed = new ArrayList<>();
  private final ArrayDeque<byte[]> uncommitted = new ArrayDeque<>();
  private final TreeMap<Integer, byte[]> snapshots = new TreeMap<>();
  private @Nullable Member leader;
  private @Nullable SimulatedHost hungHost;
  private long electionNanos;
  private double faultRate;

  /**
   * Creates an empty group whose members take a snapshot every {@code snapshotInterval} entries.
   */
  public SimulatedConsensus(Scheduler scheduler, SimulatedNetwork network, int snapshotInterval) {
    this.scheduler = scheduler;
    this.network = network;
    this.random = scheduler.splitRandom();
    this.snapshotInterval = snapshotInterval;
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  public Member addMember(SimulatedHost host, Address address) {
    Member member = new Member(host, address);
    members.add(member);
    return member;
  }

  /** Sets the probability that an append is lost, committed late or committed twice. */
  public void setFaultRate(double rate) {
    faultRate = rate;
  }

  /** From now on {@code host} commits nothing as leader, but its heartbeats continue. */
  public void hangDisk(SimulatedHost host) {
    hungHost = host;
  }

  public @Nullable SimulatedHost findLeaderHost() {
    return leader == null ? null : leader.host;
  }

  /** Starts an election although the leader may be healthy. */
  public void forceElection() {
    electLeader(members);
  }

  /** Appends an entry through the current leader, if there is one. */
  private void submit(byte[] entry) {
    if (leader != null) {
      boolean written = false;
      for (Member member :
          members.stream()
              .filter(each -> areConnected(each, Objects.requireNonNull(leader)))
              .toList()) {
        written |= member.beginWrite(WriteFault.Kind.ENTRY);
      }
      if (written || !leader.diskFailed) {
        uncommitted.add(entry);
      }
      scheduler.schedule(2 * network.drawLatencyNanos() + random.nextLong(4_000_000), this::commit);
    }
  }

  private void runTick() {
    scheduler.schedule(TICK_NANOS, this::runTick);
    if (leader != null && hasQuorum(leader)) {
      electionNanos = scheduler.getNowNanos() + random.nextLong(300_000_000, 1_200_000_000);
    } else if (scheduler.getNowNanos() >= electionNanos) {
      electLeader(members);
    }
    members.forEach(Member::updateLeaderHint);
    commit();
  }

  private void electLeader(List<Member> eligibleMembers) {
    List<Member> candidates = eligibleMembers.stream().filter(this::hasQuorum).toList();
    if (candidates.isEmpty()) {
      return;
    }
    while (!uncommitted.isEmpty() && random.nextInt(4) > 0) {
      scheduler.incrementCounter("consensus.committed_by_successor");
      committed.add(uncommitted.remove());
    }
    uncommitted.clear();
    Member elected = candidates.get(random.nextInt(candidates.size()));
    leader = elected;
    scheduler.incrementCounter("consensus.election");
    scheduler.trace(elected.host.getName(), () -> "is elected");
  }

  private void commit() {
    if (leader == null || !hasQuorum(leader) || leader.host.equals(hungHost)) {
      return;
    }
    committed.addAll(uncommitted);
    uncommitted.clear();
    for (Member member : members) {
      if (areConnected(leader, member)) {
        member.receiveCommitted();
      }
    }
  }

  private boolean hasQuorum(Member candidate) {
    int voteCount = 0;
    for (Member member : members) {
      voteCount += areConnected(candidate, member) ? 1 : 0;
    }
    return voteCount > members.size() / 2;
  }

  private boolean areConnected(Member first, Member second) {
    return first.isResponsive()
        && second.isResponsive()
        && network.isReachable(first.host, second.host)
        && network.isReachable(second.host, first.host);
  }

  /** One voter, across the restarts of its process. */
  public final class Member {
    private final SimulatedHost host;
    private final Address address;
    private @Nullable SimulatedLoop loop;
    private @Nullable LogListener listener;
    private @Nullable Member assumedLeader;
    private long hintExpiryNanos;
    private int receivedCount;
    private int snapshotIndex;
    private @Nullable WriteFault writeFault;
    private boolean diskFailed;

    private Member(SimulatedHost host, Address address) {
      this.host = host;
      this.address = address;
    }

    /** Connects the state machine of a new process, and returns it. */
    public <T extends LogListener> T start(
        SimulatedLoop newLoop, Function<ConsensusLog, T> createListener) {
      T newListener =
          createListener.apply(
              new ConsensusLog() {
                @Override
                public void append(byte[] entry, Runnable onFailure) {
                  Member.this.append(newLoop, entry, onFailure);
                }

                // Small parts make frequent snapshots fall inside transactions too.
                @Override
                public int getMaxPartBytes() {
                  return snapshotInterval < 1024
                      ? 16 * snapshotInterval
                      : ConsensusLog.super.getMaxPartBytes();
                }

                @Override
                public void startElection() {
                  scheduler.incrementCounter("consensus.election_by_follower");
                  electLeader(List.of(Member.this));
                }
              });
      loop = newLoop;
      listener = newListener;
      assumedLeader = null;
      diskFailed = false;
      receivedCount = 0;
      if (leader == this) {
        leader = null;
      }
      if (snapshotIndex > 0) {
        restoreSnapshot(snapshotIndex);
      }
      return newListener;
    }

    /** Sets or, with null, cancels the fault of a later write. */
    public void setWriteFault(@Nullable WriteFault fault) {
      writeFault = fault;
    }

    /** Returns whether the write is complete, although its sync may fail. */
    private boolean beginWrite(WriteFault.Kind kind) {
      WriteFault fault = writeFault;
      if (fault == null || diskFailed || !fault.kinds().contains(kind)) {
        return !diskFailed;
      }
      writeFault = null;
      diskFailed = true;
      fault.inject(scheduler, "consensus", kind);
      return !fault.torn();
    }

    private boolean isResponsive() {
      return !diskFailed && loop != null && loop.process.isRunning() && !loop.process.isPaused();
    }

    private void append(SimulatedLoop caller, byte[] entry, Runnable onFailure) {
      if (!caller.process.isRunning()) {
        return;
      }
      if (leader != this) {
        scheduler.incrementCounter("consensus.append_by_deposed_leader");
        if (assumedLeader != this) {
          caller.execute(onFailure);
        }
      } else if (random.nextDouble() >= faultRate) {
        submit(entry);
      } else {
        scheduler.incrementCounter("consensus.append_lost_late_or_repeated");
        if (random.nextBoolean()) {
          submit(entry);
        }
        if (random.nextBoolean()) {
          scheduler.schedule(random.nextLong(MAX_LATE_COMMIT_NANOS), () -> submit(entry));
        }
        if (random.nextBoolean()) {
          caller.execute(onFailure);
        }
      }
    }

    private void updateLeaderHint() {
      if (!isResponsive()) {
        return;
      }
      Member hint = assumedLeader;
      if (leader != null && areConnected(leader, this) && hasQuorum(leader)) {
        hint = leader;
        long timeoutNanos = random.nextLong(300_000_000, hint == this ? 12_000_000_000L : 1L << 30);
        hintExpiryNanos = scheduler.getNowNanos() + timeoutNanos;
      } else if (scheduler.getNowNanos() >= hintExpiryNanos) {
        hint = null;
        if (leader == this) {
          leader = null;
        }
      }
      if (hint != assumedLeader) {
        assumedLeader = hint;
        Address leaderAddress = hint == null ? null : hint.address;
        notifyListener(current -> current.onLeaderChanged(leaderAddress));
      }
    }

    private void receiveCommitted() {
      if (!snapshots.isEmpty() && receivedCount + snapshotInterval < snapshots.lastKey()) {
        scheduler.incrementCounter("consensus.snapshot_installed");
        snapshotIndex = snapshots.lastKey();
        restoreSnapshot(snapshotIndex);
      }
      while (receivedCount < committed.size()) {
        byte[] entry = committed.get(receivedCount);
        int index = ++receivedCount;
        notifyListener(
            current -> {
              current.apply(entry);
              if (index % snapshotInterval == 0) {
                saveSnapshot(index, current.captureSnapshot().get());
              }
            });
      }
    }

    private void saveSnapshot(int index, byte[] snapshot) {
      byte[] other = snapshots.putIfAbsent(index, snapshot);
      if (other != null && !Arrays.equals(other, snapshot)) {
        throw new IllegalStateException(
            host.getName() + " and another registry node have different states at index " + index);
      }
      if (beginWrite(WriteFault.Kind.CHECKPOINT_END) && !diskFailed) {
        snapshotIndex = index;
      }
    }

    private void restoreSnapshot(int index) {
      scheduler.incrementCounter("consensus.snapshot_restored");
      byte[] snapshot = Objects.requireNonNull(snapshots.get(index));
      receivedCount = index;
      notifyListener(current -> current.decodeSnapshot(snapshot).run());
    }

    private void notifyListener(Consumer<LogListener> notification) {
      LogListener current = Objects.requireNonNull(listener);
      Objects.requireNonNull(loop).execute(() -> notification.accept(current));
    }
  }
}
