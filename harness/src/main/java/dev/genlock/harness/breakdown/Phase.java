package dev.genlock.harness.breakdown;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * When half, 90% and all of a phase's members had finished it, in seconds from its start.
 *
 * @param members what they are, such as {@code 12 stores}
 * @param lastMember empty if the members have no names
 */
public record Phase(
    String name,
    String members,
    double p50Seconds,
    double p90Seconds,
    double lastSeconds,
    String lastMember) {
  /**
   * Summarizes the members that finished, of which there must be one.
   *
   * @param memberCount includes those that did not finish
   */
  public static Phase summarize(
      String name, String pluralNoun, int memberCount, Map<String, Double> secondsByMember) {
    List<Map.Entry<String, Double>> sorted =
        secondsByMember.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    int count = sorted.size();
    return new Phase(
        name,
        (count < memberCount ? count + " of " + memberCount : count) + " " + pluralNoun,
        sorted.get((count - 1) / 2).getValue(),
        sorted.get(Math.ceilDiv(9 * count, 10) - 1).getValue(),
        sorted.getLast().getValue(),
        sorted.getLast().getKey());
  }

  /** Returns a table with a heading, or no line if there is no phase. */
  public static List<String> formatTable(List<Phase> phases) {
    List<String> lines = new ArrayList<>();
    if (!phases.isEmpty()) {
      lines.add("%-16s %7s %7s %7s".formatted("phase, s", "50%", "90%", "all"));
    }
    for (Phase phase : phases) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%-16s %7.2f %7.2f %7.2f  %s%s",
              phase.name,
              phase.p50Seconds,
              phase.p90Seconds,
              phase.lastSeconds,
              phase.members,
              phase.lastMember.isEmpty() ? "" : "; last: " + phase.lastMember));
    }
    return lines;
  }
}
