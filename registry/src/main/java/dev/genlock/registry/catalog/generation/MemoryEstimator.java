package dev.genlock.registry.catalog.generation;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.placement.CapacityModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up the memory that new rows need on each store node, and refuses what does not fit. */
public final class MemoryEstimator {

  private final CatalogEditor editor;
  private final MemoryReport report;
  private final Map<String, Long> requiredByNode = new TreeMap<>();
  private final Map<String, Long> reservedByNode = new TreeMap<>();

  /** Reserves the memory of the backfills that are running already. */
  public MemoryEstimator(CatalogEditor editor, MemoryReport report) {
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

  /**
   * Adds the view's derived columns to each record of its source, and returns the bytes over all
   * replicas.
   */
  long addBackfill(ViewGeneration view) {
    return addViewRows(view, report.getRowCount(view.sourceId()));
  }

  private long addViewRows(ViewGeneration view, long rowCount) {
    if (rowCount == 0) {
      return 0;
    }
    double rowBytes = report.getRowBytes(view, editor.getSource(view.sourceId()));

    return addBytes(view.keyspaceId(), CapacityModel.getTableBytes(0, rowCount * rowBytes));
  }

  /**
   * Adds new keys, by the id of each source generation, with the columns of its maintained views.
   */
  public MemoryEstimator addKeys(Map<Integer, Long> keyCounts) {
    keyCounts.forEach(
        (sourceId, keyCount) -> {
          SourceGeneration source = editor.getSource(sourceId);
          // The events of a key share its record, so their measured size covers the overhead.
          long recordCount = source.definition().isEventSource() ? 0 : keyCount;
          addBytes(
              source.keyspaceId(),
              CapacityModel.getTableBytes(recordCount, keyCount * report.getRowBytes(source)));
        });
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      if (view.state().isMaintained()) {
        addViewRows(view, keyCounts.getOrDefault(view.sourceId(), 0L));
      }
    }
    return this;
  }

  /**
   * Adds a copy of an archived version, with the columns of the views that began after {@code
   * archivedEpoch}.
   */
  void addArchive(int sourceId, DataHistory.Archive archive, long archivedEpoch) {
    if (archive.byteCount() == null) {
      addKeys(Map.of(sourceId, archive.rowCount()));
      return;
    }
    addBytes(
        editor.getSource(sourceId).keyspaceId(),
        CapacityModel.getTableBytes(archive.rowCount(), archive.byteCount()));
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      if (view.sourceId() == sourceId
          && view.state().isMaintained()
          && view.backfillEpoch() > archivedEpoch) {
        addViewRows(view, archive.rowCount());
      }
    }
  }

  public Map<String, Long> getRequiredBytesByNode() {
    return requiredByNode;
  }

  public long getRequiredBytes() {
    return requiredByNode.values().stream().mapToLong(Long::longValue).sum();
  }

  public long getAvailableBytes() {
    return report.freeBytes().keySet().stream().mapToLong(this::getAvailableBytes).sum();
  }

  /** Refuses {@code operation} if any live node lacks the memory for its share. */
  public void checkFits(String operation) {
    requiredByNode.forEach(
        (nodeId, requiredBytes) -> {
          if (report.freeBytes().containsKey(nodeId) && requiredBytes > getAvailableBytes(nodeId)) {
            throw new GenlockException(
                ErrorCode.INSUFFICIENT_MEMORY,
                "%s needs about %d MiB on store node %s, which has %d MiB left for backfills and loads; add nodes or run gc"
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

  public long getAvailableBytes(String nodeId) {
    return Math.max(
        0, report.freeBytes().getOrDefault(nodeId, 0L) - reservedByNode.getOrDefault(nodeId, 0L));
  }

  /** During a reshard, new rows are stored in both the old and the new shards. */
  private long addBytes(int keyspaceId, long tableBytes) {
    Keyspace keyspace = Objects.requireNonNull(editor.image.keyspaces.find(keyspaceId));
    List<List<Integer>> copies = new ArrayList<>(List.of(keyspace.shardIds()));
    if (keyspace.reshard() != null) {
      copies.add(keyspace.reshard().idleShardIds());
    }
    long totalBytes = 0;
    for (List<Integer> shardIds : copies) {
      long shardBytes = Math.ceilDiv(tableBytes, shardIds.size());
      for (int shardId : shardIds) {
        Roster.Target target = Objects.requireNonNull(editor.image.rosters.find(shardId)).target();
        List<String> nodeIds = new ArrayList<>(target.voters());
        nodeIds.addAll(target.caches());
        nodeIds.forEach(nodeId -> requiredByNode.merge(nodeId, shardBytes, Long::sum));
        totalBytes += shardBytes * nodeIds.size();
      }
    }
    return totalBytes;
  }
}
