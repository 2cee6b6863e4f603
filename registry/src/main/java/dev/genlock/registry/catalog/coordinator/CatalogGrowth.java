package dev.genlock.registry.catalog.coordinator;

import static dev.genlock.core.heap.RetainedSize.measureBytes;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.generation.CheckedDefinitions;
import dev.genlock.registry.catalog.generation.DataVersionManager;
import dev.genlock.registry.catalog.generation.DefinitionManager;
import dev.genlock.registry.catalog.generation.ErasureManager;
import dev.genlock.registry.catalog.generation.MemoryReport;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.machine.BackupDecoder;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.StoredManifest;
import dev.genlock.registry.host.CommandHost;
import dev.genlock.registry.placement.CapacityModel;
import dev.genlock.registry.placement.ShardAllocator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what a request adds to the catalog. Zero exempts it from the limit: so it is for
 * rollbacks, removals, and the checkpoints of known partitions.
 */
final class CatalogGrowth {
  private static final int WRITER_BYTES = 1024;
  private static final int PARTITION_BYTES = 256;

  private CatalogGrowth() {}

  /**
   * Applies {@code definitions} to {@code editor}, a private copy, and measures the difference. It
   * also refuses an apply whose reply would be too large. Must not run on the event loop.
   */
  static CatalogSize measureApply(
      CatalogEditor editor, CheckedDefinitions definitions, CommandHost host) {
    MemoryReport memory = new MemoryReport(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    DefinitionManager manager =
        new DefinitionManager(editor, memory, id -> host.createShards(editor.image, id));
    return measureChange(
        editor, () -> AdminCodec.encodeReply(manager.applyDefinitions(definitions, false)));
  }

  /** As {@link #measureApply}, for the catalog of a backup. */
  static CatalogSize measureRestore(
      CatalogEditor editor,
      AdminRequest.BeginRestore request,
      BackupDecoder decoder,
      CommandHost host) {
    return measureChange(
        editor,
        () ->
            RestoreManager.beginRestore(
                editor,
                request,
                decoder::prepareCatalog,
                id -> host.createShards(editor.image, id)));
  }

  private static CatalogSize measureChange(CatalogEditor editor, Runnable change) {
    CatalogState state = editor.toState();
    ClusterImage image = editor.image.toImage();
    CatalogMeter meter = new CatalogMeter(state, image);
    CatalogSize before = meter.measureSize(state, image);
    change.run();
    return meter.measureSize(editor.toState(), editor.image.toImage()).minus(before);
  }

  /** Applies {@code request} to {@code editor}, a private copy, which skips known records. */
  static CatalogSize estimateImport(CatalogEditor editor, AdminRequest.ImportErasures request) {
    CatalogSize before = CatalogSize.estimateErasures(editor.image.erasures.getAll().values());
    ErasureManager.importErasures(editor, request);
    return CatalogSize.estimateErasures(editor.image.erasures.getAll().values()).minus(before);
  }

  /** Returns the archives of one store node after {@code request}, or now if that is null. */
  static long countArchiveReplicas(@Nullable AdminRequest<?> request, ClusterImage image) {
    long count = 0;
    for (SourceGeneration source : image.sources().values()) {
      int archiveCount = source.dataVersions().size() - 1;
      int shardCount =
          Objects.requireNonNull(image.keyspaces().get(source.keyspaceId())).countTargetShards();
      switch (request) {
        case AdminRequest.BeginReplace load
            when load.source().equals(Names.removeGroupingSuffix(source.definition().name()))
                && source.findStagedVersion() == null ->
            archiveCount =
                Math.min(archiveCount + 1, DataVersionManager.MAX_ARCHIVED_VERSION_COUNT);
        case AdminRequest.ReshardKeyspace reshard
            when reshard.keyspaceId() == source.keyspaceId() ->
            shardCount = reshard.shardCount();
        case AdminRequest.PinKeyspace(int keyspaceId, Keyspace.Pin pin)
            when keyspaceId == source.keyspaceId() && pin.shardCount() != null ->
            shardCount = pin.shardCount();
        case null, default -> {}
      }
      count +=
          (long) archiveCount
              * CapacityModel.estimateReplicaCount(
                  Math.min(shardCount, ShardAllocator.MAX_SHARD_COUNT), image.nodes().size());
    }
    return count;
  }

  static CatalogSize estimateManifest(StoredManifest manifest, CatalogState state) {
    return new CatalogSize(
        0, state.manifests().containsKey(manifest.id()) ? 0 : measureBytes(manifest));
  }

  /** Promoting a manifest that is admitted already adds only a step of a bounded history. */
  static CatalogSize estimateRoutes(
      Map<String, String> manifestIds, CatalogState state, ClusterImage image) {
    CatalogSize growth = CatalogSize.ZERO;
    for (Map.Entry<String, String> entry : manifestIds.entrySet()) {
      StoredManifest manifest = state.manifests().get(entry.getValue());
      Deployment deployment = image.deployments().get(entry.getKey());
      if (manifest != null) {
        CatalogSize route = CatalogSize.estimateRoute(manifest.views().size());
        boolean isAdmitted = deployment != null && deployment.findRoute(manifest.id()) != null;
        growth = growth.plus(isAdmitted ? new CatalogSize(0, route.registryBytes() / 2) : route);
      }
    }
    return growth;
  }

  static CatalogSize estimateWriter(AdminRequest.OpenWriter request, CatalogState state) {
    return CatalogSize.ofSharedBytes(
        findWriter(request, request.writer(), state) == null ? WRITER_BYTES : 0);
  }

  static CatalogSize estimatePartitions(
      AdminRequest.CheckpointWriter checkpoint, CatalogState state) {
    WriterState writer = findWriter(checkpoint, checkpoint.writer(), state);
    Map<String, Long> known = writer == null ? Map.of() : writer.getPositions();
    byte[] savedState = writer == null ? null : writer.decodeResumeState();
    int stateGrowth =
        checkpoint.resumeState() == null
            ? 0
            : checkpoint.resumeState().length - (savedState == null ? 0 : savedState.length);
    // A state of about the same size must not stop a running stream in a full catalog.
    return new CatalogSize(
        0,
        (stateGrowth > WRITER_BYTES ? 2L * stateGrowth : 0)
            + checkpoint.positions().keySet().stream()
                .filter(partition -> !known.containsKey(partition))
                .mapToLong(partition -> PARTITION_BYTES + 2 * measureBytes(partition))
                .sum());
  }

  /** A reshard to fewer shards is the remedy for a catalog that is too large. */
  static CatalogSize estimateReshard(
      int keyspaceId, @Nullable Integer shardCount, ClusterImage image) {
    Keyspace keyspace = image.keyspaces().get(keyspaceId);
    return keyspace == null
            || shardCount == null
            || shardCount <= keyspace.countTargetShards()
            || shardCount > ShardAllocator.MAX_SHARD_COUNT
        ? CatalogSize.ZERO
        : CatalogSize.estimateShards(image, keyspace.id(), shardCount);
  }

  private static @Nullable WriterState findWriter(
      AdminRequest.SourceWrite request, String writerName, CatalogState state) {
    Integer sourceId =
        state
            .sources()
            .unretiredIds()
            .get(new GenerationName(request.source(), request.generation()));
    return sourceId == null
        ? null
        : state.writers().get(CatalogState.createWriterKey(sourceId, writerName));
  }
}
