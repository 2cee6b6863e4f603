package dev.genlock.harness.bench;

import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.breakdown.Machine;
import dev.genlock.harness.fault.Commands;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Divides the CPUs of this process between servers and clients, and pins this process to the
 * clients' until it is closed. With fewer than 4 CPUs or without {@code taskset} nothing is pinned.
 */
final class CpuPinning implements AutoCloseable {
  private static final int MIN_CPU_COUNT = 4;

  private final List<Integer> cpus;
  private final int serverCpuCount;

  CpuPinning(double serverFraction) {
    cpus = readAllowedCpus();
    serverCpuCount =
        cpus.size() < MIN_CPU_COUNT
            ? 0
            : Math.clamp(Math.round(cpus.size() * serverFraction), 1, cpus.size() - 1);
    if (serverCpuCount > 0) {
      pinCurrentProcess(cpus.subList(serverCpuCount, cpus.size()));
    }
  }

  /** Returns an empty list if nothing is pinned. */
  List<Integer> getServerCpus() {
    return cpus.subList(0, serverCpuCount);
  }

  String describe() {
    return serverCpuCount == 0
        ? "servers and clients share all CPUs"
        : "servers on %d CPUs, clients on %d"
            .formatted(serverCpuCount, cpus.size() - serverCpuCount);
  }

  @Override
  public void close() {
    if (serverCpuCount > 0) {
      pinCurrentProcess(cpus);
    }
  }

  private static List<Integer> readAllowedCpus() {
    String output;
    try {
      output = Commands.run("taskset", "--cpu-list", "--pid", getCurrentPid());
    } catch (GenlockException tasksetUnavailable) {
      return List.of();
    }
    return Machine.parseCpuList(output.substring(output.lastIndexOf(':') + 1));
  }

  private static void pinCurrentProcess(List<Integer> cpus) {
    String list = cpus.stream().map(Object::toString).collect(Collectors.joining(","));
    try {
      Commands.run("taskset", "--all-tasks", "--cpu-list", "--pid", list, getCurrentPid());
    } catch (GenlockException threadExited) {
      // taskset stops at a thread that exits while it runs.
      Commands.run("taskset", "--all-tasks", "--cpu-list", "--pid", list, getCurrentPid());
    }
  }

  private static String getCurrentPid() {
    return Long.toString(ProcessHandle.current().pid());
  }
}
