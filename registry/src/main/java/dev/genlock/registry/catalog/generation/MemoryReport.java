package dev.genlock.registry.catalog.generation;

import java.util.SortedMap;

/**
 * The leader's latest knowledge of memory, on which backfills and loads are admitted.
 *
 * @param freeBytes by the id of each live store node
 * @param rowCounts by the id of each source generation
 */
public record MemoryReport(SortedMap<String, Long> freeBytes, SortedMap<Integer, Long> rowCounts) {
  public long getRowCount(int sourceId) {
    return rowCounts.getOrDefault(sourceId, 0L);
  }
}
