package dev.genlock.registry.node;

import dev.genlock.core.heap.RetainedSize;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.VersionRange;
import dev.genlock.core.image.Watermark;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.DeltaHistory;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.ImageTransfers;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.Network;
import dev.genlock.registry.consensus.ConsensusLog;
import dev.genlock.registry.consensus.LogListener;
import dev.genlock.registry.host.Catalog;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.WorkQueue;
import dev.genlock.registry.membership.ProcessRef;
import dev.genlock.registry.migration.LogMigration;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.state.RegistrySnapshot;
import dev.genlock.registry.state.RegistryState;
import dev.genlock.registry.state.Transaction;
import dev.genlock.registry.state.TransactionPart;
import dev.genlock.registry.time.ClockExchange;
import dev.genlock.registry.time.ClusterClock;
import dev.genlock.registry.time.LocalHosts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One registry node: it applies the log, and serves the store nodes while it leads. It runs on one
 * event loop and takes its log, network and clocks as interfaces.
 *
 * <p>A node that the log names as leader first commits one command, which brings its state up to
 * date, and holds the messages that arrive meanwhile. Every other node redirects them.
 */
public final class RegistryNode implements LogListener {
  static final long TICK_NANOS = 50_000_000L;

  /** The deltas may retain values that the image has replaced, up to this part of the heap. */
  private static final int HISTORY_HEAP_DIVISOR = 32;

  private static final Logger LOG = LoggerFactory.getLogger(RegistryNode.class);
  private static final int MAX_HELD_MESSAGE_COUNT = 8192;

  private record HeldMessage(NodeConnection connection, NodeMessage message) {}

  private final RegistryNodeSettings settings;
  private final EventLoop loop;
  private final long startMicros;
  private final long referenceId;
  private final RegistryState state = new RegistryState();
  private final ClusterClock clock;
  private final ClockExchange clockExchange;
  private final Proposer proposer;
  private final TransactionQueue transactions;
  private final DeltaHistory history;
  private final FailureTimes failureTimes;
  private final ImageTransfers transfers;
  private final LeaseGranter leaseGranter;

  private final ConnectedNodes connectedNodes;
  private final VoterDirectory voters;
  private final Catalog catalog;
  private final ConsensusLog log;
  private final RedirectionMonitor redirections = new RedirectionMonitor();
  private final Map<Long, NodeConnection> storeConnections = new TreeMap<>();
  private final ArrayDeque<HeldMessage> heldMessages = new ArrayDeque<>();
  private long connectionCount;
  private @Nullable Address leaderAddress;
  private @Nullable Leader leader;

  /**
   * Not null while all applied entries are of release 0.3.0 or earlier. The state is then empty.
   */
  private @Nullable LogMigration migration;

  private boolean takeoverPending;

  /** True once a leader is named, and the entries that were queued by then are applied. */
  private boolean hasAppliedLog;

  /** Creates a node that also runs its slow work on {@code loop}. */
  public RegistryNode(
      RegistryNodeSettings settings,
      EventLoop loop,
      Network network,
      ConsensusLog log,
      Function<CatalogHost, Catalog> createCatalog) {
    this(settings, loop, _ -> loop::execute, loop::execute, network, log, createCatalog);
  }

  /**
   * Leases wait for {@code imageEncoder}, so it must not share a thread with the catalog's work.
   */
  public RegistryNode(
      RegistryNodeSettings settings,
      EventLoop loop,
      Function<WorkQueue, Executor> getBackgroundExecutor,
      Executor imageEncoder,
      Network network,
      ConsensusLog log,
      Function<CatalogHost, Catalog> createCatalog) {
    this.settings = settings;
    this.loop = loop;
    this.log = log;
    startMicros = loop.getWallTimeMicros();
    referenceId = loop.getRandom().nextLong();
    List<Address> peers = new ArrayList<>(settings.registryAddresses());
    peers.remove(settings.address());
    clock = new ClusterClock(loop, this::describeClockMembers);
    clockExchange = new ClockExchange(loop, network, clock, peers);
    proposer = new Proposer(loop, log, clock);
    transactions =
        new TransactionQueue(
            loop,
            getBackgroundExecutor.apply(WorkQueue.TRANSACTIONS),
            state,
            clock,
            proposer,
            log.getMaxPartBytes());
    history = new DeltaHistory(settings.capabilities().heapBytes() / HISTORY_HEAP_DIVISOR);
    failureTimes = new FailureTimes(loop);
    connectedNodes = new ConnectedNodes(loop);
    transfers =
        new ImageTransfers(
            loop, imageEncoder, () -> connectedNodes.announceEpoch(getImage().epoch()));
    leaseGranter =
        new LeaseGranter(
            state, proposer, history, transfers, clock, () -> leader, this::listWatermarks);
    voters = new VoterDirectory(loop, network, log, settings);
    catalog =
        createCatalog.apply(
            new NodeCatalogHost(
                settings,
                loop,
                getBackgroundExecutor,
                voters,
                state,
                clock,
                proposer,
                transactions,
                connectedNodes,
                () -> leader));
  }

  /** Starts the timers. Thread-safe. */
  public void start() {
    loop.execute(clockExchange::pollPeers);
    loop.execute(voters::pollVoters);
    loop.execute(this::runTick);
  }

  /** Returns the image after the last applied entry. */
  public ClusterImage getImage() {
    return state.getImage();
  }

  public RegistryState getState() {
    return state;
  }

  /** Returns true if this node serves the store nodes. */
  public boolean isLeading() {
    return leader != null;
  }

  /**
   * Returns true if this node leads, waits only for a first store node, or follows a leader and
   * could take over from it.
   */
  public boolean isReady() {
    return isLeading()
        || (isSoleLeader() && !clock.isKnown() && storeConnections.isEmpty())
        || (leaderAddress != null
            && !isNamedLeader()
            && clock.isKnown()
            && !state.getClusterId().isEmpty());
  }

  /** Returns the handler of a connection to the service address. */
  public FrameHandler accept(Connection connection) {
    NodeConnection nodeConnection = new NodeConnection(connection, connectionCount++);
    return new FrameHandler() {
      @Override
      public void onFrame(byte[] buffer, int offset, int length) {
        if (buffer[offset] == FrameType.REGISTRY_CLOCK) {
          clockExchange.answerRequest(connection, buffer, offset, length);
        } else if (!nodeConnection.isClosed()) {
          storeConnections.put(nodeConnection.getSerialNumber(), nodeConnection);
          handleMessage(
              nodeConnection, MessageCodec.decodeFrame(buffer, offset, length, NodeMessage.class));
        }
      }

      @Override
      public void onClosed() {
        nodeConnection.markClosed();
        storeConnections.remove(nodeConnection.getSerialNumber());
        ProcessRef process = nodeConnection.getProcess();
        if (connectedNodes.unbind(nodeConnection) && leader != null && process != null) {
          leader.onDisconnected(process);
        }
      }
    };
  }

  @Override
  public void apply(byte[] bytes) {
    if (LogMigration.hasOldFormat(bytes)) {
      applyOldEntry(bytes);
      return;
    }
    LogEntry entry = LogEntry.decode(bytes);
    finishMigration();
    TransactionPart part = entry.part();
    Transaction.Result result = state.applyEntry(entry, transactions.findResult(part));
    checkClusterVersion();
    clock.observeCommittedTime(state.getClusterTimeMicros());
    if (result != null) {
      result.imageChanges().forEach(change -> recordImageChange(change.previous(), change.delta()));
    }
    if (part != null) {
      transactions.onPartApplied(part, result != null);
    }
    // A deposed leader can be elected again before it has noticed the change.
    if (!proposer.isOwnEntry(entry)) {
      connectedNodes.recordOtherLeader(getImage().epoch());
    }
    proposer.onApplied(entry);
  }

  private List<Watermark> listWatermarks() {
    return catalog.listWatermarks();
  }

  /**
   * Applies {@code bytes}, an entry of an earlier release, to the migration. It is ignored after
   * the conversion; the node that proposed it stops before it could apply it.
   */
  private void applyOldEntry(byte[] bytes) {
    if (state.getCurrent().sequence() == 0) {
      migration = migration == null ? new LogMigration() : migration;
      migration.applyEntry(bytes);
    }
  }

  /** Converts the state if all applied entries are old. A salvage calls it at the end of a log. */
  public void finishMigration() {
    if (migration != null) {
      RegistrySnapshot converted = migration.convertState();
      migration = null;
      installState(converted);
      LOG.info("Converted the state of an earlier release at epoch {}", getImage().epoch());
      log.requestSnapshot();
    }
  }

  private void recordImageChange(ClusterImage previous, ImageDelta delta) {
    history.record(delta, RetainedSize.measureBytes(delta), transfers.getOldestEpoch());
    failureTimes.recordDelta(delta);
    catalog.onImageChanged(previous, delta);
    if (leader != null) {
      connectedNodes.sendToDelegates(
          getImage(), new ImageTransfer(List.of(delta), state.getTimelines().findCurrentId()));
      connectedNodes.announceEpoch(delta.epoch());
      delta.nodes().updated().stream()
          .filter(node -> node.incarnation() == delta.epoch())
          .forEach(node -> connectedNodes.forgetProcess(node.id()));
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return migration != null ? migration.captureSnapshot() : state.captureSnapshot()::encode;
  }

  @Override
  public Runnable decodeSnapshot(byte[] bytes) {
    if (LogMigration.hasOldFormat(bytes)) {
      LogMigration continued = LogMigration.fromSnapshot(bytes);
      return () -> migration = continued;
    }
    RegistrySnapshot snapshot = RegistrySnapshot.decode(bytes);
    return () -> {
      migration = null;
      installState(snapshot);
      // The snapshot may include the transaction, which must then not be executed again.
      transactions.failTransaction();
    };
  }

  private void installState(RegistrySnapshot snapshot) {
    state.installSnapshot(snapshot);
    checkClusterVersion();
    clock.observeCommittedTime(state.getClusterTimeMicros());
    connectedNodes.recordOtherLeader(getImage().epoch());
    history.clear();
    failureTimes.clear();
    catalog.onSnapshotInstalled();
  }

  /** Queues {@code command} if this node leads, and reports no outcome. Thread-safe. */
  public void submitCommand(Command command) {
    loop.execute(
        () -> {
          if (leader != null) {
            transactions.submit(command, _ -> {}, _ -> {});
          }
        });
  }

  @Override
  public void onLeaderChanged(@Nullable Address newLeaderAddress) {
    if (Objects.equals(leaderAddress, newLeaderAddress)) {
      return;
    }
    leaderAddress = newLeaderAddress;
    loop.execute(() -> hasAppliedLog = newLeaderAddress != null);
    redirections.handleLeaderChange();
    if (isNamedLeader()) {
      startTakeover();
      return;
    }
    heldMessages.clear();
    transactions.failAll();
    proposer.failAll();
    if (leader != null) {
      LOG.info("Stopped leading at epoch {}", getImage().epoch());
      Leader deposed = leader;
      leader = null;
      deposed.close();
      catalog.onLeadershipChanged(false);
    }
    for (NodeConnection connection : List.copyOf(storeConnections.values())) {
      connection.send(new RegistryMessage.NotLeader(leaderAddress));
    }
  }

  /** The cluster may have had a version below the supported ones before this process started. */
  private void checkClusterVersion() {
    int version = Math.max(getImage().clusterVersion(), ClusterVersion.RELEASE_0_4_1);
    VersionRange supported = settings.capabilities().clusterVersions();
    if (version > supported.max()
        || (version < supported.min() && state.getClusterTimeMicros() > startMicros)) {
      throw new IllegalStateException(
          settings.capabilities().describeMismatch("registry node " + settings.address(), version));
    }
  }

  private boolean isSoleLeader() {
    return settings.registryAddresses().size() == 1 && isNamedLeader();
  }

  private ClusterClock.Members describeClockMembers() {
    return new ClusterClock.Members(
        settings.registryAddresses().size(),
        getImage().nodes().size(),
        createLocalHosts().listOtherHosts(),
        hasAppliedLog);
  }

  private LocalHosts createLocalHosts() {
    return new LocalHosts(
        settings.address().host(),
        settings.registryAddresses(),
        getImage().nodes().values(),
        state.getCurrent().metadata().localHosts());
  }

  private void saveLocalHosts(Leader current) {
    LocalHosts hosts = createLocalHosts();
    List<String> currentHosts = hosts.listCurrentHosts(clock);
    if (!currentHosts.equals(hosts.savedHosts())) {
      current.submitUnlessPending(new Command.SetLocalHosts(currentHosts));
    }
  }

  /**
   * Returns whether to read the wall clock of the sender of {@code message}. No process can
   * register while the time is unconfirmed, so then each counts.
   */
  private boolean isClockSource(NodeMessage message) {
    return switch (message) {
      case NodeMessage.LeaseRequest request -> {
        NodeInfo node = getImage().nodes().get(request.nodeId());
        yield !clock.confirmTime() || (node != null && node.incarnation() == request.incarnation());
      }
      // A store node without a timeline reads the history before it registers.
      case NodeMessage.Register _, NodeMessage.AdminCall _ -> !clock.confirmTime();

      default -> false;
    };
  }

  private boolean isNamedLeader() {
    return settings.address().equals(leaderAddress);
  }

  private void runTick() {
    loop.schedule(TICK_NANOS, this::runTick);
    proposer.appendHeldEntries();
    transactions.runTick();
    transfers.removeIdleTransfers();

    if (leader != null) {
      saveLocalHosts(leader);
      leader.runTick();
    } else if (isNamedLeader()) {
      startTakeover();
    } else if (redirections.tryStartElection(getImage(), loop.getNanoTime()) && isReady()) {
      LOG.warn(
          "Most store nodes get no answer from the registry leader {}; starting an election",
          leaderAddress);
      log.startElection();
    }
  }

  private void startTakeover() {
    if (!clock.isKnown()) {
      clock.adjust();
    }
    if (!isNamedLeader() || takeoverPending || !clock.isKnown()) {
      return;
    }
    if (migration != null) {
      // The old release can open the log until this node appends to it.
      migration.checkConversion();
    }
    takeoverPending = true;
    transactions.submit(
        new Command.Initialize(
            HexFormat.of().toHexDigits(loop.getRandom().nextLong()),
            settings.replicationFactor(),
            settings.capabilities().clusterVersions().max()),
        _ -> finishTakeover(),
        _ -> takeoverPending = false);
  }

  private void finishTakeover() {
    takeoverPending = false;
    LOG.info("Leading cluster {} from epoch {}", state.getClusterId(), getImage().epoch());
    if (state.getReplicationFactor() != settings.replicationFactor()) {
      LOG.warn(
          "Ignoring replication factor {}: the cluster was created with {}",
          settings.replicationFactor(),
          state.getReplicationFactor());
    }
    leader =
        new Leader(
            loop,
            state,
            proposer,
            transactions,
            connectedNodes,
            catalog,
            settings.replacementDelay(),
            failureTimes.getFailedDurationsNanos());
    catalog.onLeadershipChanged(true);
    while (!heldMessages.isEmpty()) {
      HeldMessage held = heldMessages.removeFirst();
      handleMessage(held.connection, held.message);
    }
  }

  private void handleMessage(NodeConnection connection, NodeMessage message) {
    if (clock.needsStoreClocks()
        && (isNamedLeader() || !clock.isKnown())
        && isClockSource(message)) {
      connection.send(new RegistryMessage.WallTimeQuery(loop.getNanoTime()));
    }
    switch (message) {
      case NodeMessage.WallTimeReply reply ->
          clock.recordStoreReading(
              reply.nodeId(), reply.sentNanos(), reply.timeNanos(), reply.wallTimeMicros());
      case NodeMessage.ClockQuery query -> connection.send(createClockReply(query));
      case NodeMessage.CapabilitiesQuery _ ->
          connection.send(new RegistryMessage.CapabilitiesReport(settings.capabilities()));
      default -> handleLeaderMessage(connection, message);
    }
  }

  /** After a suspension, this is another clock, because nodes extrapolate the earlier one. */
  private RegistryMessage.ClockReply createClockReply(NodeMessage.ClockQuery query) {
    // The time is read first, so that the earlier clock never shows one from after the suspension.
    long timeNanos = loop.getNanoTime();
    return new RegistryMessage.ClockReply(
        query.sentNanos(), referenceId + loop.getSuspendedNanos(), timeNanos, isNamedLeader());
  }

  private void handleLeaderMessage(NodeConnection connection, NodeMessage message) {
    if (leader == null) {
      if (message instanceof NodeMessage.DelegateReport) {
        return;
      }
      if (!isNamedLeader()) {
        connection.send(new RegistryMessage.NotLeader(leaderAddress));
        switch (message) {
          case NodeMessage.Register request ->
              redirections.recordRedirection(request.nodeId(), loop.getNanoTime());
          case NodeMessage.LeaseRequest request ->
              redirections.recordRedirection(request.nodeId(), loop.getNanoTime());
          default -> {}
        }
      } else if (heldMessages.size() < MAX_HELD_MESSAGE_COUNT) {
        heldMessages.addLast(new HeldMessage(connection, message));
      }
      return;
    }
    switch (message) {
      case NodeMessage.Register request -> leader.onRegister(connection, request);
      case NodeMessage.LeaseRequest request -> {
        leaseGranter.requestLease(connection, request);
        connection.announceVoters(voters.listVoters());
        if (leader.onHeartbeat(connection, request) && !request.completedBackfills().isEmpty()) {
          catalog.onBackfillsCompleted(request.nodeId(), request.completedBackfills());
        }
      }
      case NodeMessage.WorkFailed failure -> catalog.onWorkFailed(failure);
      case NodeMessage.ImagePartRequest request -> transfers.sendPart(connection::send, request);
      case NodeMessage.ProposeRoster proposal -> leader.onProposal(proposal);
      case NodeMessage.ReshardReady ready -> leader.onReshardReady(ready);
      case NodeMessage.SealProgress progress -> leader.getPlanner().recordSealProgress(progress);
      case NodeMessage.DelegateReport report -> leader.onDelegateReport(connection, report);
      case NodeMessage.DelegateQuery _,
          NodeMessage.ManifestQuery _,
          NodeMessage.ClockQuery _,
          NodeMessage.WallTimeReply _,
          NodeMessage.CapabilitiesQuery _ -> {}
      case NodeMessage.DataVersionReady ready -> catalog.onDataVersionReady(ready);
      case NodeMessage.StatusReply reply -> connectedNodes.onStatusReply(connection, reply);
      case NodeMessage.AdminCall call ->
          catalog.handleAdminRequest(
              call.request(), reply -> connection.sendAdminResult(call.requestId(), reply));
      case NodeMessage.Stopped stopped -> leader.onStopped(stopped);
      case NodeMessage.SlowNode report -> leader.onSlowNode(report);
      case NodeMessage.EpochAcknowledgement ack -> leader.onEpochAcknowledged(ack);
    }
  }

  /** Returns {@link ClusterClock#UNKNOWN} until enough clocks have agreed. */
  public long getClusterTimeMicros() {
    return clock.getTimeMicros();
  }
}
