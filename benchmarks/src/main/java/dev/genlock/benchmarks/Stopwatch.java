package dev.genlock.benchmarks;

/** The wall time and the process's CPU time since construction. */
final class Stopwatch {
  private final long startNanos = System.nanoTime();
  private final long startCpuNanos = getProcessCpuNanos();

  double getSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  void printRate(String verb, long rowCount) {
    double seconds = getSeconds();
    System.out.printf(
        "%s %d rows in %.1f s: %.0f rows/s, %d CPU ns/row%n",
        verb,
        rowCount,
        seconds,
        rowCount / seconds,
        (getProcessCpuNanos() - startCpuNanos) / rowCount);
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
