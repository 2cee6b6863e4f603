package dev.genlock.store.node;

import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage.CompletedBackfill;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.congestion.EntryBudget;
import dev.genlock.store.congestion.LoopReport;
import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.lease.SessionMirror;
import dev.genlock.store.materialization.Materializer;
import dev.genlock.store.materialization.ReshardParticipant;
import dev.genlock.store.materialization.write.NodeMemory;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage;
import dev.genlock.store.replication.ReplicaContext;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ReplicationMetrics;
import dev.genlock.store.replication.ShardLinks;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.store.serving.ReadableShards;
import dev.genlock.store.serving.ShardService;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.table.TableFactory;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of one shard loop, with all that writes or scans their rows. The constructor runs on
 * the node loop, and every other method on the shard loop.
 */
final class ShardGroup {
  private static final Logger LOG = LoggerFactory.getLogger(ShardGroup.class);
  private static final int RECLAIM_STEPS_PER_TICK = 5;

  final Handoff handoff;
  final ShardService service;
  final RowFileIo rowFiles;
  private final TableFactory tables;
  private final SessionMirror session;
  private final ShardLinks links;
  private final ArchiveStore archives;
  private final ReplicaSet replicas;
  private final NodeMemory.Share memory;
  private final Materializer materializer;
  private final ReshardParticipant resharding;
  private final GenerationComparator generationComparator;

  private boolean hasCompiledFirstImage;

  /** What the groups of a node share. */
  record Shared(
      StoreNodeSettings settings,
      StoreNode.Host host,
      NodeSession session,
      PeerLinks links,
      EntryBudget entryBudget,
      NodeMemory memory,
      DiskBudget diskBudget,
      SharedCompiler compiler) {}

  ShardGroup(Shared node, int index) {
    int loopCount = node.host.shardLoops().size();
    StoreNode.ShardLoop host = node.host.shardLoops().get(index);
    EventLoop loop = host.loop();
    BatchLimits limits = node.settings.batchLimits();
    handoff = new Handoff(node.host.loop(), loop);

    tables = host.tables();
    rowFiles = host.rowFiles();
    session =
        new SessionMirror(node.session, loop, handoff::runOnNodeLoop, handoff::runOnShardLoop);
    links = new ShardLinks(node.links, handoff, session);
    archives = new ArchiveStore(loop, tables, rowFiles, limits.chunkBytes());
    replicas =
        new ReplicaSet(
            new ReplicaContext(
                loop,
                node.host.disk(),
                node.diskBudget,
                tables,
                archives,
                links,
                session,
                limits,
                node.settings.visibility(),
                new ReplicationMetrics(node.host.meterRegistry())),
            node.diskBudget,
            shardId -> Handoff.getLoopIndex(shardId, loopCount) == index);
    memory = node.memory.addShare(tables, replicas);
    materializer =
        new Materializer(
            loop,
            session,
            replicas,
            links,
            node.compiler.createClient(handoff),
            host.workers(),
            limits,
            node.entryBudget,
            memory.getGuard(),
            loopCount);
    resharding = new ReshardParticipant(materializer, session, links, loop, limits);
    generationComparator = new GenerationComparator(loop, session, replicas);
    service = new ShardService(handoff, session, replicas, materializer, limits);
  }

  /** Loads the group's shards from the disk, which blocks, and returns their files' last blocks. */
  List<RowFileIo.Block> recover() {
    replicas.recover();
    return archives.getFiles().listLastBlocks();
  }

  void setWarmingUp(boolean isWarmingUp) {
    replicas.setWarmingUp(isWarmingUp);
  }

  void endRecovery() {
    archives.endRecovery();
  }

  /** Follows a renewal. {@code deltas} lead to the image of {@code state}. */
  void updateLease(SessionMirror.State state, List<ImageDelta> deltas) {
    session.update(state);
    if (!deltas.isEmpty()) {
      replicas.updateImage(state.image(), deltas);
      materializer.updateImage(state.image(), deltas);
      checkFirstCompilation();
    }
  }

  ReadableShards listReadableShards() {
    return ReadableShards.collect(session, replicas);
  }

  void handlePeerMessage(Roster.Reader sender, PeerMessage message) {
    switch (message) {
      case PeerMessage.Import rows -> resharding.handleImport(sender, rows);
      case PeerMessage.ImportAck ack -> resharding.handleImportAck(ack);
      default -> {
        if (hasCompiledFirstImage || isReader(message.shardId())) {
          replicas.receive(sender, message);
        }
      }
    }
  }

  LoopReport tick() {
    checkFirstCompilation();
    memory.tick();
    replicas.tick();
    materializer.tick();
    resharding.tick();
    for (int i = 0; i < RECLAIM_STEPS_PER_TICK; i++) {
      tables.reclaim();
    }
    return new LoopReport(
        replicas.getSuspects(),
        links.takeAwaitedIds(),
        replicas.hasJoiner(),
        replicas.takeMinSyncNanos(),
        replicas.getMaxUnsyncedNanos());
  }

  List<CompletedBackfill> collectCompletedBackfills() {
    return materializer.collectCompletedBackfills();
  }

  void recordStatusRequest(RegistryMessage.StatusRequest request) {
    generationComparator.recordArrival(request);
    if (request.recordedUntilMicros() != 0) {
      for (ShardReplica replica : replicas.getAll()) {
        replica
            .getState()
            .getSources()
            .forEach(table -> table.dropActivity(request.recordedUntilMicros()));
      }
    }
  }

  /** Passes the status of the group's shards to {@code callback}, without the use of routes. */
  void sampleStatus(RegistryMessage.StatusRequest request, Consumer<NodeStatus> callback) {
    CoverageSampler sampler =
        new CoverageSampler(handoff.shardLoop(), session, materializer, request);
    SamplingTasks tasks = new SamplingTasks(handoff.shardLoop());
    sampler.addSteps(tasks, replicas);
    tasks.runSteps(
        () ->
            callback.accept(
                new StatusCollector(session.getImage(), request, sampler)
                    .collect(replicas, generationComparator.compareGenerations(request))
                    .withSample(
                        SourceSampler.takeSample(session.getImage(), replicas, request.sample()))));
  }

  /** A new shard's replicas are readers from its creation, so its commits wait for them. */
  private boolean isReader(int shardId) {
    Roster roster = session.getImage().rosters().get(shardId);
    return roster != null && roster.readers().contains(session.getSelf());
  }

  /**
   * A new process ignores its peers, which repeat their messages, until it has compiled the
   * transforms of its first image. Otherwise it would be made a primary that cannot write yet.
   */
  private void checkFirstCompilation() {
    if (!hasCompiledFirstImage && session.getImage().epoch() > 0 && !materializer.isCompiling()) {
      hasCompiledFirstImage = true;
      LOG.info("compiled the transforms of epoch {}; joining shards", session.getImage().epoch());
    }
  }
}
