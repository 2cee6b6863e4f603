package dev.genlock.store.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.congestion.CongestionController;
import dev.genlock.store.congestion.SlownessReporter;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.lease.BackfillReportQueue;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.materialization.Materializer;
import dev.genlock.store.materialization.MemoryGuard;
import dev.genlock.store.materialization.ReshardParticipant;
import dev.genlock.store.materialization.TransformCompiler;
import dev.genlock.store.materialization.WorkerPool;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage;
import dev.genlock.store.replication.ReplicaContext;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ReplicationMetrics;
import dev.genlock.store.replication.RoundTrip;
import dev.genlock.store.serving.ClientService;
import dev.genlock.store.serving.ProxiedConnection;
import dev.genlock.store.serving.RequestProxy;
import dev.genlock.store.table.TableFactory;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a store node. All of its state belongs to one protocol loop; only reads run on
 * other loops. The host supplies the clock, network, disk and memory, binds the two ports, and ends
 * the node by stopping its loops.
 */
public final class StoreNode {
  private static final Logger LOG = LoggerFactory.getLogger(StoreNode.class);
  private static final int RECLAIM_STEPS_PER_TICK = 5;

  private final StoreNodeSettings settings;
  private final Host host;
  private final RegistrySession session;
  private final CongestionController congestion;
  private final SlownessReporter slowness;
  private final PeerLinks links;
  private final ArchiveStore archives;
  private final ReplicaSet replicas;
  private final Materializer materializer;
  private final ReshardParticipant resharding;
  private final RequestProxy proxy;
  private final ClientService clients;
  private final BackfillReportQueue backfillReports = new BackfillReportQueue();

  private final GenerationComparator generationComparator;
  private final EpochAcknowledger acknowledger;

  private Runnable onImage = () -> {};
  private boolean hasCompiledFirstImage;

  /**
   * The environment of a node.
   *
   * @param imageDecoder decodes large images. Leases wait for it, so it must do nothing else.
   * @param onRejected told, on the loop, that the registry requires this process to stop
   */
  public record Host(
      EventLoop loop,
      Executor imageDecoder,
      Network network,
      ShardDisk disk,
      TableFactory tables,
      RowFileIo rowFiles,
      TransformCompiler compiler,
      WorkerPool workers,
      MeterRegistry meterRegistry,
      Consumer<String> onRejected) {}

  /** Must be called on the protocol loop. */
  public StoreNode(StoreNodeSettings settings, Host host) {
    this.settings = settings;
    this.host = host;
    NodeMessage.Register registration =
        new NodeMessage.Register(
            settings.nodeId(),
            host.loop.getRandom().nextLong(),
            host.disk.getClusterId(),
            host.disk.getDiskId(),
            settings.zone(),
            settings.clientAddress(),
            settings.peerAddress(),
            settings.memoryLimitBytes(),
            settings.capabilities());
    session =
        new RegistrySession(
            host.loop,
            host.imageDecoder,
            host.network,
            settings.registryAddresses(),
            registration,
            new SessionListener());
    links =
        new PeerLinks(
            host.loop,
            host.network,
            session,
            settings.frameBudget(),
            host.meterRegistry,
            new PeerListener());
    congestion =
        new CongestionController(
            host.loop, settings.batchLimits(), session::getLease, links, host.meterRegistry);
    archives =
        new ArchiveStore(
            host.loop, host.tables, host.rowFiles, settings.batchLimits().chunkBytes());
    replicas =
        new ReplicaSet(
            new ReplicaContext(
                host.loop,
                host.disk,
                host.tables,
                archives,
                links,
                session,
                settings.batchLimits(),
                settings.visibility(),
                new ReplicationMetrics(host.meterRegistry)));
    materializer =
        new Materializer(
            host.loop,
            session,
            replicas,
            links,
            host.compiler,
            host.workers,
            settings.batchLimits(),
            congestion.entryBudget,
            MemoryGuard.create(
                settings.nodeId(),
                host.tables,
                replicas::getBackfillingTableBytes,
                replicas::getSourceBytes,
                settings.memoryLimitBytes()));
    resharding =
        new ReshardParticipant(
            materializer, session, links, host.loop.getRandom(), settings.batchLimits());
    slowness = new SlownessReporter(host.loop, session, replicas, links);

    generationComparator = new GenerationComparator(host.loop, session, replicas);
    acknowledger = new EpochAcknowledger(session);
    proxy = new RequestProxy(host.loop, session, links::send);
    clients =
        new ClientService(
            host.loop,
            session,
            replicas,
            materializer,
            host.tables,
            settings.batchLimits(),
            congestion.replyBudget,
            proxy,
            host.meterRegistry);
  }

  /** Loads the disk, which blocks, and then registers. Must be called on the protocol loop. */
  public void start() {
    start(RegistryPosition.NONE, () -> {});
  }

  /**
   * As {@link #start()}, for a disk that has followed the registry up to {@code savedPosition}.
   * {@code beforeRegistration} runs after the disk is loaded, and may block.
   */
  public void start(RegistryPosition savedPosition, Runnable beforeRegistration) {
    replicas.recover();
    host.rowFiles.deleteOtherFiles(archives.getFiles().getFileIds());
    archives.endRecovery();
    beforeRegistration.run();
    session.start(savedPosition);
    congestion.start();
    tick();
  }

  public ClientService getClientService() {
    return clients;
  }

  /** Returns the handler of a connection to the client port, which may belong to any loop. */
  public FrameHandler acceptClient(Connection connection) {
    return clients.accept(connection);
  }

  /** Returns the handler of a connection to the peer port, which belongs to the protocol loop. */
  public FrameHandler acceptPeer(Connection connection) {
    return new PeerPortHandler(connection, session, links.createHandler(connection));
  }

  private void handlePeerMessage(Roster.Reader sender, PeerMessage message) {
    switch (message) {
      case PeerMessage.Import rows -> resharding.handleImport(sender, rows);
      case PeerMessage.ImportAck ack -> resharding.handleImportAck(ack);
      case PeerMessage.ProxyRequest request ->
          ProxiedConnection.answerRequest(clients, links, sender, request.frame());
      case PeerMessage.ProxyReply reply -> proxy.handleReply(reply);
      default -> {
        if (hasCompiledFirstImage || isReader(message.shardId())) {
          replicas.receive(sender, message);
        }
      }
    }
  }

  /** A new shard's replicas are readers from its creation, so its commits wait for them. */
  private boolean isReader(int shardId) {
    Roster roster = session.getImage().rosters().get(shardId);
    return roster != null && roster.readers().contains(session.getSelf());
  }

  /** Returns the newest lease. Thread-safe. */
  public Lease getLease() {
    return clients.getView().getLease();
  }

  /** Thread-safe. */
  public ClusterImage getImage() {
    return session.getImage();
  }

  /** Thread-safe. */
  public RegistryPosition getRegistryPosition() {
    return session.getPosition();
  }

  /** {@code listener} runs on the protocol loop before the node follows a new image. */
  public void setImageListener(Runnable listener) {
    onImage = listener;
  }

  /**
   * {@code saver} saves the present image's layout, and then runs its argument on the protocol
   * loop.
   */
  public void setLayoutSaver(Consumer<Runnable> saver) {
    session.getSavedLayout().setSaver(saver);
  }

  /**
   * Tells the registry why the node is about to stop, so that it fails over without a timeout. If
   * the node runs on until the result completes, no write waits for its lease.
   */
  public CompletableFuture<Boolean> announceStop(String reason) {
    session.send(
        new NodeMessage.Stopped(settings.nodeId(), session.getSelf().incarnation(), reason));
    return acknowledger.awaitDeparture();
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

  private void tick() {
    host.loop.schedule(ReplicaContext.TICK_NANOS, this::tick);
    slowness.tick();
    checkFirstCompilation();
    replicas.tick();
    materializer.tick();
    resharding.tick();
    proxy.tick();
    links.tick();
    links.silence.tick(session.getImage(), settings.nodeId());
    for (int i = 0; i < RECLAIM_STEPS_PER_TICK; i++) {
      host.tables.reclaim();
    }
  }

  private final class PeerListener implements PeerLinks.Listener {
    @Override
    public void onMessage(Roster.Reader origin, PeerMessage message) {
      handlePeerMessage(origin, message);
    }

    @Override
    public void onFrameSent(String nodeId, int byteCount) {
      congestion.recordPeerFrame(nodeId, byteCount);
    }

    @Override
    public void onRoundTrip(String nodeId, RoundTrip roundTrip) {
      congestion.probe.recordRoundTrip(nodeId, roundTrip);
      slowness.recordRoundTrip(nodeId, roundTrip.durationNanos());
    }
  }

  private final class SessionListener implements RegistrySession.Listener {
    /** The last image that has lengthened a retention. */
    private long retentionEpoch;

    @Override
    public void onRegistered(String clusterId) {
      if (host.disk.getClusterId() == null) {
        host.disk.saveClusterId(clusterId);
      }
    }

    @Override
    public void onLease(ClusterImage previous, List<ImageDelta> deltas) {
      if (deltas.stream().anyMatch(delta -> lengthensRetention(previous, delta))) {
        retentionEpoch = session.getImage().epoch();
      }
      if (!deltas.isEmpty()) {
        onImage.run();
        links.updateImage(session.getImage(), deltas);
        replicas.updateImage(session.getImage(), deltas);
        materializer.updateImage(session.getImage(), deltas);
        checkFirstCompilation();
      }
      clients.updateLease(previous, deltas);
      if (!deltas.isEmpty()) {
        acknowledger.handleImage();
      }
    }

    private static boolean lengthensRetention(ClusterImage previous, ImageDelta delta) {
      return delta.sources().updated().stream()
          .anyMatch(
              source -> {
                SourceGeneration old = previous.sources().get(source.id());
                return !Objects.equals(
                    source.expiredBeforeMicros(), old == null ? null : old.expiredBeforeMicros());
              });
    }

    @Override
    public void onRejected(String reason) {
      host.onRejected.accept(reason);
    }

    @Override
    public NodeMessage.LeaseRequest createLeaseRequest(long requestId, boolean urgent) {
      return new NodeMessage.LeaseRequest(
          requestId,
          settings.nodeId(),
          session.getSelf().incarnation(),
          session.getReceivedEpoch(),
          host.tables.getUsedBytes(),
          congestion.describeStalls(
              Stream.concat(
                      replicas.getSuspects().stream(), links.silence.listSilentPeers().stream())
                  .distinct()
                  .toList()),
          backfillReports.takeBatch(materializer::collectCompletedBackfills),
          urgent,
          session.getPosition().timelineId() == null ? null : session.getPosition());
    }

    @Override
    public void collectStatus(
        RegistryMessage.StatusRequest request, Consumer<NodeStatus> callback) {
      generationComparator.recordArrival(request);
      collectSavedStatus(request, callback);
    }

    private void collectSavedStatus(
        RegistryMessage.StatusRequest request, Consumer<NodeStatus> callback) {
      // The status reports which erasures have been executed, and which retentions are saved.
      SortedMap<Long, Erasure> erasures = session.getImage().erasures();
      long erasureEpoch = erasures.isEmpty() ? 0 : erasures.lastEntry().getValue().epoch();
      long awaitedEpoch = retentionEpoch;
      session
          .getSavedLayout()
          .runWhenSaved(
              Math.max(erasureEpoch, awaitedEpoch),
              () -> {
                if (awaitedEpoch == retentionEpoch) {
                  sampleStatus(request, callback);
                } else {
                  collectSavedStatus(request, callback);
                }
              });
    }

    private void sampleStatus(
        RegistryMessage.StatusRequest request, Consumer<NodeStatus> callback) {
      CoverageSampler sampler = new CoverageSampler(host.loop, session, materializer, request);
      SamplingTasks tasks = new SamplingTasks(host.loop);
      sampler.addSteps(tasks, replicas);

      tasks.runSteps(
          () -> {
            List<NodeStatus.RouteUse> routes =
                request.includeRoutes() ? clients.listRouteUse(request) : List.of();
            callback.accept(
                new StatusCollector(session.getImage(), request, sampler)
                    .collect(replicas, generationComparator.compareGenerations(request), routes)
                    .withSample(
                        SourceSampler.takeSample(session.getImage(), replicas, request.sample())));
          });
    }
  }
}
