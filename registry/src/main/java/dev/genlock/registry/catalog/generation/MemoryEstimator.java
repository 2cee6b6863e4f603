package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.RowLayout;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up the memory that new rows need on each store node, and refuses what does not fit. */
final class MemoryEstimator {
  private static final int TABLE_BYTES_PER_ROW = 32;
  private static final int BYTES_PER_KEY_PART = 8;
  private static final int BYTES_PER_VARIABLE_VALUE = 16;

  private final CatalogEditor editor;
  private final MemoryReport report;
  private final Map<String, Long> requiredByNode = new TreeMap<>();
  private final Map<String, Long> reservedByNode = new TreeMap<>();

  /** Reserves the memory of the backfills that are running already. */
  MemoryEstimator(CatalogEditor editor, MemoryReport report) {
    this.editor = editor;
    this.report = report;
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      if (isRunning(view)) {
        addBackfill(view);
      }
    }
    reservedByNode.putAll(requiredByNode);
    requiredByNode.clear();
  }

  /** Implements {@link MemoryReport#withBackfilledRows}. */
  SortedMap<String, Long> creditBackfilledRows(Map<Integer, Long> rowCountsByViewId) {
    rowCountsByViewId.forEach(
        (viewId, rowCount) -> {
          ViewGeneration view = editor.image.views.find(viewId);
          if (view != null && isRunning(view)) {
            addViewRows(view, Math.min(rowCount, report.getRowCount(view.sourceId())));
          }
        });
    SortedMap<String, Long> freeBytes = new TreeMap<>(report.freeBytes());
    freeBytes.replaceAll((nodeId, bytes) -> bytes + requiredByNode.getOrDefault(nodeId, 0L));
    return freeBytes;
  }

  /** Adds a row for each row of the view's source, and returns the bytes over all replicas. */
  long addBackfill(ViewGeneration view) {
    return addViewRows(view, report.getRowCount(view.sourceId()));
  }

  long addViewRows(ViewGeneration view, long rowCount) {
    if (rowCount == 0) {
      return 0;
    }
    double rowBytes = estimateRowBytes(RowLayout.of(view.definition()), view.definition().source());
    return distribute(view.keyspaceId(), rowCount * rowBytes, true);
  }

  /** Adds source rows of {@code encodedRowBytes} each, or of an estimated size if that is 0. */
  void addSourceRows(SourceGeneration source, long rowCount, double encodedRowBytes) {
    double rowBytes =
        encodedRowBytes > 0
            ? encodedRowBytes + TABLE_BYTES_PER_ROW
            : estimateRowBytes(RowLayout.of(source.definition()), source.definition());
    distribute(source.keyspaceId(), rowCount * rowBytes, false);
  }

  long getRequiredBytes() {
    return requiredByNode.values().stream().mapToLong(Long::longValue).sum();
  }

  long getAvailableBytes() {
    return report.freeBytes().keySet().stream().mapToLong(this::getAvailableBytes).sum();
  }

  /** Refuses {@code operation} if any live node lacks the memory for its share. */
  void checkFits(String operation) {
    requiredByNode.forEach(
        (nodeId, requiredBytes) -> {
          if (report.freeBytes().containsKey(nodeId) && requiredBytes > getAvailableBytes(nodeId)) {
            throw new GenlockException(
                ErrorCode.INSUFFICIENT_MEMORY,
                "%s needs about %d MiB on store node %s, which has %d MiB free; add nodes or run gc"
                    .formatted(
                        operation,
                        Math.ceilDiv(requiredBytes, 1 << 20),
                        nodeId,
                        getAvailableBytes(nodeId) >> 20));
          }
        });
  }

  private boolean isRunning(ViewGeneration view) {
    return view.state() == GenerationState.BACKFILLING
        && !editor.backfilledEpochs.containsKey(view.id());
  }

  private long getAvailableBytes(String nodeId) {
    return Math.max(
        0, report.freeBytes().getOrDefault(nodeId, 0L) - reservedByNode.getOrDefault(nodeId, 0L));
  }

  private long distribute(int keyspaceId, double byteCount, boolean includeCaches) {
    List<Integer> slots =
        Objects.requireNonNull(editor.image.keyspaces.find(keyspaceId)).shardIds();
    long slotBytes = (long) Math.ceil(byteCount / slots.size());
    long totalBytes = 0;
    for (int shardId : slots) {
      Roster.Target target = Objects.requireNonNull(editor.image.rosters.find(shardId)).target();
      List<String> nodeIds = new ArrayList<>(target.voters());
      if (includeCaches) {
        nodeIds.addAll(target.caches());
      }
      nodeIds.forEach(nodeId -> requiredByNode.merge(nodeId, slotBytes, Long::sum));
      totalBytes += slotBytes * nodeIds.size();
    }
    return totalBytes;
  }

  private static double estimateRowBytes(RowLayout layout, SourceDefinition source) {
    int byteCount =
        TABLE_BYTES_PER_ROW + BYTES_PER_KEY_PART * source.entities().size() + layout.getFixedSize();
    for (int i = 0; i < layout.getColumnCount(); i++) {
      byteCount += layout.getType(i).isFixedWidth() ? 0 : BYTES_PER_VARIABLE_VALUE;
    }
    return byteCount;
  }
}
