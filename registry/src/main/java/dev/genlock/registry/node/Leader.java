package dev.genlock.registry.node;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.host.Catalog;
import dev.genlock.registry.membership.DelegateTerms;
import dev.genlock.registry.membership.FailureDetector;
import dev.genlock.registry.membership.NodeDirectory;
import dev.genlock.registry.membership.ProcessRef;
import dev.genlock.registry.placement.PlacementPlanner;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.placement.TargetChanges;
import dev.genlock.registry.roster.MemberHealth;
import dev.genlock.registry.roster.RosterEdit;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.RegistryState;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The duties of one period of leadership: it turns heartbeats, registrations and proposals into
 * commands, with at most one command of each kind pending. It holds no state that must survive.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /** A longer gap between ticks is a pause of this process, in which it observed nothing. */
  private static final long MAX_TICK_GAP_NANOS = 2 * RegistryNode.TICK_NANOS;

  /** The time in which a failed node that has returned finds a new leader. */
  private static final long CONTACT_DELAY_NANOS = 3_000_000_000L;

  private static final long FENCE_LOG_INTERVAL_NANOS = 1_000_000_000L;
  private static final long FENCE_POLL_NANOS = 5_000_000L;
  private static final int MAX_NAME_LENGTH = 255;

  /** Bounds the time for which one command delays the others. */
  private static final int MAX_BATCH_SIZE = 1000;

  /** Every node applies every epoch, so joins are batched for one tick per this many nodes. */
  private static final int NODES_PER_BATCHING_TICK = 100;

  private record Registration(NodeConnection connection, NodeMessage.Register request) {}

  private final EventLoop loop;
  private final RegistryState state;
  private final Proposer proposer;
  private final TransactionQueue transactions;
  private final Catalog catalog;
  private final ConnectedNodes connectedNodes;
  private final long replacementDelayNanos;

  /** For how long each node that has stayed failed had been so when this leadership began. */
  private final Map<String, Long> earlierFailedNanosByNodeId;

  private final FailureDetector detector = new FailureDetector();
  private final EpochAcknowledgements acknowledgements = new EpochAcknowledgements();
  private final EpochFence fence;
  private final ReaderFencer readerFencer;
  private final PlacementPlanner planner;
  private final Map<String, Registration> registrations = new TreeMap<>();
  private final ProposalQueue proposals = new ProposalQueue();
  private final Set<String> pendingCommandKinds = new HashSet<>();
  private long tickNanos;
  private long fenceLoggedNanos;
  private long pledgeSeenNanos;

  /** The ticks until registrations and proposals are submitted again. */
  private int batchingTickCount;

  private boolean flushScheduled;
  private boolean fencePollScheduled;
  private boolean closed;
  private long delegatesChosenEpoch;
  private List<DelegateTerm.Member> chosenDelegates = List.of();

  Leader(
      EventLoop loop,
      RegistryState state,
      Proposer proposer,
      TransactionQueue transactions,
      ConnectedNodes connectedNodes,
      Catalog catalog,
      Duration replacementDelay,
      Map<String, Long> earlierFailedNanosByNodeId) {
    this.earlierFailedNanosByNodeId = new HashMap<>(earlierFailedNanosByNodeId);
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.transactions = transactions;
    this.catalog = catalog;
    this.connectedNodes = connectedNodes;
    this.replacementDelayNanos = replacementDelay.toNanos();
    this.planner =
        new PlacementPlanner(
            loop,
            connectedNodes::requestStatus,
            connectedNodes::getMemoryUsedBytes,
            () -> state.getNodeDirectory().getMinHeapBytes(state.getImage().nodes().keySet()),
            catalog::getReservedBytes);
    fence = new EpochFence(loop, state);
    readerFencer = new ReaderFencer(loop, fence);
    connectedNodes.clearMemoryUse();
    this.tickNanos = loop.getNanoTime();
    fenceLoggedNanos = tickNanos;
    pledgeSeenNanos = tickNanos - LeaseTimes.LEASE_NANOS;
  }

  /** Runs the periodic duties. */
  void runTick() {
    long elapsedNanos = loop.getNanoTime() - tickNanos;
    tickNanos += elapsedNanos;
    batchingTickCount = Math.max(0, batchingTickCount - 1);
    ClusterImage image = state.getImage();
    if (!proposer.isStalled() && !detector.isIsolated(image)) {
      detector.advanceTime(Math.min(elapsedNanos, MAX_TICK_GAP_NANOS));
    }
    earlierFailedNanosByNodeId.keySet().removeIf(image::isLive);
    updateLiveness();
    advanceFence(image);
    updateDelegates(image);
    clearFencedReaders();
    if (!isPending(Command.ChangeShards.class)) {
      submitReshardStep(planner.planReshardStart(image));
    }
    // Shards whose reshard is about to start must not be moved first.
    if (!isPending(Command.SetTargets.class) && !isPending(Command.ChangeShards.class)) {
      TargetChanges planned = planner.planChanges(image, this::isLost);
      if (!planned.isEmpty()) {
        submit(
            new Command.SetTargets(
                planned.changes().stream().limit(MAX_BATCH_SIZE).toList(),
                planned.cacheChanges().stream().limit(MAX_BATCH_SIZE).toList()));
      }
    }
    if (!isPending(Command.SetCells.class)) {
      var cellChanges = planner.planCells(image, this::isLost, catalog::listPreparedRoutes);
      if (cellChanges != null) {
        submit(new Command.SetCells(cellChanges));
      }
    }
    flushRequests();
  }

  /** Ends this period of leadership. */
  void close() {
    closed = true;
    fence.failWaiters(Proposer.createCommitFailure());
  }

  /** Logs the fenced epoch at once if writes wait for it, and otherwise at a low rate. */
  private void advanceFence(ClusterImage image) {
    fence.advanceEpochs();
    long epoch = fence.getFencedEpoch();
    if (epoch > state.getFencedEpoch()
        && (tickNanos - fenceLoggedNanos >= FENCE_LOG_INTERVAL_NANOS
            || readerFencer.hasDepartureUpTo(image, epoch))) {
      fenceLoggedNanos = tickNanos;
      submitUnlessPending(new Command.AdvanceFence(epoch));
    }
  }

  /**
   * Starts a term for other members, or to end the pledges. That waits until the earlier terms can
   * extend no lease, so that their number stays small.
   */
  private void updateDelegates(ClusterImage image) {
    if (delegatesChosenEpoch != image.epoch()) {
      delegatesChosenEpoch = image.epoch();
      chosenDelegates = DelegateTerms.chooseMembers(image, state.getReplicationFactor());
    }
    DelegateTerm term = image.getDelegateTerm();
    if (fence.getConfirmedEpoch() < term.firstEpoch()) {
      return;
    }
    boolean endsPledges = false;
    if (fence.hasPledgedMember(term)) {
      // Pledges that return at once come from a slow registry, and would return in every term.
      endsPledges =
          tickNanos - pledgeSeenNanos > LeaseTimes.LEASE_NANOS || fence.hasNeedlessPledge(term);
      pledgeSeenNanos = tickNanos;
    }
    if (endsPledges || !chosenDelegates.equals(term.members())) {
      submitUnlessPending(new Command.StartDelegateTerm(chosenDelegates));
    }
  }

  /** Writes wait for the fence, so its end is polled more often than the tick. */
  private void clearFencedReaders() {
    Command clear = readerFencer.createClearCommand(state.getImage());
    if (clear != null) {
      submitUnlessPending(clear);
    } else if (readerFencer.hasFailedReaders(state.getImage()) && !fencePollScheduled) {
      fencePollScheduled = true;
      loop.schedule(
          FENCE_POLL_NANOS,
          () -> {
            fencePollScheduled = false;
            if (!closed) {
              clearFencedReaders();
            }
          });
    }
  }

  void recordGrant(Roster.Reader process) {
    readerFencer.recordGrant(process, state.getImage());
  }

  /** Only a grant shows that the epochs of {@code connection} are from this registry's history. */
  void onDelegateReport(NodeConnection connection, NodeMessage.DelegateReport report) {
    if (!connection.isNew()) {
      fence.recordReport(report);
    }
  }

  EpochFence getFence() {
    return fence;
  }

  private void updateLiveness() {
    FailureDetector.Verdict verdict = detector.evaluate(state.getImage());
    if (!verdict.isEmpty() && !isPending(Command.SetLiveness.class)) {
      LOG.info("Store nodes failed: {}; returned: {}", verdict.failed(), verdict.returned());
      submit(new Command.SetLiveness(verdict.failed(), verdict.returned()));
    }
  }

  private void submitReshardStep(@Nullable ReshardStep step) {
    if (step != null) {
      LOG.info("Resharding: {}", step);
      submit(new Command.ChangeShards(step));
    }
  }

  private boolean isLost(NodeInfo node) {
    long observedNanos = detector.getFailedDurationNanos(node);
    long earlierNanos =
        observedNanos < CONTACT_DELAY_NANOS
            ? 0
            : earlierFailedNanosByNodeId.getOrDefault(node.id(), 0L);
    return observedNanos + earlierNanos >= replacementDelayNanos;
  }

  /** Returns true if the request came from the current process of a registered node. */
  boolean onHeartbeat(NodeConnection connection, NodeMessage.LeaseRequest request) {
    NodeInfo node = findNode(new ProcessRef(request.nodeId(), request.incarnation()));
    if (node == null || connection.isClosed()) {
      return false;
    }
    connectedNodes.bind(node, connection);
    if (connectedNodes.tryRecordHeartbeat(request)) {
      detector.onHeartbeat(node, request.stalls());
    }
    return true;
  }

  void onDisconnected(ProcessRef process) {
    NodeInfo node = findNode(process);
    if (node != null) {
      detector.onDisconnected(node);
    }
  }

  void onStopped(NodeMessage.Stopped message) {
    NodeInfo node = findNode(new ProcessRef(message.nodeId(), message.incarnation()));
    if (node != null) {
      LOG.info("Store node {} stopped: {}", node.id(), message.reason());
      detector.onStopped(node);
    }
  }

  void onSlowNode(NodeMessage.SlowNode report) {
    detector.onSlowNode(report);
  }

  /** Returns why a store node that reaches the registry is slow or excluded, or null. */
  @Nullable String describeProblem(String nodeId) {
    return detector.describeProblem(nodeId);
  }

  void onEpochAcknowledged(NodeMessage.EpochAcknowledgement message) {
    if (findNode(new ProcessRef(message.nodeId(), message.incarnation())) != null) {
      acknowledgements.record(message);
      scheduleFlush();
    }
  }

  void submitUnlessPending(Command command) {
    if (!isPending(command.getClass())) {
      submit(command);
    }
  }

  PlacementPlanner getPlanner() {
    return planner;
  }

  void onReshardReady(NodeMessage.ReshardReady message) {
    planner.recordReshardReady(message);
    scheduleFlush();
  }

  void onProposal(NodeMessage.ProposeRoster proposal) {
    proposals.add(proposal, state.getImage(), loop.getNanoTime());
    scheduleFlush();
  }

  void onRegister(NodeConnection connection, NodeMessage.Register request) {
    String rejection = findRejection(request);
    if (rejection != null) {
      connection.send(new RegistryMessage.Rejected(rejection));
      return;
    }
    detector.onRegistration();
    Registration registration = new Registration(connection, request);
    if (answerIfRegistered(registration)) {
      return;
    }
    NodeInfo previous = state.getImage().nodes().get(request.nodeId());
    if (previous != null) {
      detector.onSuccessorStarted(previous);
    }
    registrations.put(request.nodeId(), registration);
    if (!proposer.isStalled()) {
      // The registration may wait for seconds. Without an answer the node would turn to the
      // followers, which take that for a failure of this leader.
      connection.send(new RegistryMessage.EpochNotice(0));
    }
    scheduleFlush();
  }

  private @Nullable String findRejection(NodeMessage.Register request) {
    if (request.clusterId() != null && !request.clusterId().equals(state.getClusterId())) {
      return "the disk of node %s belongs to cluster %s, but this registry runs cluster %s"
          .formatted(request.nodeId(), request.clusterId(), state.getClusterId());
    }
    NodeCapabilities capabilities = Objects.requireNonNull(request.capabilities());
    int clusterVersion = state.getImage().clusterVersion();
    if (!capabilities.clusterVersions().contains(clusterVersion)) {
      return capabilities.describeMismatch("store node " + request.nodeId(), clusterVersion);
    }
    for (String name : Arrays.asList(request.nodeId(), request.diskId(), request.zone())) {
      if (name == null || name.length() > MAX_NAME_LENGTH) {
        return "node id, disk id and zone must have at most %d characters, but one is %s"
            .formatted(MAX_NAME_LENGTH, GenlockException.formatValue(name));
      }
    }
    // Under another id the node would delete its replicas, as no roster names it.
    SortedSet<String> ownerIds = findDiskOwners(request.diskId());
    if (!ownerIds.isEmpty() && !ownerIds.contains(request.nodeId())) {
      return "the data directory of node %s holds the replicas of node %s; start it with --id %2$s, or with its own --data-dir"
          .formatted(request.nodeId(), ownerIds.getFirst());
    }
    Map<String, NodeInfo> nodes = state.getImage().nodes();
    if (nodes.size() >= NodeDirectory.MAX_NODE_COUNT && !nodes.containsKey(request.nodeId())) {
      return "the cluster has reached its limit of "
          + NodeDirectory.MAX_NODE_COUNT
          + " store nodes";
    }
    return null;
  }

  /** Returns the ids under which the rosters record the disk. */
  private SortedSet<String> findDiskOwners(String diskId) {
    return state.getImage().rosters().values().stream()
        .flatMap(roster -> roster.voters().stream())
        .filter(voter -> voter.diskId().equals(diskId))
        .map(Roster.Voter::nodeId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean answerIfRegistered(Registration registration) {
    NodeMessage.Register request = registration.request;
    if (!state.getNodeDirectory().wasRegistered(request)) {
      return false;
    }
    NodeInfo node = state.getImage().nodes().get(request.nodeId());
    registration.connection.send(
        node != null && state.getNodeDirectory().isCurrent(request)
            ? new RegistryMessage.Registered(state.getClusterId(), node.incarnation())
            : new RegistryMessage.Rejected(
                "this process of node " + request.nodeId() + " was superseded or removed"));
    return true;
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(this::flushRequests);
    }
  }

  /**
   * Submits what writes or nodes wait for, without waiting for a tick, each kind as one command.
   */
  private void flushRequests() {
    flushScheduled = false;
    if (!isPending(Command.ClearFailedReaders.class)) {
      Command clear = acknowledgements.createClearCommand(state.getImage());
      if (clear != null) {
        submit(clear);
      }
    }
    if (!isPending(Command.ChangeShards.class)) {
      submitReshardStep(
          planner.planReshardAdvance(
              state.getImage(),
              fence.getFencedEpoch(),
              acknowledgements::hasAcknowledged,
              keyspace -> catalog.tryRecordSealedShards(keyspace, this::scheduleFlush)));
    }
    registrations
        .values()
        .removeIf(waiting -> waiting.connection.isClosed() || answerIfRegistered(waiting));
    if (batchingTickCount == 0) {
      submitJoins();
    }
  }

  private void submitJoins() {
    MemberHealth health = new MemberHealth(state.getImage().nodes());
    List<NodeMessage.Register> requests =
        registrations.values().stream()
            .map(Registration::request)
            .filter(request -> !health.isLive(request.nodeId()))
            .limit(MAX_BATCH_SIZE)
            .toList();
    if (!requests.isEmpty() && !isPending(Command.RegisterNodes.class)) {
      LOG.info("Registering store nodes {}", requests.stream().map(r -> r.nodeId()).toList());
      submitBatch(new Command.RegisterNodes(requests));
    }
    if (!isPending(Command.EditRosters.class)) {
      List<RosterEdit> batch =
          proposals.takeBatch(state.getImage(), MAX_BATCH_SIZE, loop.getNanoTime());
      if (!batch.isEmpty()) {
        submitBatch(new Command.EditRosters(batch));
      }
    }
  }

  private void submitBatch(Command command) {
    batchingTickCount = state.getImage().nodes().size() / NODES_PER_BATCHING_TICK;
    submit(command);
  }

  private @Nullable NodeInfo findNode(ProcessRef process) {
    NodeInfo node = state.getImage().nodes().get(process.nodeId());
    return process.matches(node) ? node : null;
  }

  private boolean isPending(Class<? extends Command> kind) {
    return pendingCommandKinds.contains(kind.getName());
  }

  /** After a failure, the next tick derives the command again. */
  private void submit(Command command) {
    String kind = command.getClass().getName();
    pendingCommandKinds.add(kind);
    transactions.submit(
        command,
        _ -> {
          pendingCommandKinds.remove(kind);
          scheduleFlush();
        },
        _ -> pendingCommandKinds.remove(kind));
  }
}
