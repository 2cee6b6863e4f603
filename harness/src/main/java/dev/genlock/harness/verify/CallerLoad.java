package dev.genlock.harness.verify;

import dev.genlock.harness.scenario.DataSettings;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.harness.workload.WorkloadSpec;
import java.time.Duration;

/**
 * The load that one process applies. Every call is kept for the checker, so the rates are limited.
 *
 * @param keyCount the keys of each entity; equal in all processes of a history
 */
public record CallerLoad(
    int keyCount, int readerCount, double readsPerSecond, int writerCount, double writesPerSecond) {
  public static final int MAX_KEY_COUNT = 5_000;
  public static final int MAX_READS_PER_SECOND = 4_000;
  public static final int MAX_WRITES_PER_SECOND = 1_000;
  private static final int MAX_DATA_KEY_COUNT = 200;
  private static final int MAX_READER_COUNT = 4;
  private static final int MAX_WRITER_COUNT = 2;
  private static final Duration CHANGE_INTERVAL = Duration.ofMillis(700);

  /** Takes the workload's rates, client counts and largest key count, each up to its limit. */
  public static CallerLoad fromWorkload(WorkloadSpec spec) {
    int keyCount =
        spec.entities().values().stream()
            .mapToInt(WorkloadSpec.Entity::keyCount)
            .max()
            .orElseThrow();
    return new CallerLoad(
        Math.min(keyCount, MAX_KEY_COUNT),
        Math.min(spec.reads().clientCount(), MAX_READER_COUNT),
        Math.min(spec.reads().vectorsPerSecond(), MAX_READS_PER_SECOND),
        spec.writes().rowsPerSecond() == 0
            ? 0
            : Math.min(spec.writes().clientCount(), MAX_WRITER_COUNT),
        Math.clamp(spec.writes().rowsPerSecond(), 1, MAX_WRITES_PER_SECOND));
  }

  ScenarioSettings toSettings() {
    return new ScenarioSettings(
        keyCount,
        Duration.ofNanos((long) (1e9 * readerCount / readsPerSecond)),
        Duration.ofNanos((long) (1e9 * writerCount / writesPerSecond)),
        CHANGE_INTERVAL);
  }

  /** These rates do not follow the workload, because the checker searches each key's states. */
  DataSettings toDataSettings() {
    return new DataSettings(
        Math.min(keyCount, MAX_DATA_KEY_COUNT),
        Duration.ofMillis(5),
        Duration.ofMillis(20),
        Duration.ofSeconds(2),
        Duration.ofMillis(500),
        Duration.ofSeconds(3),
        Duration.ofSeconds(5));
  }

  @Override
  public String toString() {
    return "%.0f reads/s from %d clients and %.0f writes/s from %d, on %d keys"
        .formatted(readsPerSecond, readerCount, writesPerSecond, writerCount, keyCount);
  }
}
