package dev.genlock.registry.catalog.generation;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.RowLayout;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The leader's latest knowledge of memory, on which backfills and loads are admitted.
 *
 * @param freeBytes by the id of each live store node, what remains for such work after the
 *     reservations of reshards and loads
 * @param rowCounts by the id of each source generation
 * @param rowBytes by fingerprint, the measured mean size of a source generation's key and row, and
 *     of the derived columns that a view generation adds to it; null in the commands of rules
 *     version 0
 */
public record MemoryReport(
    SortedMap<String, Long> freeBytes,
    SortedMap<Integer, Long> rowCounts,
    @Nullable SortedMap<String, Double> rowBytes) {
  /**
   * Counts the rows that running backfills have written as free. Each such backfill reserves its
   * whole size, which includes them.
   */
  public MemoryReport withBackfilledRows(
      CatalogEditor editor, Map<Integer, Long> rowCountsByViewId) {
    if (rowCountsByViewId.isEmpty()) {
      return this;
    }
    return new MemoryReport(
        new MemoryEstimator(editor, this).creditBackfilledRows(rowCountsByViewId),
        rowCounts,
        rowBytes);
  }

  public long getRowCount(int sourceId) {
    return rowCounts.getOrDefault(sourceId, 0L);
  }

  double getRowBytes(SourceGeneration source) {
    return rowBytes == null ? 0 : rowBytes.getOrDefault(source.fingerprint(), 0.0);
  }

  /** A view whose rows could not be sampled is taken to be as large as its source. */
  double getRowBytes(ViewGeneration view, SourceGeneration source) {
    return rowBytes == null
        ? computeVersion0RowBytes(view, source)
        : rowBytes.getOrDefault(view.fingerprint(), getRowBytes(source));
  }

  /** Repeats the estimate on which a logged command of rules version 0 was decided. */
  private static int computeVersion0RowBytes(ViewGeneration view, SourceGeneration source) {
    RowLayout layout = RowLayout.of(view.definition());
    int byteCount = Long.BYTES * source.definition().entities().size() + layout.getFixedSize();
    for (int i = 0; i < layout.getColumnCount(); i++) {
      byteCount += layout.getType(i).isFixedWidth() ? 0 : 16;
    }
    return byteCount;
  }
}
