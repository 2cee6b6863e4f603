package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.EarliestTimer;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.RouteTable;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the read calls in flight: it sends their frames, hedges and retries them, and completes
 * them. Loop only, except for {@link #submit}.
 *
 * <p>Every unfinished call has an attempt in flight or is in the waiting list, and one timer visits
 * both. A failed attempt is repeated at once at a reader that the call has not tried. After that
 * the call backs off, and each further message needs a token from {@link HedgePolicy}.
 */
public final class ReadDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(ReadDispatcher.class);

  /** The remainder is shortened by 2%: the node's clock and this one may each be off by 1%. */
  private static final long LEASE_NANOS_PER_MICRO = 980;

  /** Bounds a reply's size and the time for which one frame occupies a node's loop. */
  private static final int MAX_ROWS_PER_FRAME = 2048;

  private static final long SCAN_INTERVAL_NANOS_PER_ATTEMPT = 2_000L;
  private static final long MIN_BACKOFF_NANOS = 2_000_000L;
  private static final long MAX_BACKOFF_NANOS = 200_000_000L;

  private final ClientContext context;
  private final EventLoop loop;
  private final Topology topology;
  private final RouteTable routes;
  private final HedgePolicy hedgePolicy;
  private final ReadAdmission admission;
  private final EarliestTimer timer;
  private final ReadBatcher batcher;
  private final ReadHedger hedger;
  private final long timeoutNanos;
  private final ReadAttemptTable attempts = new ReadAttemptTable();
  private final ReadFrameCodec codec = new ReadFrameCodec();
  private final ReaderSelector selector = new ReaderSelector(this::sendLookups);
  private final PendingKeyRouter pendingKeys = new PendingKeyRouter();
  private List<ReadCall> waitingCalls = new ArrayList<>();

  public final ReadCompleter completer;
  public long messageCount;
  public long hedgeCount;
  public long retryCount;

  public ReadDispatcher(ClientContext context, Topology topology, RouteTable routes) {
    this.context = context;
    this.loop = context.loop;
    this.topology = topology;
    this.routes = routes;
    timeoutNanos = context.options.readTimeout().toNanos();
    completer = new ReadCompleter(context, this::releaseAdmission);
    hedgePolicy = new HedgePolicy(timeoutNanos, loop.getNanoTime());
    timer = new EarliestTimer(loop, this::handleTimer);
    GenlockException shedError =
        new GenlockException(
            ErrorCode.OVERLOADED,
            "the read was not sent, because the store nodes answer fewer reads than are requested");
    admission =
        new ReadAdmission(
            loop, timeoutNanos, this::startRound, call -> completer.fail(call, shedError));
    hedger = new ReadHedger(hedgePolicy, admission, selector, timeoutNanos);
    batcher = new ReadBatcher(loop, attempts);
  }

  /** Starts {@code call}, or throws if the client is closed or overloaded. Thread-safe. */
  public void submit(ReadCall call) {
    if (context.isClosed()) {
      throw ClientContext.createClosedError(ErrorCode.UNAVAILABLE);
    }
    completer.registerCall();
    long nowNanos = loop.getNanoTime();
    call.deadlineNanos = nowNanos + timeoutNanos;
    call.minimumEpoch = context.getRequiredEpoch();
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

  private void releaseAdmission(ReadCall call) {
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
    RouteTable.Entry route = call.binding.route;
    RouteState state = route.state;
    if (state.epoch() < call.minimumEpoch && !route.fixed) {
      waitForRoute(call);
      return;
    }
    RoutePlan plan;
    try {
      plan = call.binding.bindRoute(state, topology);
    } catch (GenlockException refusal) {
      // A promotion that was acknowledged before this read began may not have arrived yet.
      if (call.routeRequestId == 0 && !route.fixed) {
        waitForRoute(call);
      } else {
        completer.fail(call, refusal);
      }
      return;
    }
    call.beginRound(plan, nowNanos);
    hedgePolicy.recordCall();
    pendingKeys.recordKeys(call.lookups.length);
    if (call.lookups.length == 0) {
      call.epoch = state.epoch();
      loop.execute(() -> completer.succeed(call, new byte[0]));
    } else if (selector.assign(call, call.lookups, NodeLink.SUSPECT, nowNanos)
        < call.lookups.length) {
      call.lastFailure = "a shard has no reachable reader";
      backOff(call, nowNanos);
    }
  }

  private void sendLookups(ReadCall call, NodeLink link, KeyLookup[] lookups, long nowNanos) {
    // In an overload, hot keys stay pending, and their reads would saturate the primaries.
    boolean skipsPending = !admission.isShedding(nowNanos) && pendingKeys.maySkipPendingKeys(call);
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
    for (KeyLookup lookup : attempt.lookups) {
      lookup.attempt = attempt;
    }
    int length = codec.encodeRequest(attempt, context.getNewestEpoch());
    batcher.sendFrame(attempt.link, codec.getBuffer(), length, attempt.sentNanos);
    messageCount++;
    scheduleCheck(
        attempt, hedgePolicy.getDelayNanos(attempt.call.rowOffsets.length), attempt.sentNanos);
  }

  public void handleReply(NodeLink link, byte[] frame, int offset, int length) {
    if (length < ReadFrames.REPLY_HEADER_BYTES) {
      throw new GenlockException(ErrorCode.INTERNAL, "a read reply has only " + length + " bytes");
    }
    byte status = frame[offset + ReadFrames.REPLY_STATUS_OFFSET];
    if (status == ReadFrames.STATUS_OK) {
      link.markServing();
    }
    ReadAttempt attempt =
        attempts.remove(LittleEndian.getInt(frame, offset + ReadFrames.REQUEST_ID_OFFSET), link);
    if (attempt != null && status == ReadFrames.STATUS_OK) {
      link.recordRoundTrip(link.getLastReceivedNanos() - attempt.sentNanos);
    }
    batcher.scheduleCheck();
    if (attempt == null || !attempt.isCurrent()) {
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
    long leaseEndNanos = attempt.sentNanos + leaseMicros * LEASE_NANOS_PER_MICRO;
    if (arrivalNanos - leaseEndNanos >= 0) {
      recordFailedRoundTrip(attempt);
      retry(attempt, "the reply arrived after its lease had ended");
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
    hedgePolicy.recordRoundTrip(roundTripNanos, call.rowOffsets.length);
    call.epoch = Math.min(call.epoch, epoch);
    call.maxRoundTripNanos = Math.max(call.maxRoundTripNanos, roundTripNanos);
    call.clusterTimeOffsetMicros =
        Math.max(call.clusterTimeOffsetMicros, clusterMicros - arrivalNanos / 1000);
    if (leaseEndNanos - call.leaseEndNanos < 0) {
      call.leaseEndNanos = leaseEndNanos;
    }
    call.missingLookupCount -= acceptedCount;
    if (call.missingLookupCount == 0) {
      finishRound(call);
    }
  }

  /** Congestion can delay the nodes' leases too, and then no read succeeds that could reveal it. */
  private void recordFailedRoundTrip(ReadAttempt attempt) {
    long arrivalNanos = attempt.link.getLastReceivedNanos();
    admission.recordRoundTrip(
        arrivalNanos - attempt.sentNanos, attempt.call.rowOffsets.length, arrivalNanos);
  }

  public boolean isCongested() {
    return admission.isCongested(loop.getNanoTime());
  }

  private void resendPendingKeys(ReadAttempt attempt, long nowNanos) {
    pendingKeys
        .assignPendingKeys(attempt, nowNanos)
        .forEach(
            (link, lookups) ->
                sendAttempt(
                    new ReadAttempt(
                        attempt.call, link, lookups.toArray(new KeyLookup[0]), false, nowNanos)));
  }

  private void finishRound(ReadCall call) {
    long wallMicros = loop.getWallTimeMicros();
    long nowNanos = loop.getNanoTime();
    if (nowNanos - call.leaseEndNanos >= 0) {
      restart(call, "a lease ended before all replies had arrived");
      return;
    }
    admission.recordRoundTrip(call.maxRoundTripNanos, call.rowOffsets.length, nowNanos);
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
      completer.succeed(call, rowStatuses);
    }
  }

  private void handleRefusal(ReadAttempt attempt, ErrorCode code, String text, long nodeEpoch) {
    ReadCall call = attempt.call;
    NodeLink link = attempt.link;
    RouteTable.Entry route = call.binding.route;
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
        if (code == ErrorCode.LEASE_EXPIRED) {
          recordFailedRoundTrip(attempt);
        }
        call.readCountAtLeaseRefusal = completer.readCount;
        link.markRefusing(link.getLastReceivedNanos());
        retry(attempt, reason);
      }
      case OVERLOADED -> {
        // The longest round trip moves later reads to other nodes.
        link.recordRoundTrip(timeoutNanos);
        // If two readers are saturated, the others probably are too.
        if (call.triedLinks == null && !isCongested() && hedgePolicy.hasToken()) {
          hedgePolicy.spendToken();
          retry(attempt, reason);
        } else {
          admission.recordRefusal(loop.getNanoTime());
          completer.fail(call, new GenlockException(code, link.describeFailure(text)));
        }
      }
      default -> {
        if (code.isRetryable()) {
          retry(attempt, reason);
        } else {
          completer.fail(call, new GenlockException(code, link.describeFailure(text)));
        }
      }
    }
  }

  public void handleClosed(NodeLink link, String reason) {
    if (link.inFlightReadCount == 0 || context.isClosed()) {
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
    if (missing.length > 0) {
      resend(call, missing, NodeLink.BACKING_OFF, loop.getNanoTime());
    }
  }

  private void resend(ReadCall call, KeyLookup[] lookups, int worstFitness, long nowNanos) {
    int sentCount = selector.assign(call, lookups, worstFitness, nowNanos);
    retryCount += sentCount > 0 ? 1 : 0;
    if (sentCount < lookups.length) {
      backOff(call, nowNanos);
    }
  }

  private void restart(ReadCall call, String reason) {
    retryCount++;
    call.lastFailure = reason;
    call.endRound();
    startRound(call, loop.getNanoTime());
  }

  private void backOff(ReadCall call, long nowNanos) {
    // Calls on an unavailable shard must leave capacity for the others.
    if (completer.isHalfFull()) {
      completer.fail(
          call, new GenlockException(ErrorCode.UNAVAILABLE, String.valueOf(call.lastFailure)));
      return;
    }
    long delayNanos =
        context.computeBackoffNanos(call.backoffCount++, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    addWaitingCall(call, nowNanos + Math.min(delayNanos, call.deadlineNanos - nowNanos));
  }

  private void waitForRoute(ReadCall call) {
    call.routeRequestId = routes.requestResolution(call.binding.route, call.minimumEpoch);
    addWaitingCall(call, call.deadlineNanos);
  }

  private void addWaitingCall(ReadCall call, long resumeAtNanos) {
    if (!call.waiting) {
      call.waiting = true;
      waitingCalls.add(call);
    }
    call.resumeAtNanos = resumeAtNanos;
    timer.requestFiring(resumeAtNanos);
  }

  /** Continues the calls whose route has been resolved or whose backoff has ended. */
  public void resumeWaitingCalls() {
    if (waitingCalls.isEmpty()) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    List<ReadCall> calls = waitingCalls;
    waitingCalls = new ArrayList<>();
    for (ReadCall call : calls) {
      call.waiting = false;
      if (call.finished) {
        continue;
      }
      if (nowNanos - call.deadlineNanos >= 0) {
        completer.failAtDeadline(call);
      } else if (call.plan == null && call.binding.route.isResolved(call.routeRequestId)) {
        startRound(call, nowNanos);
      } else if (call.plan == null || nowNanos - call.resumeAtNanos < 0) {
        addWaitingCall(call, call.resumeAtNanos);
      } else {
        resumeAfterBackoff(call, nowNanos);
      }
    }
  }

  /** Repeats the calls that have backed off, outside the budget, because their keys have moved. */
  public void handleNewShards() {
    long nowNanos = loop.getNanoTime();
    for (ReadCall call : waitingCalls) {
      if (call.plan != null) {
        call.resumeAtNanos = nowNanos;
        call.usedFreeRetry = false;
        call.readCountAtLeaseRefusal = -1;
      }
    }
    resumeWaitingCalls();
  }

  private void resumeAfterBackoff(ReadCall call, long nowNanos) {
    KeyLookup[] missing = ReadCall.findMissing(call.lookups, null);
    if (missing.length == 0) {
      return;
    }
    // The budget is too small for all the calls that a short loss of every lease leaves waiting.
    boolean free = !call.usedFreeRetry && completer.readCount > call.readCountAtLeaseRefusal;
    if (free || hedgePolicy.tryAcquireRetry(nowNanos)) {
      call.usedFreeRetry |= free;
      call.triedLinks = null;
      resend(call, missing, NodeLink.SUSPECT, nowNanos);
    } else {
      backOff(call, nowNanos);
    }
  }

  private void scheduleCheck(ReadAttempt attempt, long delayNanos, long nowNanos) {
    attempt.checkAtNanos = nowNanos + Math.min(delayNanos, attempt.call.deadlineNanos - nowNanos);
    timer.requestFiring(attempt.checkAtNanos);
  }

  private void handleTimer(long dueNanos) {
    attempts.shrinkIfSparse();
    if (attempts.size() > 0) {
      // Attempts that fell due while the timer was late wait for the next firing. The loop reads
      // its sockets first, so a pause of this process does not look like silent nodes.
      long nowNanos = loop.getNanoTime();
      long nextNanos = nowNanos + timeoutNanos;
      for (ReadAttempt attempt : attempts.listMatching(unused -> true)) {
        if (dueNanos - attempt.checkAtNanos >= 0) {
          checkAttempt(attempt, nowNanos);
        } else if (attempt.checkAtNanos - nextNanos < 0) {
          nextNanos = attempt.checkAtNanos;
        }
      }
      // The scan costs time per attempt, so a congested client must not repeat it at once.
      long earliestNanos = nowNanos + attempts.size() * SCAN_INTERVAL_NANOS_PER_ATTEMPT;
      timer.requestFiring(nextNanos - earliestNanos < 0 ? earliestNanos : nextNanos);
    }
    resumeWaitingCalls();
  }

  private void checkAttempt(ReadAttempt attempt, long nowNanos) {
    ReadCall call = attempt.call;
    NodeLink link = attempt.link;
    if (attempt.isCurrent() && nowNanos - call.deadlineNanos >= 0) {
      completer.failAtDeadline(call);
    }
    if (!attempt.isCurrent()) {
      attempts.remove(attempt.requestId, link);
      return;
    }
    long ageNanos = nowNanos - attempt.sentNanos;
    long delayNanos = hedgePolicy.getDelayNanos(call.rowOffsets.length);
    scheduleCheck(attempt, ageNanos < delayNanos ? delayNanos - ageNanos : ageNanos / 2, nowNanos);
    KeyLookup[] missing = ReadCall.findMissing(attempt.lookups, attempt);
    if (ageNanos >= delayNanos
        && missing.length > 0
        && hedger.tryHedge(attempt, missing, delayNanos, nowNanos)) {
      hedgeCount++;
      batcher.flush();
    }
  }

  /** Fails every call, after the client has been marked closed. */
  public void close() {
    GenlockException error = ClientContext.createClosedError(ErrorCode.UNAVAILABLE);
    attempts.listMatching(unused -> true).forEach(attempt -> completer.fail(attempt.call, error));
    waitingCalls.forEach(call -> completer.fail(call, error));
    admission.takeWaitingCalls().forEach(call -> completer.fail(call, error));
  }
}
