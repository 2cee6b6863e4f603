package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the voters that lack an entry long after the leader has committed it. */
final class LagMonitor {
  static final long MAX_LAG_NANOS = 10_000_000_000L;

  private record MissingEntry(long index, long sinceNanos) {}

  private final Map<Address, MissingEntry> missingEntries = new LinkedHashMap<>();

  void recordCommitIndexes(long leaderIndex, Map<Address, Long> voterIndexes, long nowNanos) {
    missingEntries
        .entrySet()
        .removeIf(e -> voterIndexes.getOrDefault(e.getKey(), Long.MAX_VALUE) >= e.getValue().index);
    voterIndexes.forEach(
        (voter, index) -> {
          if (index < leaderIndex) {
            missingEntries.putIfAbsent(voter, new MissingEntry(leaderIndex, nowNanos));
          }
        });
  }

  List<Address> listLaggingVoters(long nowNanos) {
    return missingEntries.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue().sinceNanos > MAX_LAG_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }
}
