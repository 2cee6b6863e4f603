package dev.genlock.harness.bench;

import dev.genlock.harness.breakdown.LatencyTable;
import dev.genlock.harness.breakdown.MachineUsage;
import dev.genlock.harness.breakdown.Phase;
import dev.genlock.harness.breakdown.TimeBreakdown;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of a run from which its {@link TimeBreakdown} and its fence check follow.
 *
 * @param startTime the start of the measurement
 * @param openSeconds how long each load process took to open its clients
 * @param massRollout null if there was none, or another process made it
 */
record RunDetail(
    Instant startTime,
    LatencyTable reads,
    List<MachineUsage> machines,
    Map<String, Double> openSeconds,
    List<Phase> backfills,
    @Nullable MassRollout massRollout,
    List<MassRollout.ManifestUse> manifestUses) {
  /** Combines the details of two load processes, and reuses this one's table. */
  RunDetail merge(RunDetail other) {
    reads.add(other.reads);
    Map<String, Double> allOpenSeconds = new HashMap<>(openSeconds);
    allOpenSeconds.putAll(other.openSeconds);
    return new RunDetail(
        startTime,
        reads,
        concatenate(machines, other.machines),
        allOpenSeconds,
        concatenate(backfills, other.backfills),
        massRollout == null ? other.massRollout : massRollout,
        concatenate(manifestUses, other.manifestUses));
  }

  TimeBreakdown computeBreakdown(int clientCount, List<MachineUsage> servers) {
    List<Phase> phases = new ArrayList<>();
    phases.add(Phase.summarize("open readers", "workers", openSeconds.size(), openSeconds));
    backfills.stream().max(Comparator.comparingDouble(Phase::lastSeconds)).ifPresent(phases::add);
    if (massRollout != null) {
      phases.addAll(massRollout.computePhases(manifestUses, clientCount));
    }
    return TimeBreakdown.analyze(phases, concatenate(machines, servers), reads);
  }

  /** Returns the time from the mass rollback to the last answer of each reader that it revoked. */
  List<Double> computeLastAnswerDelays() {
    return massRollout == null ? List.of() : massRollout.computeLastAnswerDelays(manifestUses);
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
