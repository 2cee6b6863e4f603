package dev.genlock.harness.bench;

import dev.genlock.harness.load.CallStatistics;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.WorkloadSpec;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run that offers 60% of the capacity, then three times the capacity, and then 60%
 * again. Writes and definition changes continue throughout.
 *
 * @param goodputVectorsPerSecond the vectors of the overload that were answered within the timeout
 * @param answeredP99Millis of the successful reads only
 * @param storeBytesBefore the resident memory of all store nodes; 0 if it is unknown
 * @param recoverySeconds from the end of the overload to the start of the first second whose four
 *     quarters each meet the limits; null if there was none
 * @param recoveryWindows each quarter of a second after the overload
 */
public record OverloadRun(
    double capacityVectorsPerSecond,
    double offeredVectorsPerSecond,
    double goodputVectorsPerSecond,
    double answeredP50Millis,
    double answeredP99Millis,
    Map<String, Long> failureCounts,
    double writtenRowsPerSecond,
    long failedWriteCount,
    long storeBytesBefore,
    long peakStoreBytes,
    @Nullable Double recoverySeconds,
    List<RunSummary.Window> recoveryWindows,
    long wrongAnswerCount) {
  private static final int OVERLOAD_FACTOR = 3;
  private static final long START_DELAY_NANOS = 500_000_000;
  private static final long RECOVERY_WINDOW_NANOS = 250_000_000;
  private static final int RECOVERY_WINDOW_COUNT = 20;
  private static final int STABLE_WINDOW_COUNT = 4;

  /** The overload lasts for the workload's duration. */
  static OverloadRun measure(
      WorkloadSpec spec,
      LoadRunner runner,
      double baseRate,
      int warmupSeconds,
      LongSupplier sampleStoreBytes) {
    double capacity = baseRate / BenchFault.CAPACITY_FRACTION;
    long durationNanos = TimeUnit.SECONDS.toNanos(spec.measurement().durationSeconds());
    long leadNanos = TimeUnit.SECONDS.toNanos(warmupSeconds + 1);
    long recoveryNanos = RECOVERY_WINDOW_COUNT * RECOVERY_WINDOW_NANOS;
    long startNanos = System.nanoTime() + START_DELAY_NANOS;
    long overloadNanos = startNanos + leadNanos;
    long endNanos = overloadNanos + durationNanos;
    List<PoissonDriver> before =
        runner.startReads(new RunSchedule(startNanos, 0, leadNanos, leadNanos), baseRate);
    List<PoissonDriver> during =
        runner.startReads(
            new RunSchedule(overloadNanos, 0, durationNanos, durationNanos),
            OVERLOAD_FACTOR * capacity);
    List<PoissonDriver> after =
        runner.startReads(
            new RunSchedule(endNanos, 0, recoveryNanos, RECOVERY_WINDOW_NANOS), baseRate);
    long writeNanos = durationNanos + recoveryNanos;
    List<PoissonDriver> writers =
        runner.startWrites(new RunSchedule(startNanos, leadNanos, writeNanos, writeNanos));

    RunSchedule.sleepUntil(overloadNanos);
    long bytesBefore = sampleStoreBytes.getAsLong();
    long rowCountBefore = runner.getWrittenRowCount();
    long peakBytes = bytesBefore;
    for (long nanos = overloadNanos; nanos - endNanos <= 0; nanos += RECOVERY_WINDOW_NANOS) {
      RunSchedule.sleepUntil(nanos);
      peakBytes = Math.max(peakBytes, sampleStoreBytes.getAsLong());
    }
    long rowCount = runner.getWrittenRowCount() - rowCountBefore;
    RunSchedule.sleepUntil(endNanos + recoveryNanos);
    peakBytes = Math.max(peakBytes, sampleStoreBytes.getAsLong());

    CallStatistics overloaded = PoissonDriver.collectWindow(during, 1);
    List<CallStatistics> recovery =
        IntStream.rangeClosed(1, RECOVERY_WINDOW_COUNT)
            .mapToObj(index -> PoissonDriver.collectWindow(after, index))
            .toList();
    List<RunSummary.Window> windows =
        recovery.stream()
            .map(reads -> RunSummary.Window.of(reads, null, spec.measurement()))
            .toList();
    double seconds = durationNanos / 1e9;
    return new OverloadRun(
        capacity,
        OVERLOAD_FACTOR * capacity,
        overloaded.getSuccessCountWithin(spec.reads().toTimeout())
            * spec.reads().computeMeanVectorsPerCall()
            / seconds,
        overloaded.getSuccessPercentileMillis(50),
        overloaded.getSuccessPercentileMillis(99),
        overloaded.getFailureCounts(),
        rowCount / seconds,
        PoissonDriver.collectWindow(writers, 1).getFailureCount(),
        bytesBefore,
        peakBytes,
        findRecoverySeconds(windows),
        windows,
        PoissonDriver.collectWindow(before, 1).getWrongAnswerCount()
            + overloaded.getWrongAnswerCount()
            + CallStatistics.sum(recovery).getWrongAnswerCount());
  }

  static @Nullable Double findRecoverySeconds(List<RunSummary.Window> windows) {
    for (int first = 0; first + STABLE_WINDOW_COUNT <= windows.size(); first++) {
      if (windows.subList(first, first + STABLE_WINDOW_COUNT).stream()
          .allMatch(RunSummary.Window::passed)) {
        return first * RECOVERY_WINDOW_NANOS / 1e9;
      }
    }
    return null;
  }

  /** Returns the headline figures on one line. */
  public String format() {
    return String.format(
        Locale.ROOT,
        "overload: %.0f vectors/s offered, goodput %.0f (%.0f%% of the capacity of %.0f) at p50 %.0f ms and p99 %.0f ms,"
            + " failures %s, %d wrong, %.0f rows/s written and %d failed writes, store memory %d MiB before and %d MiB at the peak, %s",
        offeredVectorsPerSecond,
        goodputVectorsPerSecond,
        100 * goodputVectorsPerSecond / capacityVectorsPerSecond,
        capacityVectorsPerSecond,
        answeredP50Millis,
        answeredP99Millis,
        failureCounts,
        wrongAnswerCount,
        writtenRowsPerSecond,
        failedWriteCount,
        storeBytesBefore >> 20,
        peakStoreBytes >> 20,
        recoverySeconds == null
            ? "not recovered"
            : String.format(Locale.ROOT, "recovered after %.2f s", recoverySeconds));
  }
}
