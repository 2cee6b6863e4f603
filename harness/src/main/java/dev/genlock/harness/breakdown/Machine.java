package dev.genlock.harness.breakdown;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some processes, and the CPUs on which the first may run. The counters come from Linux's {@code
 * /proc}, and those of the CPUs include other processes.
 *
 * @param name for a store node, its address or host as clients know it
 */
public record Machine(String role, String name, List<Integer> cpus, List<Long> pids) {
  private static final Pattern CPU_RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");
  private static final Path PROC = Path.of("/proc");

  /**
   * Cumulative counters. The CPU times are in ticks.
   *
   * @param system includes interrupts, in which the kernel handles packets
   * @param runQueueMillis for which the processes' threads were runnable but did not run
   */
  public record Sample(
      long timeMillis,
      long user,
      long system,
      long disk,
      long stolen,
      long idle,
      long runQueueMillis,
      boolean alive) {}

  /** Returns a machine without CPUs if the first process or {@code /proc} does not exist. */
  public static Machine ofProcesses(String role, String name, List<Long> pids) {
    List<Integer> cpus =
        readLines(PROC.resolve(pids.getFirst() + "/status")).stream()
            .filter(line -> line.startsWith("Cpus_allowed_list:"))
            .flatMap(line -> parseCpuList(line).stream())
            .toList();
    return new Machine(role, name, cpus, pids);
  }

  /** Parses a list such as {@code 0-3,8}. */
  public static List<Integer> parseCpuList(String text) {
    List<Integer> cpus = new ArrayList<>();
    for (Matcher range = CPU_RANGE.matcher(text); range.find(); ) {
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      IntStream.rangeClosed(first, last).forEach(cpus::add);
    }
    return cpus;
  }

  public Sample takeSample() {
    // user, nice, system, idle, iowait, irq, softirq, steal
    long[] ticks = new long[8];
    for (String line : readLines(PROC.resolve("stat"))) {
      String[] fields = line.startsWith("cpu") ? line.substring(3).split(" ", -1) : null;
      if (fields != null && !fields[0].isEmpty() && cpus.contains(Integer.parseInt(fields[0]))) {
        for (int index = 0; index < ticks.length; index++) {
          ticks[index] += Long.parseLong(fields[index + 1]);
        }
      }
    }
    return new Sample(
        Instant.now().toEpochMilli(),
        ticks[0] + ticks[1],
        ticks[2] + ticks[5] + ticks[6],
        ticks[4],
        ticks[7],
        ticks[3],
        pids.stream().mapToLong(Machine::sumRunQueueNanos).sum() / 1_000_000,
        pids.stream().allMatch(pid -> ProcessHandle.of(pid).isPresent()));
  }

  /** Returns null if no tick lies between the samples. */
  public @Nullable MachineUsage computeUsage(Sample first, Sample last) {
    long user = last.user - first.user;
    long system = last.system - first.system;
    long disk = last.disk - first.disk;
    long stolen = last.stolen - first.stolen;
    long idle = last.idle - first.idle;
    double total = (double) (user + system + disk + stolen + idle);
    if (total <= 0 || last.timeMillis <= first.timeMillis) {
      return null;
    }
    double cpuMillis = (double) (last.timeMillis - first.timeMillis) * cpus.size();
    return new MachineUsage(
        role,
        name,
        new MachineUsage.Fractions(
            user / total,
            system / total,
            disk / total,
            stolen / total,
            idle / total,
            Math.max(0, last.runQueueMillis - first.runQueueMillis) / cpuMillis),
        !last.alive);
  }

  private static long sumRunQueueNanos(long pid) {
    try (Stream<Path> threads = Files.list(PROC.resolve(pid + "/task"))) {
      return threads
          .flatMap(thread -> readLines(thread.resolve("schedstat")).stream())
          .mapToLong(line -> Long.parseLong(line.split(" ", -1)[1]))
          .sum();
    } catch (IOException | UncheckedIOException processEnded) {
      return 0;
    }
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException fileMissing) {
      return List.of();
    }
  }
}
