package dev.genlock.registry.catalog;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RowSample;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.machine.PreparedCommand;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.host.CatalogCommand;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.CommandHost;
import dev.genlock.registry.host.WorkQueue;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.state.ClusterMetadata;
import dev.genlock.registry.state.RegistrySnapshot;
import dev.genlock.registry.state.ReplicatedState;
import dev.genlock.registry.state.Transaction;
import dev.genlock.registry.testing.ManualLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A registry node and three store nodes on virtual time. Each keyspace has one shard on each store
 * node. Each command's changes are encoded, and applied to a copy that was restored from a
 * snapshot, so every test also checks the formats of the log and of snapshots.
 */
final class FakeHost implements CatalogHost, CommandHost {
  static final List<String> NODE_IDS = List.of("store-0", "store-1", "store-2");

  /** The rows of one source generation, which all lie on the first node's shard. */
  static final class SourceRows {
    Long directWriteMicros;
    final List<NodeStatus.Interval> activity = new ArrayList<>();
    long rowCount;
    long newestEventMicros = Long.MIN_VALUE;
    RowSample sample = new RowSample(new byte[0], 0);
  }

  final ManualLoop loop = new ManualLoop();
  final ReplicatedCatalog catalog =
      new ReplicatedCatalog(this, ReplicatedCatalog.DEFAULT_ROLLBACK_WINDOW, true);
  final Map<Integer, SourceRows> sourceRows = new HashMap<>();

  /** What the primaries report for a target, if they are asked to compare it. */
  final Map<Integer, GenerationComparison.Result> comparisonResults = new HashMap<>();

  final Map<String, Long> reshardReservedBytes = new HashMap<>();
  final Map<Integer, Long> freshRowCounts = new HashMap<>();
  final List<NodeStatus.RouteUse> routeUses = new ArrayList<>();
  final Set<WorkQueue> heldQueues = new HashSet<>();
  final Set<String> silentNodeIds = new HashSet<>();
  final Map<String, Long> reportedTerms = new HashMap<>();
  final Map<String, Long> reportedEpochs = new HashMap<>();
  final Map<String, Long> erasedEpochs = new HashMap<>();
  long latestRowMicros;
  final Map<String, Long> purgedEpochs = new HashMap<>();
  final List<byte[]> log = new ArrayList<>();
  final ArrayDeque<Runnable> heldCommits = new ArrayDeque<>();
  final ArrayDeque<Runnable> heldBackgroundTasks = new ArrayDeque<>();
  RegistryMessage.StatusRequest lastStatusRequest;
  int statusRequestCount;
  Runnable afterNextStatusReply = () -> {};
  boolean holdCommits;
  boolean holdBackgroundTasks;
  boolean checkReplica = true;
  long freeBytes = 1L << 30;
  long storeHeapBytes = 2L << 30;
  int requestedShardCount;
  long registryHeapBytes = 2L << 30;
  private ClusterImage image;
  private long fencedEpoch;
  long confirmationDelayNanos;
  private CatalogTables tables = CatalogTables.EMPTY;

  FakeHost() {
    resetImage(ClusterVersion.RELEASE_0_4_1);
    catalog.onLeadershipChanged(true);
  }

  /** Starts from an image without definitions. It must precede the first command. */
  void resetImage(int clusterVersion) {
    ClusterImage empty = ClusterImage.createEmpty(clusterVersion);
    ImageEditor editor = new ImageEditor(empty);
    Address address = new Address("localhost", 1);
    for (String id : NODE_IDS) {
      editor.nodes.put(new NodeInfo(id, 1, "disk", "zone", address, address, 0, true, false));
    }
    image = empty.apply(editor.toDelta());
  }

  /** Commits a change that the rest of the registry makes. */
  void editImage(Consumer<ImageEditor> edit) {
    ImageEditor editor = new ImageEditor(image);
    edit.accept(editor);
    image = image.apply(editor.toDelta());
  }

  /** Executes an operation that needs no evidence. */
  void commit(Operation operation) {
    PreparedCommand command =
        new PreparedCommand(
            AdminOptions.DEFAULT, "", 0, Evidence.createEmpty(getClusterTimeMicros()), operation);
    commit(
        (commandHost, editor, timeMicros) ->
            catalog.getStateMachine().executeCommand(command, commandHost, editor, timeMicros));
  }

  /** Executes a command, and adds its transaction to {@link #log}. */
  private byte[] commit(CatalogCommand command) {
    ReplicatedState base = getState();
    ImageEditor editor = new ImageEditor(image);
    List<ImageDelta> deltas = new ArrayList<>();
    try {
      byte[] reply = command.execute(this, editor, getClusterTimeMicros());
      if (editor.hasChanges()) {
        deltas.add(editor.toDelta());
        image = image.apply(deltas.getFirst());
        catalog.onImageChanged(base.image(), deltas.getFirst());
        long epoch = image.epoch();
        loop.schedule(LeaseTimes.FENCE_NANOS, () -> fencedEpoch = epoch);
      }
      return reply;
    } finally {
      log.add(Transaction.compute(base, getState(), deltas).encode());
      if (checkReplica) {
        checkReplica(base);
      }
    }
  }

  private void checkReplica(ReplicatedState base) {
    ReplicatedState restored = RegistrySnapshot.decode(encodeSnapshot(base)).state();
    ReplicatedState replica = Transaction.decode(log.getLast()).applyTo(restored).state();
    if (!replica.image().equals(image)
        || !Arrays.equals(encodeSnapshot(replica), captureSnapshot())) {
      throw new AssertionError("a replica restored from a snapshot diverged");
    }
  }

  void recordLivenessChange(List<String> nodeIds, boolean live, long epoch, long timeMicros) {
    tables = tables.withLivenessChange(nodeIds, live, epoch, timeMicros);
  }

  byte[] captureSnapshot() {
    return encodeSnapshot(getState());
  }

  /** Replaces the catalog's tables with those of {@code snapshot}. */
  void installSnapshot(byte[] snapshot) {
    tables = RegistrySnapshot.decode(snapshot).state().catalog();
    catalog.onSnapshotInstalled();
  }

  private ReplicatedState getState() {
    return new ReplicatedState(0, ClusterMetadata.EMPTY, image, tables);
  }

  private static byte[] encodeSnapshot(ReplicatedState state) {
    ReplicatedState withoutSequence =
        new ReplicatedState(0, state.metadata(), state.image(), state.catalog());
    return new RegistrySnapshot(withoutSequence, 0, List.of()).encode();
  }

  @Override
  public CatalogTables getCatalogTables() {
    return tables;
  }

  @Override
  public void setCatalogTables(CatalogTables newTables) {
    tables = newTables;
  }

  @Override
  public CommandHost createCommandHost() {
    return this;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public ClusterImage getImage() {
    return image;
  }

  @Override
  public long getClusterTimeMicros() {
    return loop.getTrueTimeMicros();
  }

  @Override
  public Executor getBackgroundExecutor(WorkQueue queue) {
    return holdBackgroundTasks || heldQueues.contains(queue)
        ? heldBackgroundTasks::add
        : loop::execute;
  }

  @Override
  public NodesReply describeNodes() {
    return new NodesReply(
        "cluster",
        image.epoch(),
        image.clusterVersion(),
        List.of(),
        NODE_IDS.stream()
            .map(
                id ->
                    new NodesReply.StoreNode(
                        id, "zone", "", true, false, 0, freeBytes, 0, 0, 0, null))
            .toList(),
        new NodesReply.ShardHealth(image.rosters().size(), 0, 0, 0));
  }

  @Override
  public Map<String, NodeCapabilities> listRegistryCapabilities() {
    return Map.of(
        "registry node r", new NodeCapabilities(ClusterVersion.SUPPORTED, registryHeapBytes));
  }

  @Override
  public Map<String, NodeCapabilities> listStoreCapabilities() {
    return Map.of(
        "store node store-0", new NodeCapabilities(ClusterVersion.SUPPORTED, storeHeapBytes));
  }

  @Override
  public void raiseClusterVersion(ImageEditor editor, int version) {
    editor.raiseClusterVersion(version);
  }

  @Override
  public void submit(
      CatalogCommand command, Consumer<byte[]> onApplied, Consumer<GenlockException> onFailure) {
    Runnable commit =
        () -> {
          byte[] reply;
          try {
            reply = commit(command);
          } catch (GenlockException e) {
            onFailure.accept(e);
            return;
          }
          onApplied.accept(reply);
        };
    if (holdCommits) {
      heldCommits.add(commit);
    } else {
      loop.execute(commit);
    }
  }

  @Override
  public void runAfterBarrier(Runnable onPassed, Consumer<GenlockException> onFailure) {
    loop.execute(onPassed);
  }

  @Override
  public void requestStatus(
      String nodeId, RegistryMessage.StatusRequest request, Consumer<NodeStatus> onReply) {
    statusRequestCount++;
    lastStatusRequest = request.recordedUntilMicros() == 0 ? request : lastStatusRequest;
    if (silentNodeIds.contains(nodeId)) {
      loop.schedule(2_000_000_000L, () -> onReply.accept(null));
    } else {
      loop.execute(
          () -> {
            onReply.accept(createStatus(nodeId, request).withSample(findSample(nodeId, request)));
            Runnable action = afterNextStatusReply;
            afterNextStatusReply = () -> {};
            action.run();
          });
    }
  }

  @Override
  public List<Integer> createShards(ImageEditor editor, int keyspaceId) {
    List<Integer> shardIds = new ArrayList<>();
    for (String primary : NODE_IDS) {
      int shardId = editor.rosters.getAll().size() + 1;
      shardIds.add(shardId);
      editor.rosters.put(
          new Roster(
              shardId,
              keyspaceId,
              1,
              1,
              primary,
              false,
              List.of(),
              NODE_IDS,
              List.of(),
              List.of(),
              new Roster.Target(primary, NODE_IDS, List.of())));
    }
    return shardIds;
  }

  @Override
  public void setDraining(ImageEditor editor, String nodeId, boolean draining) {
    NodeInfo node = editor.nodes.find(nodeId);
    Address address = node.clientAddress();
    editor.nodes.put(new NodeInfo(nodeId, 1, "disk", "zone", address, address, 0, true, draining));
  }

  @Override
  public void removeNode(ImageEditor editor, String nodeId) {
    editor.nodes.remove(nodeId);
  }

  @Override
  public void forceRecovery(
      ImageEditor editor, int shardId, Roster.Reader recoveryReplica, long lastIndex) {
    editor.requireNewEpoch();
  }

  private RowSample findSample(String nodeId, RegistryMessage.StatusRequest request) {
    return request.sample() == null || !nodeId.equals(NODE_IDS.getFirst())
        ? null
        : sourceRows.getOrDefault(request.sample().sourceId(), new SourceRows()).sample;
  }

  private NodeStatus createStatus(String nodeId, RegistryMessage.StatusRequest request) {
    long erasedEpoch = erasedEpochs.getOrDefault(nodeId, 0L);
    long purgedEpoch = purgedEpochs.getOrDefault(nodeId, 0L);
    List<NodeStatus.Shard> shards = new ArrayList<>();
    for (Roster roster : image.rosters().values()) {
      long term = reportedTerms.getOrDefault(nodeId, roster.term());
      boolean leading = roster.primary().equals(nodeId);
      shards.add(
          new NodeStatus.Shard(
              roster.shardId(),
              term,
              leading,
              0,
              0,
              0,
              0,
              erasedEpoch,
              null,
              latestRowMicros,
              false,
              false,
              false));
    }
    List<NodeStatus.Source> sources = new ArrayList<>();
    List<NodeStatus.View> views = new ArrayList<>();
    if (!nodeId.equals(NODE_IDS.getFirst())) {
      return new NodeStatus(
          reportedEpochs.getOrDefault(nodeId, image.epoch()),
          shards,
          sources,
          views,
          List.of(),
          purgedEpoch);
    }
    for (int id : Objects.requireNonNullElse(request.sourceIds(), image.sources().keySet())) {
      SourceRows rows = sourceRows.getOrDefault(id, new SourceRows());
      List<NodeStatus.Interval> lastIntervals =
          rows.activity.reversed().stream().limit(16).toList();
      sources.add(
          new NodeStatus.Source(
              id,
              rows.rowCount,
              rows.rowCount * 100,
              rows.newestEventMicros,
              lastIntervals,
              compareGenerations(id, request),
              rows.directWriteMicros));
    }
    for (int id : Objects.requireNonNullElse(request.viewIds(), image.views().keySet())) {
      long rowCount =
          sourceRows.getOrDefault(image.views().get(id).sourceId(), new SourceRows()).rowCount;
      long freshRowCount = request.sampleCoverage() ? freshRowCounts.getOrDefault(id, 100L) : -1;
      views.add(new NodeStatus.View(id, rowCount, rowCount * 50, freshRowCount));
    }
    return new NodeStatus(
        image.epoch(),
        shards,
        sources,
        views,
        request.includeRoutes() ? routeUses : List.of(),
        purgedEpoch);
  }

  private GenerationComparison.Result compareGenerations(
      int sourceId, RegistryMessage.StatusRequest request) {
    return request.comparisons().stream().anyMatch(pair -> pair.target().sourceId() == sourceId)
        ? comparisonResults.getOrDefault(sourceId, GenerationComparison.Result.MATCHED)
        : GenerationComparison.Result.MATCHED;
  }

  @Override
  public void applyReshardStep(ImageEditor editor, ReshardStep step) {
    step.apply(editor, NODE_IDS.size(), 0);
  }

  @Override
  public CompletableFuture<Void> startReshard(int keyspaceId, int shardCount, boolean dryRun) {
    requestedShardCount = shardCount;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Map<String, Long> getReshardReservedBytes() {
    return reshardReservedBytes;
  }

  @Override
  public void runWhenConfirmed(Runnable onConfirmed, Consumer<GenlockException> onFailure) {
    if (confirmationDelayNanos == 0) {
      onConfirmed.run();
    } else {
      loop.schedule(confirmationDelayNanos, onConfirmed);
    }
  }

  @Override
  public long getFencedEpoch() {
    return fencedEpoch;
  }
}
