package dev.genlock.simulator;

import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads and sums what they reached. */
public final class SeedRunner {
  private final Consumer<SimulationResult> onResult;
  private final SortedMap<String, Coverage> coverage = new TreeMap<>();
  private final SortedSet<Long> failedSeeds = new TreeSet<>();
  private long completedCount;

  /** How often a situation occurred, and in how many seeds. */
  public record Coverage(long occurrenceCount, long seedCount) {}

  /** The result of a range. */
  public record Summary(
      long seedCount, List<Long> failedSeeds, SortedMap<String, Coverage> coverage) {}

  private SeedRunner(Consumer<SimulationResult> onResult) {
    this.onResult = onResult;
  }

  /**
   * Runs {@code seedCount} seeds from {@code firstSeed}, and starts no more once {@code
   * maxFailureCount} have failed. {@code onResult} is called by one thread at a time.
   */
  public static Summary runSeeds(
      long firstSeed,
      int seedCount,
      int threadCount,
      int maxFailureCount,
      Consumer<SimulationResult> onResult) {
    SeedRunner runner = new SeedRunner(onResult);
    AtomicLong nextOffset = new AtomicLong();
    Runnable worker =
        () -> {
          for (long offset = nextOffset.getAndIncrement();
              offset < seedCount && runner.getFailureCount() < maxFailureCount;
              offset = nextOffset.getAndIncrement()) {
            runner.addResult(runSeed(firstSeed + offset));
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return new Summary(runner.completedCount, List.copyOf(runner.failedSeeds), runner.coverage);
  }

  private static SimulationResult runSeed(long seed) {
    try {
      return Simulation.run(seed, null);
    } catch (RuntimeException | Error e) {
      throw new IllegalStateException("the simulator itself failed on seed " + seed, e);
    }
  }

  private synchronized int getFailureCount() {
    return failedSeeds.size();
  }

  private synchronized void addResult(SimulationResult result) {
    completedCount++;
    if (!result.failures().isEmpty()) {
      failedSeeds.add(result.seed());
    }
    result
        .counters()
        .forEach(
            (name, count) -> {
              Coverage sum = coverage.getOrDefault(name, new Coverage(0, 0));
              coverage.put(name, new Coverage(sum.occurrenceCount + count, sum.seedCount + 1));
            });
    onResult.accept(result);
  }
}
