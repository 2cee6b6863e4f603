package dev.genlock.registry.catalog.generation;

import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.Map;
import java.util.SortedMap;

/**
 * The leader's latest knowledge of memory, on which backfills and loads are admitted.
 *
 * @param freeBytes by the id of each live store node
 * @param rowCounts by the id of each source generation
 */
public record MemoryReport(SortedMap<String, Long> freeBytes, SortedMap<Integer, Long> rowCounts) {
  /**
   * Counts the rows that running backfills have written as free. Each such backfill reserves its
   * whole size, which includes them.
   */
  public MemoryReport withBackfilledRows(
      CatalogEditor editor, Map<Integer, Long> rowCountsByViewId) {
    return new MemoryReport(
        new MemoryEstimator(editor, this).creditBackfilledRows(rowCountsByViewId), rowCounts);
  }

  public long getRowCount(int sourceId) {
    return rowCounts.getOrDefault(sourceId, 0L);
  }
}
