package dev.genlock.store.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeMessage.CompletedBackfill;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.congestion.CongestionController;
import dev.genlock.store.congestion.SlownessReporter;
import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.lease.BackfillReportQueue;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.lease.SessionMirror;
import dev.genlock.store.materialization.generation.TransformCompiler;
import dev.genlock.store.materialization.write.NodeMemory;
import dev.genlock.store.materialization.write.WorkerPool;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage;
import dev.genlock.store.replication.ReplicaContext;
import dev.genlock.store.replication.RoundTrip;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.scheduling.SpareCpuMeter;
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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/**
 * One incarnation of a store node. The node loop owns the lease, the routes and the links to peers.
 * Each shard loop owns the replicas of a {@link ShardGroup}, and reads run on further loops. The
 * host supplies the clock, network, disk and memory, binds the two ports, and ends the node by
 * stopping its loops.
 */
public final class StoreNode {

  private final StoreNodeSettings settings;
  private final Host host;
  private final RegistrySession session;
  private final CongestionController congestion;
  private final SlownessReporter slowness;
  private final PeerLinks links;
  private final NodeMemory memory;
  private final DiskBudget diskBudget;
  private final ShardGroups groups;

  /** The session as clients see it: an image takes effect here once every group has followed it. */
  private final SessionMirror servedSession;

  private final RequestProxy proxy;
  private final ClientService clients;
  private final BackfillReportQueue backfillReports = new BackfillReportQueue();

  private final EpochAcknowledger acknowledger;

  private DoubleSupplier spareCpuMeter = () -> 0;
  private Runnable onImage = () -> {};
  private boolean isCollectingBackfills;
  private volatile boolean isWarmingUp;

  /**
   * The environment of a node.
   *
   * @param loop the node loop
   * @param disk runs the callbacks of each shard on the loop that {@link Handoff#getLoopIndex}
   *     gives
   * @param imageDecoder decodes large images. Leases wait for it, so it must do nothing else.
   * @param onRejected told, on the loop, that the registry requires this process to stop
   */
  public record Host(
      EventLoop loop,
      Executor imageDecoder,
      Network network,
      ShardDisk disk,
      List<ShardLoop> shardLoops,
      TransformCompiler compiler,
      MeterRegistry meterRegistry,
      Consumer<String> onRejected) {}

  /**
   * The environment of one {@link ShardGroup}.
   *
   * @param loop may be the node loop, if the node has no other group
   * @param tables shares its readers with those of the other groups
   */
  public record ShardLoop(
      EventLoop loop, TableFactory tables, RowFileIo rowFiles, WorkerPool workers) {}

  /** Must be called on the node loop. */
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
    diskBudget = new DiskBudget(settings.nodeId(), host.disk);
    memory = new NodeMemory(settings.nodeId(), settings.memoryLimitBytes(), diskBudget);
    groups =
        new ShardGroups(
            new ShardGroup.Shared(
                settings,
                host,
                session,
                links,
                congestion.entryBudget,
                memory,
                diskBudget,
                new SharedCompiler(host.compiler)));
    slowness = new SlownessReporter(host.loop, session, links, diskBudget::isExhausted);
    servedSession = new SessionMirror(session, host.loop, Runnable::run, groups::runInOrder);
    acknowledger = new EpochAcknowledger(servedSession);
    proxy = new RequestProxy(host.loop, session, links::send);
    clients =
        new ClientService(
            host.loop,
            servedSession,
            groups.listServices(),
            host.shardLoops.getFirst().tables,
            congestion.replyBudget,
            proxy,
            host.meterRegistry);
  }

  /** Loads the disk on all shard loops, and then registers. Must be called on the node loop. */
  public void start() {
    start(RegistryPosition.NONE, () -> {});
  }

  /**
   * As {@link #start()}, for a disk that has followed the registry up to {@code savedPosition}.
   * {@code beforeRegistration} runs after the disk is loaded, and may block.
   */
  public void start(RegistryPosition savedPosition, Runnable beforeRegistration) {
    groups.recover(
        () -> {
          beforeRegistration.run();
          session.start(savedPosition);
          congestion.start();
          tick();
        });
  }

  /**
   * While it warms up, the node copies its shards but does not become their reader. That ends early
   * if the commits of a shard need it, as after a restart of all nodes. Must be called on the node
   * loop.
   */
  public void setWarmingUp(boolean newIsWarmingUp) {
    isWarmingUp = newIsWarmingUp;
    groups.runOnAll(group -> group.setWarmingUp(newIsWarmingUp));
  }

  /** Thread-safe. */
  public boolean isWarmingUp() {
    return isWarmingUp;
  }

  /**
   * Returns whether this process has caught up in every shard of which it is a voter. Thread-safe.
   */
  public boolean hasAllReplicas() {
    Roster.Reader self = session.getSelf();
    return getImage().rosters().values().stream()
        .filter(roster -> roster.findVoter(self.nodeId()) != null)
        .allMatch(
            roster ->
                roster.durable().contains(self.nodeId())
                    && roster.hasReader(self.nodeId(), self.incarnation()));
  }

  /** Returns the memory of all tables. Thread-safe. */
  public long getTableBytes() {
    return memory.getUsedBytes();
  }

  /** See {@link DiskBudget#getRequiredBytes}. Thread-safe. */
  public long getRequiredDiskBytes() {
    return diskBudget.getRequiredBytes();
  }

  /** Thread-safe. */
  public void setFrameBudget(FrameBudget budget) {
    host.loop.execute(() -> links.setBudget(budget));
  }

  /** Thread-safe. */
  public FrameBudget getFrameBudget() {
    return links.getBudget();
  }

  public ClientService getClientService() {
    return clients;
  }

  /** Returns the handler of a connection to the client port, which may belong to any loop. */
  public FrameHandler acceptClient(Connection connection) {
    return clients.accept(connection);
  }

  /** Returns the handler of a connection to the peer port, which belongs to the node loop. */
  public FrameHandler acceptPeer(Connection connection) {
    return new PeerPortHandler(connection, session, links.createHandler(connection));
  }

  private void handlePeerMessage(Roster.Reader sender, PeerMessage message) {
    switch (message) {
      case PeerMessage.ProxyRequest request ->
          ProxiedConnection.answerRequest(clients, links, sender, request.frame());
      case PeerMessage.ProxyReply reply -> proxy.handleReply(reply);
      default -> groups.deliverMessage(sender, message);
    }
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

  /** {@code meter} is a {@link SpareCpuMeter}. Without one, the node always counts as busy. */
  public void setSpareCpuMeter(DoubleSupplier meter) {
    spareCpuMeter = meter;
  }

  /** {@code listener} runs on the node loop before the node follows a new image. */
  public void setImageListener(Runnable listener) {
    onImage = listener;
  }

  /**
   * {@code saver} saves the present image's layout, and then runs its argument on the node loop.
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

  private void tick() {
    host.loop.schedule(ReplicaContext.TICK_NANOS, this::tick);
    links.setSpareCpu(spareCpuMeter.getAsDouble());
    slowness.tick(groups.listReports());
    groups.tick(slowness);
    groups.listReports().forEach(report -> report.awaitedIds().forEach(links.silence::awaitReply));
    proxy.tick();
    links.tick();
    links.silence.tick(session.getImage(), settings.nodeId());
  }

  /** The reports of a separate shard loop miss the present lease request, so another follows. */
  private void collectCompletedBackfills() {
    if (isCollectingBackfills) {
      return;
    }
    isCollectingBackfills = true;
    groups.<List<CompletedBackfill>>queryAll(
        (group, answer) -> answer.accept(group.collectCompletedBackfills()),
        reportsByLoop -> {
          isCollectingBackfills = false;
          reportsByLoop.forEach(backfillReports::addReports);
          boolean isInline = host.shardLoops.getFirst().loop.equals(host.loop);
          if (!isInline && reportsByLoop.stream().anyMatch(reports -> !reports.isEmpty())) {
            session.renewSoon();
          }
        });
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
      if (isWarmingUp
          && session.getImage().rosters().values().stream().anyMatch(this::isDurableMember)) {
        setWarmingUp(false);
      }
      if (!deltas.isEmpty()) {
        onImage.run();
        links.updateImage(session.getImage(), deltas);
      }
      SessionMirror.State state = SessionMirror.State.copyFrom(session);
      groups.updateLease(
          state,
          deltas,
          !deltas.isEmpty() || clients.getView().awaitsRecovery(),
          shards -> {
            BooleanSupplier step =
                clients.startLeaseUpdate(
                    state.image(), deltas, shards, () -> servedSession.update(state));
            return () -> {
              boolean isFinished = step.getAsBoolean();
              if (isFinished && !deltas.isEmpty()) {
                acknowledger.handleImage();
              }
              return isFinished;
            };
          });
    }

    private boolean isDurableMember(Roster roster) {
      return roster.durable().contains(settings.nodeId());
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
          memory.getUsedBytes(),
          congestion.describeStalls(
              Stream.concat(
                      groups.listReports().stream().flatMap(report -> report.suspectIds().stream()),
                      links.silence.listSilentPeers().stream())
                  .distinct()
                  .toList()),
          backfillReports.takeBatch(StoreNode.this::collectCompletedBackfills),
          urgent,
          session.getPosition().timelineId() == null ? null : session.getPosition());
    }

    @Override
    public void collectStatus(
        RegistryMessage.StatusRequest request, Consumer<NodeStatus> callback) {
      groups.runOnAll(group -> group.recordStatusRequest(request));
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
      groups.<NodeStatus>queryAll(
          (group, answer) -> group.sampleStatus(request, answer),
          parts ->
              groups.runInOrder(
                  () ->
                      callback.accept(
                          StatusCollector.mergeStatuses(
                              parts, session.getImage(), clients.listRouteUse(request)))));
    }
  }
}
