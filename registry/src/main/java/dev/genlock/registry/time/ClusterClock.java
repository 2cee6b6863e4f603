package dev.genlock.registry.time;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.time.ClockReadings.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives cluster time from wall clocks, one for each machine, and advances it on the local
 * monotonic clock. The store nodes' machines count while the registry has fewer than three.
 *
 * <p>With three or more clocks it follows their median, which one wrong clock cannot move out of
 * the range of the right ones. With two it follows the one near its present value, and otherwise
 * stays between them. It steps forwards, and corrects backwards by running at half speed, so it
 * never decreases.
 *
 * <p>A forward step is thus irreversible, and a single machine has no other clock to check it. The
 * time is then unconfirmed until the clock returns, the kernel reports a suspension of that length,
 * or the step has lasted for a part of its size.
 */
public final class ClusterClock {
  /** The value of a time that is not known yet. */
  public static final long UNKNOWN = Long.MIN_VALUE;

  /** Two clocks agree if they differ by at most this. */
  private static final long AGREEMENT_MICROS = 200_000;

  /** A step of the only machine's clock counts once it has lasted for its size divided by this. */
  private static final int STEP_DURATION_DIVISOR = 10;

  /** The least time for which a start waits for the peers that may be on a second machine. */
  private static final long PEER_TIMEOUT_MICROS = 2_000_000;

  private final EventLoop loop;
  private final Supplier<Members> getMembers;
  private final long startNanos;
  private final ClockReadings registryReadings = new ClockReadings();
  private final ClockReadings storeReadings = new ClockReadings();
  private boolean needsStoreClocks = true;
  private long offsetMicros = UNKNOWN;
  private long minimumTimeMicros = UNKNOWN;
  private long committedTimeMicros = UNKNOWN;
  private long adjustedMicros;
  private long suspendedNanos;

  /** The monotonic time of a forward jump of the wall clock that may have been a suspension. */
  private long jumpMicros = UNKNOWN;

  /** The monotonic time since which the only machine's clock has been ahead of cluster time. */
  private long stepStartMicros = UNKNOWN;

  /** The monotonic time since which a start has waited only for a second machine. */
  private long peerWaitStartMicros = UNKNOWN;

  private long startWaitMicros;

  /** The kernel's total of suspensions when cluster time last omitted none. */
  private long reportedSuspensionNanos;

  /**
   * The nodes whose clocks may be read.
   *
   * @param registryCount the registry nodes, with this one
   * @param storeCount the store nodes, with the failed ones
   * @param otherHosts the hosts in their addresses that may be on another machine
   * @param hasAppliedLog false while the store nodes and the last commit may be unknown
   */
  public record Members(
      int registryCount, int storeCount, List<String> otherHosts, boolean hasAppliedLog) {}

  public ClusterClock(EventLoop loop, Supplier<Members> getMembers) {
    this.loop = loop;
    this.getMembers = getMembers;
    this.startNanos = loop.getNanoTime();
    this.suspendedNanos = loop.getSuspendedNanos();
    this.reportedSuspensionNanos = loop.readReportedSuspensionNanos();
  }

  public boolean isKnown() {
    return offsetMicros != UNKNOWN;
  }

  /** Returns whether the clock of the only machine has stepped ahead of cluster time. */
  boolean hasUnconfirmedStep() {
    return stepStartMicros != UNKNOWN;
  }

  /**
   * Returns whether the time is known, and omits no suspension of this machine. A suspension looks
   * like a step of the wall clock, so only later readings tell them apart.
   */
  public boolean confirmTime() {
    long previousSuspendedNanos = suspendedNanos;
    suspendedNanos = loop.getSuspendedNanos();
    if ((suspendedNanos - previousSuspendedNanos) / 1000 > AGREEMENT_MICROS) {
      jumpMicros = getMonotonicMicros();
    }
    if (isKnown() && jumpMicros != UNKNOWN) {
      adjust();
      jumpMicros = isJumpResolved() ? UNKNOWN : jumpMicros;
    }
    return isKnown() && jumpMicros == UNKNOWN && !hasUnconfirmedStep();
  }

  private boolean isJumpResolved() {
    List<Reading> readings = listReadings();
    List<Reading> later =
        readings.stream().filter(r -> r.takenMicros() - r.roundTripMicros() > jumpMicros).toList();
    return loop.getWallTimeMicros() - getTimeMicros() <= AGREEMENT_MICROS
        || later.stream().anyMatch(reading -> isNearPresent(reading.wallOffset()))
        || (!later.isEmpty() && later.size() == readings.size() && !hasUnconfirmedStep());
  }

  /** Returns the cluster time, or {@link #UNKNOWN} until enough clocks have agreed. */
  public long getTimeMicros() {
    if (!isKnown()) {
      return UNKNOWN;
    }
    minimumTimeMicros = Math.max(minimumTimeMicros, getMonotonicMicros() + offsetMicros);
    return minimumTimeMicros;
  }

  /** Keeps the clock at or after the time of a committed log entry. */
  public void observeCommittedTime(long timeMicros) {
    if (hasUnconfirmedStep() && timeMicros > committedTimeMicros) {
      // Only the leader reads the store nodes' clocks, so it may know that the step is wrong.
      stepStartMicros = getMonotonicMicros();
    }
    committedTimeMicros = timeMicros;
    if (timeMicros <= minimumTimeMicros) {
      // A time that this clock has shown must not undo a later correction.
      return;
    }
    minimumTimeMicros = timeMicros;
    if (isKnown()) {
      offsetMicros = Math.max(offsetMicros, timeMicros - getMonotonicMicros());
    }
  }

  /**
   * Records a registry node's answer to a request that was sent at {@code sentNanos}. {@code
   * peerNanos} is the time of its monotonic clock.
   */
  public void recordReading(
      String peer, long sentNanos, long peerNanos, long wallTimeMicros, long clusterTimeMicros) {
    registryReadings.addReading(
        peer, createReading(sentNanos, peerNanos, wallTimeMicros, clusterTimeMicros));
  }

  /** Returns by address whether each registry node with a recent reading is on this machine. */
  Map<String, Boolean> mapLocalRegistryNodes() {
    return registryReadings.mapLocalPeers();
  }

  /** As {@link #mapLocalRegistryNodes}, by the id of a store node. */
  Map<String, Boolean> mapLocalStoreNodes() {
    return storeReadings.mapLocalPeers();
  }

  /** Returns for which hosts, and for how long, a start on one machine waits, or else null. */
  @Nullable String describeStartWait() {
    List<String> hosts = getMembers.get().otherHosts;
    long remainingMicros = startWaitMicros - (getMonotonicMicros() - peerWaitStartMicros);
    return peerWaitStartMicros == UNKNOWN || hosts.isEmpty() || remainingMicros <= 0
        ? null
        : "waiting another %d s for a node on one of the hosts %s"
            .formatted(remainingMicros / 1_000_000, hosts.stream().limit(10).toList());
  }

  /** Returns whether the registry nodes that answer are on fewer than three machines. */
  public boolean needsStoreClocks() {
    return needsStoreClocks;
  }

  /** Like {@link #recordReading}, for a store node. */
  public void recordStoreReading(
      String nodeId, long sentNanos, long peerNanos, long wallTimeMicros) {
    storeReadings.addReading(nodeId, createReading(sentNanos, peerNanos, wallTimeMicros, UNKNOWN));
  }

  private Reading createReading(
      long sentNanos, long peerNanos, long wallTimeMicros, long clusterTimeMicros) {
    long roundTripNanos = loop.getNanoTime() - sentNanos;
    long midpointNanos = sentNanos + roundTripNanos / 2;
    long midpointMicros = (midpointNanos - startNanos) / 1000;
    return new Reading(
        (peerNanos - midpointNanos) / 1000,
        wallTimeMicros - midpointMicros,
        clusterTimeMicros == UNKNOWN ? UNKNOWN : clusterTimeMicros - midpointMicros,
        roundTripNanos / 1000,
        (sentNanos + roundTripNanos - startNanos) / 1000);
  }

  /** Moves the clock towards the recent readings. */
  public void adjust() {
    // Read before the wall clock, so that it includes no suspension which that omits.
    long suspensionNanos = loop.readReportedSuspensionNanos();
    long nowMicros = getMonotonicMicros();
    registryReadings.removeExpired(nowMicros);
    storeReadings.removeExpired(nowMicros);
    Reading own = Reading.createOwn(loop.getWallTimeMicros() - nowMicros, nowMicros);
    needsStoreClocks = ClockReadings.groupByMachine(own, registryReadings.getReadings()).size() < 3;
    List<Reading> readings = listReadings();
    List<List<Long>> machines = ClockReadings.groupByMachine(own, readings);
    if (readings.isEmpty()) {
      stepStartMicros = UNKNOWN;
    } else if (isKnown()) {
      long chosenOffset = chooseOffset(listMachineOffsets(machines));
      long stepMicros =
          chosenOffset - offsetMicros - (suspensionNanos - reportedSuspensionNanos) / 1000;
      updateStep(machines.size() == 1 ? stepMicros : 0, nowMicros);
      if (!hasUnconfirmedStep()) {
        offsetMicros = Math.max(chosenOffset, offsetMicros - (nowMicros - adjustedMicros) / 2);
      }
    } else {
      offsetMicros = chooseInitialOffset(machines, nowMicros);
      if (isKnown()) {
        offsetMicros = Math.max(minimumTimeMicros, nowMicros + offsetMicros) - nowMicros;
      }
    }
    if (!isKnown() || own.wallOffset() - offsetMicros <= AGREEMENT_MICROS) {
      reportedSuspensionNanos = suspensionNanos;
    }
    adjustedMicros = nowMicros;
  }

  private List<Reading> listReadings() {
    List<Reading> readings = new ArrayList<>(registryReadings.getReadings());
    if (needsStoreClocks) {
      readings.addAll(storeReadings.getReadings());
    }
    return readings;
  }

  private void updateStep(long stepMicros, long nowMicros) {
    if (stepMicros <= AGREEMENT_MICROS) {
      stepStartMicros = UNKNOWN;
    } else if (!hasUnconfirmedStep() || !hasRegistryMajority(getMembers.get())) {
      stepStartMicros = nowMicros;
    } else if (nowMicros - stepStartMicros >= stepMicros / STEP_DURATION_DIVISOR) {
      stepStartMicros = UNKNOWN;
    }
  }

  /** Without a majority nothing commits, so a machine's clock need not be trusted alone. */
  private boolean hasRegistryMajority(Members members) {
    return 2 * (registryReadings.getReadings().size() + 1) > members.registryCount;
  }

  /**
   * Returns whether a start may take the time from the {@code offsets} of one machine. If a silent
   * node may be on another, the time since the last commit counts as a step.
   */
  private boolean mayStartAlone(List<Long> offsets, long nowMicros) {
    Members members = getMembers.get();
    if (!members.hasAppliedLog || !hasRegistryMajority(members)) {
      peerWaitStartMicros = UNKNOWN;
      return false;
    }
    peerWaitStartMicros = peerWaitStartMicros == UNKNOWN ? nowMicros : peerWaitStartMicros;
    long stepMicros =
        !members.otherHosts.isEmpty() && committedTimeMicros != UNKNOWN
            ? nowMicros + offsets.getLast() - committedTimeMicros
            : 0;
    startWaitMicros = Math.max(PEER_TIMEOUT_MICROS, stepMicros / STEP_DURATION_DIVISOR);
    return offsets.size() >= members.registryCount + members.storeCount
        || nowMicros - peerWaitStartMicros >= startWaitMicros;
  }

  /**
   * Returns one wall offset for each machine, sorted. Readings of one machine differ if they were
   * taken before and after a step, and then only those near the present time count.
   */
  private List<Long> listMachineOffsets(List<List<Long>> machines) {
    List<Long> offsets = new ArrayList<>();
    for (List<Long> machine : machines) {
      List<Long> near = machine.stream().filter(this::isNearPresent).toList();
      List<Long> counted = near.isEmpty() ? machine : near;
      offsets.add(counted.get((counted.size() - 1) / 2));
    }
    offsets.sort(null);
    return offsets;
  }

  private long chooseInitialOffset(List<List<Long>> machines, long nowMicros) {
    long peerOffset =
        registryReadings.getReadings().stream()
            .mapToLong(Reading::clusterOffset)
            .max()
            .orElse(UNKNOWN);
    List<Long> offsets = machines.size() == 1 ? machines.getFirst() : listMachineOffsets(machines);
    if (machines.size() == 1 && (peerOffset != UNKNOWN || !mayStartAlone(offsets, nowMicros))) {
      return peerOffset;
    }
    long lower = offsets.get((offsets.size() - 1) / 2);
    long upper = offsets.get(offsets.size() / 2);
    return offsets.size() >= 3 || upper - lower <= AGREEMENT_MICROS
        ? lower + (upper - lower) / 2
        : peerOffset;
  }

  private long chooseOffset(List<Long> offsets) {
    long lower = offsets.get((offsets.size() - 1) / 2);
    long upper = offsets.get(offsets.size() / 2);
    if (isNearPresent(lower) != isNearPresent(upper)) {
      return isNearPresent(lower) ? lower : upper;
    }
    return Math.clamp(offsetMicros, lower, upper);
  }

  private boolean isNearPresent(long wallOffset) {
    return isKnown() && Math.abs(wallOffset - offsetMicros) <= AGREEMENT_MICROS;
  }

  private long getMonotonicMicros() {
    return (loop.getNanoTime() - startNanos) / 1000;
  }
}
