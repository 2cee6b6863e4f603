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
  /** {@code columnCount} is also the number of the newest generation that accepts the record. */
  record ProducedRecord(int minute, int columnCount, Set<Integer> receivers) {}

  final String name;
  final List<ProducedRecord> records = new ArrayList<>();

  /** The offset at which each generation began to read. */
  final Map<Integer, Integer> firstOffsets = new HashMap<>();

  DeliveryOracle(String name) {
    this.name = name;
  }

  void produceRecord(int minute, int columnCount) {
    records.add(new ProducedRecord(minute, columnCount, new HashSet<>()));
  }

  void deliverRecord(int offset, Collection<Integer> generations) {
    records.get(offset).receivers().addAll(generations);
  }

  /** Returns the most consecutive records between two times that a generation lacks. */
  int countMissingRecords(int generation, int afterMinute, int beforeMinute) {
    int maxCount = 0;
    int count = 0;
    int firstOffset = firstOffsets.getOrDefault(generation, records.size());
    for (ProducedRecord record : records.subList(firstOffset, records.size())) {
      boolean isRequired = record.minute() > afterMinute && record.minute() < beforeMinute;
      count = isRequired && !record.receivers().contains(generation) ? count + 1 : 0;
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }
}
