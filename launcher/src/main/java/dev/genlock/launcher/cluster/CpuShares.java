package dev.genlock.launcher.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Divides CPUs among server processes, as if each had a machine. See journal/cpu-sharing.md. */
public final class CpuShares {
  private CpuShares() {}

  /** Returns the CPUs of one process: its own part if {@code cpus} divide evenly, or else all. */
  public static List<Integer> selectCpus(List<Integer> cpus, int processIndex, int processCount) {
    int shareSize = cpus.size() / processCount;
    return cpus.size() % processCount == 0
        ? cpus.subList(processIndex * shareSize, (processIndex + 1) * shareSize)
        : cpus;
  }

  /**
   * Returns a mutable command line that pins what is appended to {@code cpus}, if there are any.
   */
  public static List<String> createCommandPrefix(List<Integer> cpus) {
    String cpuList = cpus.stream().map(Object::toString).collect(Collectors.joining(","));
    return new ArrayList<>(cpus.isEmpty() ? List.of() : List.of("taskset", "--cpu-list", cpuList));
  }
}
