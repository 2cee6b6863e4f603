package dev.genlock.harness.breakdown;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stores, or the client machines, to which the slowest reads belong.
 *
 * @param worst the machines with the most slow reads
 * @param worstTenthFraction the slow reads of the tenth of the machines that has the most
 * @param fractionsByCause the slow reads of the machines with each cause
 */
public record SlowReads(
    int machineCount,
    List<Entry> worst,
    double worstTenthFraction,
    Map<Cause, Double> fractionsByCause) {
  private static final int MAX_ENTRY_COUNT = 5;

  /** A machine stands out if it has this multiple of the mean. */
  private static final double OUTLIER_FACTOR = 1.5;

  private static final double MIN_STOLEN_FRACTION = 0.02;

  /** The first way in which a machine differs from the others. */
  public enum Cause {
    FAULT,
    STEAL,
    MORE_WORK,
    NONE,
    UNMEASURED
  }

  /** One machine, with its fractions of the slowest reads and of all reads. */
  public record Entry(
      String name,
      double slowFraction,
      double totalFraction,
      Cause cause,
      MachineUsage.@Nullable Fractions time) {}

  static SlowReads analyze(List<LatencyTable.Share> shares, Map<String, MachineUsage> machines) {
    List<MachineUsage.Fractions> measured =
        shares.stream()
            .map(share -> findUsage(machines, share.name()))
            .filter(Objects::nonNull)
            .map(MachineUsage::fractions)
            .toList();
    MachineUsage.Fractions mean =
        measured.isEmpty() ? null : MachineUsage.Fractions.computeMean(measured);
    List<Entry> entries = new ArrayList<>();
    Map<Cause, Double> fractionsByCause = new EnumMap<>(Cause.class);
    for (LatencyTable.Share share : shares) {
      MachineUsage usage = findUsage(machines, share.name());
      Cause cause =
          usage == null || mean == null
              ? Cause.UNMEASURED
              : findCause(usage, mean, share.totalFraction() * shares.size());
      fractionsByCause.merge(cause, share.slowFraction(), Double::sum);
      entries.add(
          new Entry(
              share.name(),
              share.slowFraction(),
              share.totalFraction(),
              cause,
              usage == null ? null : usage.fractions()));
    }
    entries.sort(Comparator.comparingDouble(Entry::slowFraction).reversed());
    return new SlowReads(
        entries.size(),
        entries.stream().limit(MAX_ENTRY_COUNT).toList(),
        entries.stream()
            .limit(Math.ceilDiv(entries.size(), 10))
            .mapToDouble(Entry::slowFraction)
            .sum(),
        fractionsByCause);
  }

  /** A server's machine is named by its address, or else by its host. */
  private static @Nullable MachineUsage findUsage(Map<String, MachineUsage> machines, String name) {
    return machines.getOrDefault(name, machines.get(name.replaceFirst(":\\d+$", "")));
  }

  private static Cause findCause(
      MachineUsage usage, MachineUsage.Fractions mean, double relativeReadCount) {
    MachineUsage.Fractions own = usage.fractions();
    if (usage.ended()) {
      return Cause.FAULT;
    } else if (own.stolen() > Math.max(MIN_STOLEN_FRACTION, OUTLIER_FACTOR * mean.stolen())) {
      return Cause.STEAL;
    }
    return relativeReadCount > OUTLIER_FACTOR
            || own.computeBusy() > OUTLIER_FACTOR * mean.computeBusy()
        ? Cause.MORE_WORK
        : Cause.NONE;
  }

  /** Returns no line for a single machine, which has all slow reads. */
  List<String> formatLines(String pluralNoun) {
    List<String> lines = new ArrayList<>();
    if (machineCount <= 1) {
      return lines;
    }
    lines.add(
        "slowest 1%% by %s: the worst %d of %d have %s; by cause: %s"
            .formatted(
                pluralNoun,
                Math.ceilDiv(machineCount, 10),
                machineCount,
                formatPercent(worstTenthFraction),
                fractionsByCause.entrySet().stream()
                    .map(
                        entry ->
                            formatCause(entry.getKey()) + " " + formatPercent(entry.getValue()))
                    .collect(Collectors.joining(", "))));
    for (Entry entry : worst) {
      MachineUsage.Fractions time = entry.time;
      lines.add(
          "  %s has %s of them and %s of all reads; cause: %s%s"
              .formatted(
                  entry.name,
                  formatPercent(entry.slowFraction),
                  formatPercent(entry.totalFraction),
                  formatCause(entry.cause),
                  time == null
                      ? ""
                      : " (busy %s, stolen %s, CPU wait %s)"
                          .formatted(
                              formatPercent(time.computeBusy()),
                              formatPercent(time.stolen()),
                              formatPercent(time.cpuWait()))));
    }
    return lines;
  }

  private static String formatCause(Cause cause) {
    return cause.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String formatPercent(double fraction) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * fraction);
  }
}
