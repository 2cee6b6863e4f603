package dev.genlock.harness.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sums the CPU time of processes, and remembers that of the ones that have exited. Thread-safe. */
final class CpuMeter {
  private final Supplier<List<ProcessHandle>> listProcesses;
  private final Map<Long, Long> cpuNanosByPid = new HashMap<>();

  CpuMeter(Supplier<List<ProcessHandle>> listProcesses) {
    this.listProcesses = listProcesses;
  }

  synchronized long sampleCpuNanos() {
    for (ProcessHandle process : listProcesses.get()) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(duration -> cpuNanosByPid.put(process.pid(), duration.toNanos()));
    }
    return cpuNanosByPid.values().stream().mapToLong(nanos -> nanos).sum();
  }
}
