package dev.genlock.registry.catalog.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.CatalogUpload;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.GenerationIndex;
import dev.genlock.registry.catalog.state.GenerationRecord;
import dev.genlock.registry.catalog.state.LoadReservation;
import dev.genlock.registry.catalog.state.RestoreState;
import dev.genlock.registry.catalog.state.RetryRecords;
import dev.genlock.registry.catalog.state.RouteHistory;
import dev.genlock.registry.catalog.state.SavedReply;
import dev.genlock.registry.catalog.state.StoredManifest;
import dev.genlock.registry.catalog.state.WriteLedger;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The catalog as backups hold it and migrations produce it. Indexes are rebuilt from it. */
public record CatalogSnapshot(
    int lastTableId,
    int lastKeyspaceId,
    List<EntityDefinition> entities,
    Generations sources,
    Generations views,
    SortedMap<Integer, SourceProgress> progress,
    SortedMap<String, WriterState> writers,
    SortedMap<Integer, KnownPartitions> partitions,
    @Nullable SortedMap<String, DataHistory> dataHistories,
    SortedMap<Integer, Long> backfilledEpochs,
    @Nullable SortedMap<Integer, String> backfillFailures,
    List<StoredManifest> manifests,
    List<RouteHistory> routeHistories,
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @Nullable SortedMap<Integer, List<Long>> featureReads,
    List<SavedReply> replies,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<WriteLedger.Entry> writes,
    List<HistoryReply.Entry> history,
    long purgedErasureEpoch,
    @Nullable CatalogUpload catalogUpload,
    @Nullable RestoreState restore,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable HistoryNodeReply historyNode,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<LoadReservation> reservations) {

  /** A {@link GenerationIndex}. */
  public record Generations(
      List<GenerationRecord> records,
      List<Integer> unretiredIds,
      List<Integer> currentIds,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<GenerationName> removedNames) {

    static Generations of(GenerationIndex index) {
      return new Generations(
          List.copyOf(index.byId().values()),
          List.copyOf(index.unretiredIds().values()),
          List.copyOf(index.currentIds().values()),
          index.listRemovedNames());
    }

    /** Ids ascend, so a retired generation is removed before another reuses its fingerprint. */
    GenerationIndex addTo(GenerationIndex empty) {
      Set<Integer> unretired = new HashSet<>(unretiredIds);
      GenerationIndex index = empty;
      for (GenerationRecord generation : records) {
        index = index.withGeneration(generation);
        if (!unretired.contains(generation.id())) {
          index = index.withRetired(generation.id());
        }
      }
      for (int id : currentIds) {
        index = index.withCurrent(id);
      }
      for (GenerationName name : removedNames == null ? List.<GenerationName>of() : removedNames) {
        index = index.withRemovedName(name);
      }
      return index;
    }
  }

  public static CatalogSnapshot of(
      CatalogState state, RetryRecords retryRecords, List<HistoryReply.Entry> history) {
    return new CatalogSnapshot(
        state.lastTableId(),
        state.lastKeyspaceId(),
        List.copyOf(state.entities().values()),
        Generations.of(state.sources()),
        Generations.of(state.views()),
        state.progress(),
        state.writers(),
        state.partitions(),
        state.dataHistories(),
        state.backfilledEpochs(),
        state.backfillFailures(),
        List.copyOf(state.manifests().values()),
        List.copyOf(state.routeHistories().values()),
        state.featureReads(),
        retryRecords.replies(),
        retryRecords.writes().getEntries(),
        history,
        state.purgedErasureEpoch(),
        state.catalogUpload(),
        state.restore(),
        state.historyNode(),
        List.of());
  }

  CatalogTables toTables() {
    return new CatalogTables(
        toState(),
        ReplyCache.EMPTY.withEntries(replies),
        toWriteLedger(),
        AuditLog.EMPTY.withEntries(history),
        indexValues(Objects.requireNonNullElse(reservations, List.of()), LoadReservation::load));
  }

  public WriteLedger toWriteLedger() {
    return WriteLedger.fromEntries(Objects.requireNonNullElse(writes, List.of()));
  }

  public CatalogState toState() {
    return new CatalogState(
        lastTableId,
        lastKeyspaceId,
        indexValues(entities, EntityDefinition::name),
        sources.addTo(CatalogState.EMPTY.sources()),
        views.addTo(CatalogState.EMPTY.views()),
        TreePMap.from(progress),
        TreePMap.from(writers),
        TreePMap.from(partitions),
        dataHistories == null ? TreePMap.empty() : TreePMap.from(dataHistories),
        TreePMap.from(backfilledEpochs),
        backfillFailures == null ? TreePMap.empty() : TreePMap.from(backfillFailures),
        indexValues(manifests, StoredManifest::id),
        indexValues(routeHistories, RouteHistory::deployment),
        featureReads == null ? TreePMap.empty() : TreePMap.from(featureReads),
        purgedErasureEpoch,
        catalogUpload,
        restore,
        historyNode);
  }

  private static <K extends Comparable<? super K>, V> PSortedMap<K, V> indexValues(
      List<V> values, Function<V, K> getKey) {
    return values.stream().collect(TreePMap.toTreePMap(getKey, Function.identity()));
  }
}
