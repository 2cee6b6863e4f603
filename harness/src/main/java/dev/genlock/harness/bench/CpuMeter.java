package dev.genlock.harness.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sums the CPU time of processes, and remembers that of the ones that have exited. Thread-safe. */
final class CpuMeter {
  private final Supplier<List<ProcessHandle>> listStores;
  private final Supplier<List<ProcessHandle>> listOthers;
  private final Map<Long, Long> storeNanosByPid = new HashMap<>();
  private final Map<Long, Long> otherNanosByPid = new HashMap<>();

  /** Measures processes of which none is a store node. */
  CpuMeter(Supplier<List<ProcessHandle>> listProcesses) {
    this(List::of, listProcesses);
  }

  CpuMeter(Supplier<List<ProcessHandle>> listStores, Supplier<List<ProcessHandle>> listOthers) {
    this.listStores = listStores;
    this.listOthers = listOthers;
  }

  synchronized long sampleCpuNanos() {
    return sampleStoreCpuNanos() + sumCpuNanos(listOthers.get(), otherNanosByPid);
  }

  synchronized long sampleStoreCpuNanos() {
    return sumCpuNanos(listStores.get(), storeNanosByPid);
  }

  private static long sumCpuNanos(List<ProcessHandle> processes, Map<Long, Long> nanosByPid) {
    for (ProcessHandle process : processes) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(duration -> nanosByPid.put(process.pid(), duration.toNanos()));
    }
    return nanosByPid.values().stream().mapToLong(nanos -> nanos).sum();
  }
}
