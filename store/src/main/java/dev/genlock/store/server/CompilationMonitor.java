package dev.genlock.store.server;

import java.util.ArrayDeque;

/**
 * Detects when the JIT compilers have caught up with a new process's real traffic. Until then its
 * reads and writes take several times as much CPU time, and the compilers most of a processor, so
 * it cannot also take the share of another node. See journal/rolling-restart.md.
 */
final class CompilationMonitor {
  static final long SAMPLE_INTERVAL_MILLIS = 250;

  /** The JVM counts a compilation when it ends, and one can take about a second. */
  private static final long WINDOW_MILLIS = 2000;

  /** The compilers of a new process work for 50 to 100% of the time, and later for under 10%. */
  private static final long MAX_COMPILATION_MILLIS_PER_WINDOW = WINDOW_MILLIS / 5;

  /** Bounds the wait of a node whose workload keeps the compilers busy. */
  private static final long MAX_WAIT_MILLIS = 30_000;

  private final ArrayDeque<Long> windowSamples = new ArrayDeque<>();
  private long servingMillis;
  private volatile boolean isSteady;

  /** Stays true once it has been true. Thread-safe. */
  boolean isSteady() {
    return isSteady;
  }

  /**
   * Call it every {@link #SAMPLE_INTERVAL_MILLIS}.
   *
   * @param isServing whether the node is a reader of all its shards
   * @param compilationMillis the total time for which the compiler threads have worked
   */
  void recordSample(boolean isServing, long compilationMillis) {
    if (!isServing) {
      windowSamples.clear();
      return;
    }
    windowSamples.add(compilationMillis);
    if (windowSamples.size() > WINDOW_MILLIS / SAMPLE_INTERVAL_MILLIS) {
      long windowCompilationMillis = compilationMillis - windowSamples.remove();
      if (windowCompilationMillis <= MAX_COMPILATION_MILLIS_PER_WINDOW
          || servingMillis >= MAX_WAIT_MILLIS) {
        isSteady = true;
      }
    }
    servingMillis += SAMPLE_INTERVAL_MILLIS;
  }
}
