package dev.genlock.registry.catalog.state;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The immutable catalog state that store nodes do not need. Any thread may read it.
 *
 * @param lastTableId the highest table id ever given out
 * @param lastKeyspaceId the highest id of a removed keyspace, or 0
 * @param entities the last applied definition of each entity
 * @param progress by the id of each unretired source generation
 * @param writers by {@link #createWriterKey}, so that a checkpoint changes one small entry
 * @param partitions by the id of each unretired source generation that has had a checkpoint
 * @param dataHistories by the name of each source that has had a replace load
 * @param backfilledEpochs for each BACKFILLING view generation that only waits for its source's
 *     initial load, the backfill that every shard has committed
 * @param purgedErasureEpoch every store node has purged the erasures up to this epoch
 * @param backfillFailures for each LAPSED view generation whose backfill failed, the cause
 * @param featureReads by view id, the cluster time of a recent read of each feature, or 0
 * @param restore null unless the catalog came from a backup
 */
public record CatalogState(
    int lastTableId,
    int lastKeyspaceId,
    PSortedMap<String, EntityDefinition> entities,
    GenerationIndex sources,
    GenerationIndex views,
    PSortedMap<Integer, SourceProgress> progress,
    PSortedMap<String, WriterState> writers,
    PSortedMap<Integer, KnownPartitions> partitions,
    PSortedMap<String, DataHistory> dataHistories,
    PSortedMap<Integer, Long> backfilledEpochs,
    PSortedMap<Integer, String> backfillFailures,
    PSortedMap<String, StoredManifest> manifests,
    PSortedMap<String, RouteHistory> routeHistories,
    PSortedMap<Integer, List<Long>> featureReads,
    long purgedErasureEpoch,
    @Nullable CatalogUpload catalogUpload,
    @Nullable RestoreState restore,
    @Nullable HistoryNodeReply historyNode) {

  public static final CatalogState EMPTY =
      new CatalogState(
          0,
          0,
          TreePMap.empty(),
          GenerationIndex.createEmpty("source"),
          GenerationIndex.createEmpty("view"),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          0,
          null,
          null,
          null);

  public static String createWriterKey(int sourceId, String name) {
    return sourceId + "/" + name;
  }
}
