package dev.genlock.harness.breakdown;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/**
 * How one {@link Machine} spent a run.
 *
 * @param ended whether one of its processes had ended by the end of the run
 */
public record MachineUsage(String role, String name, Fractions fractions, boolean ended) {
  /**
   * Fractions of the CPUs' time. The first five add up to 1.
   *
   * @param system in the kernel, which is mostly sending and receiving
   * @param disk idle while a thread waited for the disk
   * @param stolen taken by the hypervisor
   * @param cpuWait the mean number of threads per CPU that waited for one
   */
  public record Fractions(
      double user, double system, double disk, double stolen, double idle, double cpuWait) {
    static Fractions computeMean(Collection<Fractions> all) {
      return new Fractions(
          computeMean(all, Fractions::user),
          computeMean(all, Fractions::system),
          computeMean(all, Fractions::disk),
          computeMean(all, Fractions::stolen),
          computeMean(all, Fractions::idle),
          computeMean(all, Fractions::cpuWait));
    }

    private static double computeMean(Collection<Fractions> all, ToDoubleFunction<Fractions> part) {
      return all.stream().mapToDouble(part).average().orElseThrow();
    }

    double computeBusy() {
      return user + system;
    }
  }

  /** Adds another process of this machine, which measured the same CPUs but its own threads. */
  MachineUsage addProcess(MachineUsage other) {
    return new MachineUsage(
        role,
        name,
        new Fractions(
            fractions.user,
            fractions.system,
            fractions.disk,
            fractions.stolen,
            fractions.idle,
            fractions.cpuWait + other.fractions.cpuWait),
        ended || other.ended);
  }
}
