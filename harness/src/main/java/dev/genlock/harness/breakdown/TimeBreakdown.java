package dev.genlock.harness.breakdown;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where the time of one run went.
 *
 * @param readMillis the parts of the reads at p50, of those at p99, and of the slowest 1%; empty if
 *     the target does not time its reads
 */
public record TimeBreakdown(
    List<Phase> phases,
    List<Role> roles,
    Map<String, LatencyTable.Parts> readMillis,
    SlowReads slowStores,
    SlowReads slowClients) {
  private static final double SLOW_FRACTION = 0.01;

  /** The mean of a role's machines, and the extremes of single ones. */
  public record Role(
      String name,
      int machineCount,
      MachineUsage.Fractions mean,
      double maxBusyFraction,
      double maxStolenFraction) {}

  /** {@code usages} has one entry for each process, or group of processes, that was measured. */
  public static TimeBreakdown analyze(
      List<Phase> phases, List<MachineUsage> usages, LatencyTable reads) {
    Map<String, MachineUsage> machines =
        usages.stream()
            .collect(
                Collectors.toMap(MachineUsage::name, usage -> usage, MachineUsage::addProcess));
    Map<String, LatencyTable.Parts> readMillis = new LinkedHashMap<>();
    boolean hasReads = reads.countReads() > 0;
    if (hasReads) {
      readMillis.put("p50", reads.computeMeanParts(0.49, 0.51));
      readMillis.put("p99", reads.computeMeanParts(0.9895, 0.9905));
      readMillis.put("slowest 1%", reads.computeMeanParts(1 - SLOW_FRACTION, 1));
    }
    return new TimeBreakdown(
        phases,
        summarizeRoles(machines.values()),
        readMillis,
        SlowReads.analyze(hasReads ? reads.computeStoreShares(SLOW_FRACTION) : List.of(), machines),
        SlowReads.analyze(
            hasReads ? reads.computeClientShares(SLOW_FRACTION) : List.of(), machines));
  }

  private static List<Role> summarizeRoles(Collection<MachineUsage> machines) {
    Map<String, List<MachineUsage.Fractions>> byRole = new TreeMap<>();
    for (MachineUsage usage : machines) {
      byRole.computeIfAbsent(usage.role(), _ -> new ArrayList<>()).add(usage.fractions());
    }
    List<Role> roles = new ArrayList<>();
    byRole.forEach(
        (name, all) ->
            roles.add(
                new Role(
                    name,
                    all.size(),
                    MachineUsage.Fractions.computeMean(all),
                    all.stream().mapToDouble(MachineUsage.Fractions::computeBusy).max().orElse(0),
                    all.stream().mapToDouble(MachineUsage.Fractions::stolen).max().orElse(0))));
    return roles;
  }

  public List<String> formatLines() {
    List<String> lines = new ArrayList<>(Phase.formatTable(phases));
    if (!roles.isEmpty()) {
      lines.add(
          "time, %             user  system    disk  stolen    idle  CPU wait  max busy  max stolen");
    }
    for (Role role : roles) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%-16s %7.1f %7.1f %7.1f %7.1f %7.1f %9.1f %9.1f %11.1f",
              role.name + " (" + role.machineCount + ")",
              100 * role.mean.user(),
              100 * role.mean.system(),
              100 * role.mean.disk(),
              100 * role.mean.stolen(),
              100 * role.mean.idle(),
              100 * role.mean.cpuWait(),
              100 * role.maxBusyFraction,
              100 * role.maxStolenFraction));
    }
    if (!readMillis.isEmpty()) {
      lines.add(
          "reads, ms          total  schedule  client queue  earlier attempts  network   store  completion");
    }
    readMillis.forEach(
        (name, parts) ->
            lines.add(
                String.format(
                    Locale.ROOT,
                    "%-16s %7.2f %9.2f %13.2f %17.2f %8.2f %7.2f %11.2f",
                    name,
                    parts.computeTotal(),
                    parts.schedule(),
                    parts.clientQueue(),
                    parts.earlierAttempts(),
                    parts.network(),
                    parts.store(),
                    parts.completion())));
    lines.addAll(slowStores.formatLines("stores"));
    lines.addAll(slowClients.formatLines("client machines"));
    return lines;
  }
}
