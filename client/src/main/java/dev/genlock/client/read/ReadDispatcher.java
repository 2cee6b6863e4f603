package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.overload.LoadState;
import dev.genlock.client.overload.OverloadController;
import dev.genlock.client.overload.RetryReason;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.client.topology.RouteEntry;
import dev.genlock.client.topology.RouteTable;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the frames of read calls, handles their replies and completes them. Loop only, except for
 * {@link #submit}.
 *
 * <p>A failed attempt is repeated at once at a reader that the call has not tried. If there is
 * none, the call joins {@link WaitingReads}.
 */
public final class ReadDispatcher implements WaitingReads.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ReadDispatcher.class);

  /** The remainder is shortened by 2%: the node's clock and this one may each be off by 1%. */
  private static final long LEASE_NANOS_PER_MICRO = 980;

  /** Bounds a reply's size and the time for which one frame occupies a node's loop. */
  private static final int MAX_ROWS_PER_FRAME = 2048;

  private final ClientContext context;
  private final EventLoop loop;
  private final Topology topology;
  private final RouteTable routes;
  private final OverloadController overload;
  private final ReadAdmission admission;
  private final WaitingReads waiting;
  private final ReadBatcher batcher;
  private final ReadHedger hedger;
  private final long timeoutNanos;
  private final ReadAttemptTable attempts = new ReadAttemptTable();
  private final ReadFrameCodec codec = new ReadFrameCodec();
  private final ReaderSelector selector;
  private final PendingKeyRouter pendingKeys = new PendingKeyRouter();

  public final ReadCompleter completer;
  public long messageCount;
  public long retryCount;

  public ReadDispatcher(
      ClientContext context,
      Topology topology,
      MetadataSubscription subscription,
      RouteTable routes) {
    this.context = context;
    this.loop = context.loop;
    this.topology = topology;
    this.routes = routes;
    timeoutNanos = context.options.readTimeout().toNanos();
    completer = new ReadCompleter(context, subscription, this::releaseCall);
    overload = new OverloadController(timeoutNanos, loop.getNanoTime());
    selector = new ReaderSelector(this::sendLookups, new ReaderBalancer(context));
    waiting = new WaitingReads(context, subscription, this);
    GenlockException shedError =
        new GenlockException(
            ErrorCode.OVERLOADED,
            "the read was not sent, because the store nodes answer fewer reads than are requested");
    admission =
        new ReadAdmission(
            loop, overload, this::startRound, call -> completer.fail(call, shedError));
    batcher = new ReadBatcher(loop, attempts);
    hedger = new ReadHedger(loop, timeoutNanos, overload, attempts, selector, batcher, completer);
  }

  public long getHedgeCount() {
    return hedger.hedgeCount;
  }

  /** Starts {@code call}, or throws if the client is closed or overloaded. Thread-safe. */
  public void submit(ReadCall call) {
    if (context.isClosed()) {
      throw ClientContext.createClosedError(ErrorCode.UNAVAILABLE);
    }
    completer.registerCall();
    long nowNanos = loop.getNanoTime();
    call.startNanos = nowNanos;
    call.deadlineNanos = nowNanos + timeoutNanos;
    call.minimumEpoch = call.binding.route.computeMinimumEpoch(loop, context.getRequiredEpoch());
    if (loop.isCurrentThread()) {
      startIfAdmitted(call, nowNanos);
      return;
    }
    loop.execute(() -> startIfAdmitted(call, loop.getNanoTime()));
    // The loop of a client that closed meanwhile may have stopped, and never run the task.
    if (context.isClosed() && call.claimCallback()) {
      throw ClientContext.createClosedError(ErrorCode.UNAVAILABLE);
    }
  }

  private void startIfAdmitted(ReadCall call, long nowNanos) {
    if (context.isClosed() || admission.tryAdmit(call, nowNanos)) {
      startRound(call, nowNanos);
    }
  }

  private void releaseCall(ReadCall call) {
    waiting.remove(call);
    admission.release(call);
  }

  private void startRound(ReadCall call, long nowNanos) {
    GenlockException clusterRefusal = context.getClusterRefusal();
    if (context.isClosed() || call.binding.isClosed()) {
      completer.fail(
          call, new GenlockException(ErrorCode.UNAVAILABLE, "the reader or its client is closed"));
      return;
    } else if (clusterRefusal != null) {
      completer.fail(call, clusterRefusal);
      return;
    } else if (nowNanos - call.deadlineNanos >= 0) {
      completer.failAtDeadline(call);
      return;
    }
    call.suspendedNanos = loop.getSuspendedNanos();
    RoutePlan plan = findPlan(call);
    if (plan == null) {
      return;
    }
    call.beginRound(plan, nowNanos);
    call.answeredCountAtSend = overload.getAnsweredCount();
    pendingKeys.recordKeys(call.lookups.length);
    selector.recordInFlightCount(attempts.size());
    if (call.lookups.length == 0) {
      call.epoch = call.binding.route.state.epoch();
      loop.execute(() -> completer.succeed(call, new byte[0], nowNanos));
    } else {
      sendOrBlock(call, call.lookups, LinkHealth.BACKING_OFF, nowNanos);
    }
  }

  /** Returns the plan of the next round, or null after failing the call or making it wait. */
  private @Nullable RoutePlan findPlan(ReadCall call) {
    RouteEntry route = call.binding.route;
    RouteState state = route.state;
    if (state.epoch() < call.minimumEpoch && !route.fixed) {
      waitForRoute(call);
      return null;
    } else if (route.isRevokedAt(call.startNanos + call.suspendedNanos)) {
      completer.fail(call, call.binding.getRefusalError());
      return null;
    }
    boolean isConfirmed = call.routeRequestId != 0 || route.fixed;
    if (!isConfirmed && route.isRevoked() && route.servedState != null && call.lookups.length > 0) {
      // A node answers it for as long as the revocation needs no confirmation by the registry.
      state = route.servedState;
    }
    try {
      return call.binding.bindRoute(state, topology);
    } catch (GenlockException refusal) {
      if (state.refusal() == null && !route.fixed && !call.hasCurrentEpoch) {
        // The metadata node confirms only its own refusals with the registry.
        waitForCurrentRoute(call);
      } else if (isConfirmed) {
        completer.fail(call, refusal);
      } else {
        // A promotion that was acknowledged before this read began may not have arrived yet.
        waitForRoute(call);
      }
      return null;
    }
  }

  private void sendLookups(ReadCall call, NodeLink link, KeyLookup[] lookups, long nowNanos) {
    boolean skipsPending = pendingKeys.maySkipPendingKeys(call);
    if (call.rowOffsets.length <= MAX_ROWS_PER_FRAME) {
      sendAttempt(new ReadAttempt(call, link, lookups, skipsPending, nowNanos));
      return;
    }
    int start = 0;
    int rowCount = 0;
    for (int end = 1; end <= lookups.length; end++) {
      rowCount += call.getPlan().decoders[lookups[end - 1].groupIndex].length;
      if (rowCount >= MAX_ROWS_PER_FRAME || end == lookups.length) {
        sendAttempt(
            new ReadAttempt(
                call, link, Arrays.copyOfRange(lookups, start, end), skipsPending, nowNanos));
        start = end;
        rowCount = 0;
      }
    }
  }

  private void sendAttempt(ReadAttempt attempt) {
    attempts.add(attempt);
    attempt.call.recordAttempt(attempt);
    for (KeyLookup lookup : attempt.lookups) {
      lookup.attempt = attempt;
    }
    int length = codec.encodeRequest(attempt, context.getNewestEpoch());
    batcher.sendFrame(attempt, codec.getBuffer(), length);
    messageCount++;
    hedger.watchAttempt(attempt);
  }

  public void handleReply(NodeLink link, byte[] frame, int offset, int length) {
    if (length < ReadFrames.REPLY_HEADER_BYTES) {
      throw new GenlockException(ErrorCode.INTERNAL, "a read reply has only " + length + " bytes");
    }
    byte status = frame[offset + ReadFrames.REPLY_STATUS_OFFSET];
    if (status == ReadFrames.STATUS_OK) {
      link.markServing();
    }
    int requestId = LittleEndian.getInt(frame, offset + ReadFrames.REQUEST_ID_OFFSET);
    ReadAttempt attempt = attempts.remove(requestId, link);
    if (attempt != null && status == ReadFrames.STATUS_OK) {
      link.cost.recordRoundTrip(link.getLastReceivedNanos() - attempt.sentNanos);
    }
    batcher.scheduleCheck();
    hedger.stopIfIdle();
    if (attempt == null || !attempt.isCurrent()) {
      recordReplyAfterTimeout(requestId, link.getLastReceivedNanos());
      return;
    }
    ReadCall call = attempt.call;
    long arrivalNanos = link.getLastReceivedNanos();
    long epoch = LittleEndian.getLong(frame, offset + ReadFrames.REPLY_EPOCH_OFFSET);
    if (status != ReadFrames.STATUS_OK) {
      String text = ReadFrameCodec.decodeErrorText(frame, offset, length);
      handleRefusal(attempt, ErrorCode.fromWireNumber(status), text, epoch);
      return;
    }
    long leaseMicros = LittleEndian.getInt(frame, offset + ReadFrames.REPLY_LEASE_OFFSET);
    long leaseEndNanos =
        attempt.sentNanos + call.suspendedNanos + leaseMicros * LEASE_NANOS_PER_MICRO;
    if (arrivalNanos + call.suspendedNanos - leaseEndNanos >= 0) {
      String reason = "the reply arrived after its lease had ended";
      if (call.binding.route.isRevoked()) {
        restart(call, link.describeFailure(reason));
      } else {
        retry(attempt, reason);
      }
      return;
    }
    int acceptedCount;
    try {
      acceptedCount = ReadFrameCodec.acceptRows(attempt, frame, offset, length);
    } catch (GenlockException e) {
      LOG.error("refusing a read reply: {}", e.getMessage());
      completer.fail(call, e);
      return;
    }
    if (acceptedCount < attempt.lookups.length && attempt.skipsPending) {
      resendPendingKeys(attempt, loop.getNanoTime());
    }
    if (acceptedCount == 0) {
      return;
    }
    try {
      call.recordReply(length);
    } catch (GenlockException e) {
      completer.fail(call, e);
      return;
    }
    long roundTripNanos = arrivalNanos - attempt.sentNanos;
    long clusterMicros = LittleEndian.getLong(frame, offset + ReadFrames.REPLY_CLUSTER_TIME_OFFSET);
    hedger.recordUsedReply(attempt);
    overload.recordReply(roundTripNanos, call.rowOffsets.length, arrivalNanos);
    call.epoch = Math.min(call.epoch, epoch);
    call.maxRoundTripNanos = Math.max(call.maxRoundTripNanos, roundTripNanos);
    long serviceNanos = ReadFrames.getServiceNanos(frame, offset);
    long withheldNanos = ReadFrames.isWithheld(frame, offset) ? serviceNanos : 0;
    call.maxQueueingNanos = Math.max(call.maxQueueingNanos, roundTripNanos - withheldNanos);
    call.clusterTimeOffsetMicros =
        Math.max(call.clusterTimeOffsetMicros, clusterMicros - arrivalNanos / 1000);
    if (leaseEndNanos - call.leaseEndNanos < 0) {
      call.leaseEndNanos = leaseEndNanos;
    }
    call.missingLookupCount -= acceptedCount;
    if (call.missingLookupCount == 0) {
      call.recordLastReply(attempt, arrivalNanos, serviceNanos);
      finishRound(call);
    }
  }

  /** Once queues exceed the timeout, replies to expired calls are the only sign of them. */
  private void recordReplyAfterTimeout(int requestId, long arrivalNanos) {
    ReadAttempt expired = hedger.findExpiredAttempt(requestId);
    if (expired != null) {
      ReadCall call = expired.call;
      overload.recordAnswer(
          arrivalNanos - call.startNanos,
          call.rowOffsets.length,
          call.answeredCountAtSend,
          arrivalNanos);
    }
  }

  public boolean isCongested() {
    return overload.getState(loop.getNanoTime()) != LoadState.NORMAL;
  }

  private void resendPendingKeys(ReadAttempt attempt, long nowNanos) {
    pendingKeys
        .assignPendingKeys(attempt)
        .forEach(
            (link, lookups) ->
                sendAttempt(
                    new ReadAttempt(
                        attempt.call, link, lookups.toArray(new KeyLookup[0]), false, nowNanos)));
  }

  private void finishRound(ReadCall call) {
    long wallMicros = loop.getWallTimeMicros();
    long nowNanos = loop.getNanoTime();
    if (nowNanos + loop.getSuspendedNanos() - call.leaseEndNanos >= 0) {
      restart(call, "a lease ended before all replies had arrived");
      return;
    }
    if (blockOutdatedLookups(call)) {
      return;
    }
    overload.recordAnswer(
        call.maxQueueingNanos, call.rowOffsets.length, call.answeredCountAtSend, nowNanos);
    if (call.isProbe) {
      call.isProbe = false;
      loop.execute(() -> waiting.handleProbeSuccess(call));
    }
    RouteEntry route = call.binding.route;
    route.recordRead(call.epoch, call.leaseEndNanos);
    if (route.isRevokedAt(call.startNanos + call.suspendedNanos)) {
      completer.fail(call, call.binding.getRefusalError());
      return;
    }
    byte[] rowStatuses;
    try {
      rowStatuses = StalenessCheck.computeRowStatuses(call, nowNanos, wallMicros);
    } catch (GenlockException e) {
      completer.fail(call, e);
      return;
    }
    if (rowStatuses == null) {
      restart(call, "a reply was delayed for too long to judge staleness");
    } else {
      completer.succeed(call, rowStatuses, nowNanos);
    }
  }

  /** Returns whether the call has to wait for a shard that has yet to switch its data version. */
  private boolean blockOutdatedLookups(ReadCall call) {
    List<KeyLookup> outdated =
        call.dataVersions == null ? List.of() : call.dataVersions.findOutdatedLookups(call.lookups);
    if (outdated.isEmpty()) {
      return false;
    }
    call.discardReplies(outdated);
    retryCount++;
    call.lastFailure = "a shard has not switched to the data version that the others serve";
    blockCall(call, outdated.get(0));
    return true;
  }

  private void handleRefusal(ReadAttempt attempt, ErrorCode code, String text, long nodeEpoch) {
    ReadCall call = attempt.call;
    NodeLink link = attempt.link;
    RouteEntry route = call.binding.route;
    String reason = code + (text.isEmpty() ? "" : ": " + text);
    switch (code) {
      case ROUTE_UNKNOWN,
          MANIFEST_NOT_ADMITTED,
          GENERATION_NOT_READY,
          GENERATION_NOT_MAINTAINED -> {
        RouteState state = route.state;
        if (route.fixed && nodeEpoch >= Math.max(state.epoch(), call.minimumEpoch)) {
          ErrorCode reported = code == ErrorCode.ROUTE_UNKNOWN ? ErrorCode.NOT_FOUND : code;
          completer.fail(
              call, new GenlockException(reported, state.key().manifestId() + ": " + text));
        } else if (!route.fixed
            && (nodeEpoch > state.epoch()
                || state.refusal() != null
                || state.routeId() != call.getPlan().routeId)) {
          call.minimumEpoch = Math.max(call.minimumEpoch, nodeEpoch);
          restart(call, link.describeFailure(reason));
        } else {
          retry(attempt, reason);
        }
      }
      case LEASE_EXPIRED, NOT_READER -> {
        link.markRefusing(link.getLastReceivedNanos());
        call.markRefusedBy(link);
        retry(attempt, reason);
      }
      case OVERLOADED -> {
        link.cost.recordOverload();
        long nowNanos = loop.getNanoTime();
        if (attempt.isAtFallbackReader()) {
          // Shedding would also fail the reads that delayed replicas can answer.
          selector.voterBackoff.recordOverload(attempt.sentNanos, nowNanos);
          retry(attempt, reason);
        } else if (call.triedLinks == null
            && overload.tryAcquireRetry(RetryReason.OVERLOADED_NODE, link, nowNanos)) {
          // If two readers are saturated, the others probably are too, so there is one retry.
          retry(attempt, reason);
        } else {
          overload.recordRefusal(nowNanos);
          completer.fail(call, new GenlockException(code, link.describeFailure(text)));
        }
      }
      default -> {
        if (code.isRetryable()) {
          call.markRefusedBy(link);
          retry(attempt, reason);
        } else {
          completer.fail(call, new GenlockException(code, link.describeFailure(text)));
        }
      }
    }
  }

  public void handleClosed(NodeLink link, String reason) {
    if (link.cost.getInFlightReadCount() == 0 || context.isClosed()) {
      return;
    }
    for (ReadAttempt attempt : attempts.listMatching(candidate -> candidate.link == link)) {
      attempts.remove(attempt.requestId, link);
      if (attempt.isCurrent()) {
        retry(attempt, reason);
      }
    }
  }

  private void retry(ReadAttempt attempt, String reason) {
    ReadCall call = attempt.call;
    call.lastFailure = attempt.link.describeFailure(reason);
    call.markTried(attempt.link);
    KeyLookup[] missing = ReadCall.findMissing(attempt.lookups, attempt);
    for (KeyLookup lookup : missing) {
      lookup.attempt = null;
    }
    resend(call, missing, LinkHealth.BACKING_OFF);
  }

  private void resend(ReadCall call, KeyLookup[] lookups, LinkHealth worstHealth) {
    if (lookups.length > 0 && sendOrBlock(call, lookups, worstHealth, loop.getNanoTime()) > 0) {
      retryCount++;
    }
  }

  /** Returns the number of keys sent. The call waits for the others. */
  private int sendOrBlock(
      ReadCall call, KeyLookup[] lookups, LinkHealth worstHealth, long nowNanos) {
    int sentCount = selector.assignKeys(call, lookups, worstHealth, nowNanos);
    if (sentCount == lookups.length) {
      return sentCount;
    }
    if (call.lastFailure == null) {
      call.lastFailure = "a shard has no reachable reader";
    }
    blockCall(call, ReadCall.findMissing(lookups, null)[0]);
    return sentCount;
  }

  private void blockCall(ReadCall call, KeyLookup lookup) {
    if (!waiting.mayBlockCall(call)) {
      completer.fail(
          call,
          new GenlockException(ErrorCode.UNAVAILABLE, Objects.requireNonNull(call.lastFailure)));
    } else {
      admission.release(call);
      waiting.addBlockedCall(call, lookup);
    }
  }

  /**
   * A revoked route is not read again: its last leases are ending on all nodes, and the voter of a
   * delayed shard would withhold the reply once more.
   */
  private void restart(ReadCall call, String reason) {
    RouteEntry route = call.binding.route;
    if (route.isRevoked()) {
      route.servedState = null;
    }
    retryCount++;
    call.lastFailure = reason;
    waiting.remove(call);
    call.endRound();
    startRound(call, loop.getNanoTime());
  }

  private void waitForCurrentRoute(ReadCall call) {
    call.routeRequestId = Long.MAX_VALUE;
    admission.release(call);
    waiting.addRouteWaiter(call);
    routes.requestCurrentEpoch(
        epoch -> {
          if (call.phase == ReadCall.Phase.RESOLVING_ROUTE) {
            call.hasCurrentEpoch = true;
            call.minimumEpoch = Math.max(call.minimumEpoch, epoch);
            call.routeRequestId = routes.requestResolution(call.binding.route, call.minimumEpoch);
          }
        });
  }

  private void waitForRoute(ReadCall call) {
    call.routeRequestId = routes.requestResolution(call.binding.route, call.minimumEpoch);
    admission.release(call);
    waiting.addRouteWaiter(call);
  }

  @Override
  public void onRouteResolved(ReadCall call) {
    long nowNanos = loop.getNanoTime();
    if (admission.tryEnterWindow(call, nowNanos)) {
      startRound(call, nowNanos);
    }
  }

  @Override
  public void onUnblocked(ReadCall call, LinkHealth worstHealth) {
    if (admission.tryEnterWindow(call, loop.getNanoTime())) {
      resend(call, ReadCall.findMissing(call.lookups, null), worstHealth);
    }
  }

  @Override
  public void onDeadline(ReadCall call) {
    completer.failAtDeadline(call);
  }

  public void handleResolvedRoutes() {
    waiting.resumeResolvedCalls();
  }

  public void handleTopologyChange() {
    waiting.handleTopologyChange();
  }

  public void handleRecovery(NodeLink link) {
    overload.recordRecovery(link);
    waiting.handleRecovery(link);
  }

  /** Returns whether waiting reads are opening connections in a total outage. */
  public boolean isReconnecting() {
    return waiting.isReconnecting();
  }

  /** Fails every call, after the client has been marked closed. */
  public void close() {
    GenlockException error = ClientContext.createClosedError(ErrorCode.UNAVAILABLE);
    attempts.listMatching(unused -> true).forEach(attempt -> completer.fail(attempt.call, error));
    waiting.listCalls().forEach(call -> completer.fail(call, error));
    admission.takeCalls().forEach(call -> completer.fail(call, error));
  }
}
