package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.BeginLoadReply;
import dev.genlock.registry.catalog.generation.CheckedDefinitions;
import dev.genlock.registry.catalog.generation.MemoryEstimator;
import dev.genlock.registry.catalog.generation.MemoryReport;
import dev.genlock.registry.catalog.generation.Ownership;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.LoadReservation.LoadId;
import dev.genlock.registry.placement.CapacityModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Measures the rows of a backfill or load before it begins, and reserves the memory of loads. */
final class MemoryAdmission {
  private final LeaderContext leader;
  private final MemoryLedger ledger;
  private final RowMeasurer measurer;

  MemoryAdmission(LeaderContext leader, MemoryLedger ledger) {
    this.leader = leader;
    this.ledger = ledger;
    measurer = new RowMeasurer(leader);
  }

  /**
   * Returns the report for an apply, with the sizes of its new views.
   *
   * @param evaluatesViews by source name, whether the caller may learn sizes that depend on values
   */
  CompletableFuture<MemoryReport> measureDefinitions(
      CheckedDefinitions definitions, Predicate<String> evaluatesViews) {
    CatalogEditor editor = leader.createEditor();
    Map<Integer, Map<String, ViewDefinition>> viewsBySourceId = new TreeMap<>();
    for (CheckedDefinitions.View view : definitions.views()) {
      Integer sourceId = editor.sources.unretiredIdsByFingerprint().get(view.sourceFingerprint());
      if (sourceId != null
          && !editor.views.unretiredIdsByFingerprint().containsKey(view.fingerprint())) {
        viewsBySourceId
            .computeIfAbsent(sourceId, _ -> new TreeMap<>())
            .put(
                view.fingerprint(), view.body().toDefinition(editor.getSourceDefinition(sourceId)));
      }
    }
    return measureViews(editor, viewsBySourceId, evaluatesViews);
  }

  /** Returns the report for a new backfill of a stopped view. */
  CompletableFuture<MemoryReport> measureBackfill(
      AdminRequest.BackfillView request, AdminOptions options) {
    CatalogEditor editor = leader.createEditor();
    Map<Integer, Map<String, ViewDefinition>> viewsBySourceId = new TreeMap<>();
    // The state machine refuses an unknown view, unless its idempotency key has a reply already.
    for (int viewId : editor.views.getUnretiredIds(request.view())) {
      ViewGeneration view = editor.image.views.find(viewId);
      if (view != null && view.state() == GenerationState.LAPSED) {
        viewsBySourceId
            .computeIfAbsent(view.sourceId(), _ -> new TreeMap<>())
            .put(view.fingerprint(), editor.getViewDefinition(viewId));
      }
    }
    return measureViews(editor, viewsBySourceId, source -> Ownership.ownsSource(options, source));
  }

  /**
   * Returns the memory that {@code viewsBySourceId} would need. The sources are measured
   * sequentially, so that only one row sample is in memory.
   */
  private CompletableFuture<MemoryReport> measureViews(
      CatalogEditor editor,
      Map<Integer, Map<String, ViewDefinition>> viewsBySourceId,
      Predicate<String> evaluatesViews) {
    Map<String, Double> rowBytes = new TreeMap<>();
    Map<Integer, List<ViewDefinition>> storedViews = new HashMap<>();
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      if (view.state().isMaintained() && viewsBySourceId.containsKey(view.sourceId())) {
        storedViews.computeIfAbsent(view.sourceId(), _ -> new ArrayList<>()).add(view.definition());
      }
    }
    CompletableFuture<Void> measured = CompletableFuture.completedFuture(null);
    for (Map.Entry<Integer, Map<String, ViewDefinition>> views : viewsBySourceId.entrySet()) {
      SourceGeneration source = editor.getSource(views.getKey());
      if (ledger.getRowCount(source.id()) > 0) {
        measured =
            measured
                .thenCompose(_ -> measurer.fetchSample(source))
                .thenCompose(
                    rows ->
                        measurer.measureRows(
                            source,
                            rows,
                            views.getValue(),
                            storedViews.getOrDefault(source.id(), List.of()),
                            evaluatesViews.test(source.definition().name())))
                .thenAccept(rowBytes::putAll);
      }
    }
    return measured.thenApply(
        _ -> {
          ledger.recordViewRowBytes(rowBytes);
          return ledger.createReport(Map.of(), null);
        });
  }

  /** Reserves the memory of the keys that a merge load adds, or refuses it. */
  CompletableFuture<BeginLoadReply> beginLoad(AdminRequest.BeginLoad request, boolean dryRun) {
    SourceGeneration source =
        leader.createEditor().getSource(request.source(), request.generation());
    SourceManager.checkSize("row_count", request.rowCount());
    SourceManager.checkSize("byte_count", request.byteCount());
    List<RowMeasurer.Row> rows = parseSample(source, request.sampleRows());
    return measurer
        .findNewKeyFraction(source, rows)
        .thenCompose(
            newFraction -> {
              // Without a sample, only the keys beyond the stored number are known to be new.
              long newKeyCount = rows.isEmpty() ? 0 : Math.round(newFraction * request.rowCount());
              return measureLoad(source, rows, request.rowCount(), request.byteCount(), false)
                  .thenCompose(report -> reserveMerge(request, newKeyCount, report, dryRun));
            });
  }

  private CompletableFuture<BeginLoadReply> reserveMerge(
      AdminRequest.BeginLoad request, long newKeyCount, MemoryReport report, boolean dryRun) {
    CatalogEditor editor = leader.createEditor();
    SourceGeneration source = editor.getSource(request.source(), request.generation());
    Map<Integer, Long> keyCounts = new TreeMap<>();
    for (int fedId : editor.listFedIds(source)) {
      keyCounts.put(fedId, Math.max(newKeyCount, request.rowCount() - report.getRowCount(fedId)));
    }
    MemoryEstimator memory = new MemoryEstimator(editor, report).addKeys(keyCounts);
    memory.checkFits("the load of " + editor.getSourceName(source.id()));
    BeginLoadReply reply =
        new BeginLoadReply(
            editor.getEpoch(),
            Timestamps.toInstant(editor.nowMicros),
            memory.getRequiredBytes(),
            memory.getAvailableBytes());
    LoadId load = new LoadId(new GenerationName(request.source(), request.generation()), false);
    return dryRun
        ? CompletableFuture.completedFuture(reply)
        : ledger.reserveForLoad(load, memory.getRequiredBytesByNode()).thenApply(_ -> reply);
  }

  /** Returns the report for a replace load or a rollback of data. */
  CompletableFuture<MemoryReport> measureDataChange(AdminRequest.BeginDataChange request) {
    SourceGeneration source =
        leader.createEditor().getSource(request.source(), request.generation());
    return request instanceof AdminRequest.BeginReplace load
        ? measureLoad(
            source, parseSample(source, load.sampleRows()), load.rowCount(), load.byteCount(), true)
        : measureLoad(source, List.of(), 0, 0, true);
  }

  /**
   * Reserves the memory of a replace load that the state machine has accepted on {@code report}.
   */
  CompletableFuture<?> reserveReplace(AdminRequest.BeginReplace request, MemoryReport report) {
    CatalogEditor editor = leader.createEditor();
    Map<Integer, Long> keyCounts = new TreeMap<>();
    editor
        .listFedIds(editor.getSource(request.source(), request.generation()))
        .forEach(fedId -> keyCounts.put(fedId, request.rowCount()));
    return ledger.reserveForLoad(
        new LoadId(new GenerationName(request.source(), request.generation()), true),
        new MemoryEstimator(editor, report).addKeys(keyCounts).getRequiredBytesByNode());
  }

  /**
   * Measures a source, its projections and their views, on stored rows if {@code rows} is empty.
   */
  private CompletableFuture<MemoryReport> measureLoad(
      SourceGeneration source,
      List<RowMeasurer.Row> rows,
      long rowCount,
      long byteCount,
      boolean staged) {
    CatalogEditor editor = leader.createEditor();
    List<Integer> fedIds = editor.listFedIds(source);
    Map<String, ViewDefinition> views = new TreeMap<>();
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      if (view.state().isMaintained() && fedIds.contains(view.sourceId())) {
        views.put(view.fingerprint(), view.definition());
      }
    }
    return (rows.isEmpty() && ledger.getRowCount(source.id()) > 0
            ? measurer.fetchSample(source)
            : CompletableFuture.completedFuture(rows))
        .thenCompose(
            sample ->
                measurer.measureRows(source, sample, views, List.of(), /* evaluateViews= */ true))
        .thenApply(
            measured -> {
              Map<String, Double> rowBytes = new TreeMap<>(measured);
              double sourceRowBytes =
                  byteCount > 0
                      ? (double) byteCount / Math.max(1, rowCount)
                      : measured.getOrDefault(source.fingerprint(), 0.0);
              // A projection's rows are no larger.
              for (int fedId : fedIds) {
                SourceGeneration fed = editor.getSource(fedId);
                if (fed.definition().isEventSource() && !rows.isEmpty()) {
                  rowBytes.put(
                      fed.fingerprint(), measureRetainedBytes(fed, rows, editor.nowMicros));
                } else if (sourceRowBytes > 0) {
                  rowBytes.put(fed.fingerprint(), sourceRowBytes);
                }
              }
              return ledger.createReport(
                  rowBytes,
                  new LoadId(
                      new GenerationName(source.definition().name(), source.number()), staged));
            });
  }

  /**
   * Returns the mean table size of {@code rows} in {@code grouping}. A row that has expired by
   * {@code nowMicros} counts as 0 bytes.
   */
  private static double measureRetainedBytes(
      SourceGeneration grouping, List<RowMeasurer.Row> rows, long nowMicros) {
    long floorMicros = grouping.getRetentionFloorMicros(nowMicros);
    return rows.stream()
        .mapToLong(
            row ->
                RowHeader.getEventTimeMicros(row.value(), 0) < floorMicros
                    ? 0
                    : CapacityModel.getTableBytes(1, row.value().length))
        .average()
        .orElseThrow();
  }

  private static List<RowMeasurer.Row> parseSample(
      SourceGeneration source, byte @Nullable [] block) {
    return block == null ? List.of() : RowMeasurer.parseSample(source, block);
  }
}
