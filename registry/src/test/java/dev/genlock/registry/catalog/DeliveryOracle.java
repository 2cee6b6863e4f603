package dev.genlock.registry.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds each record that one producer has sent, and the generations that received it. It shares no
 * code with the gate. Times are in minutes.
 */
final class DeliveryOracle {
  /**
   * {@code columnCount} is also the number of the newest generation that accepts the record.
   *
   * @param receivers the generations to which each writer has delivered it
   */
  record ProducedRecord(int minute, int columnCount, Map<String, Set<Integer>> receivers) {
    boolean hasReached(int generation) {
      return receivers.values().stream().anyMatch(numbers -> numbers.contains(generation));
    }
  }

  final String name;
  final List<ProducedRecord> records = new ArrayList<>();

  /** The offset at which each generation began to read. */
  final Map<Integer, Integer> firstOffsets = new HashMap<>();

  /** The offsets that compaction has removed, so that no writer can read them any more. */
  final Set<Integer> compactedOffsets = new HashSet<>();

  DeliveryOracle(String name) {
    this.name = name;
  }

  void produceRecord(int minute, int columnCount) {
    records.add(new ProducedRecord(minute, columnCount, new HashMap<>()));
  }

  void deliverRecord(int offset, String writer, Collection<Integer> generations) {
    records.get(offset).receivers().put(writer, Set.copyOf(generations));
  }

  /** The writer has checkpointed the record, but turns out to have rejected it. */
  void rejectRecord(int offset, String writer) {
    records.get(offset).receivers().remove(writer);
  }

  /** Returns the most consecutive records between two times that a generation lacks. */
  int countMissingRecords(int generation, int afterMinute, int beforeMinute) {
    int maxCount = 0;
    int count = 0;
    int firstOffset = firstOffsets.getOrDefault(generation, records.size());
    for (ProducedRecord record : records.subList(firstOffset, records.size())) {
      boolean isRequired = record.minute() > afterMinute && record.minute() < beforeMinute;
      count = isRequired && !record.hasReached(generation) ? count + 1 : 0;
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }
}
