package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.lease.Lease;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One accepted client connection. It answers reads and pings on its own loop and passes writes to
 * shard loops, and everything else to the node loop, which owns {@link #subscription}.
 */
final class ClientConnection implements FrameHandler {
  /** The limit on the cost of the requests that wait for a loop or the registry. */
  static final long MAX_QUEUED_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  static final int PAGE_COST_BYTES = 1 << 20;

  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** Has epoch 0, because the epochs of this cluster would mislead the client of another. */
  private static final ServingView FOREIGN_VIEW = new ServingView(new Lease(0, 0, 0, 0, 0, 0));

  final Subscription subscription = new Subscription();

  final Principal principal;

  private final Connection connection;
  private final ReadQueue reads;
  private final ClientService service;
  final ReadExecutor.ReplySink directSink;
  private final List<Runnable> protocolTasks = new ArrayList<>();
  private final ConcurrentLinkedQueue<byte[]> outbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean outboxScheduled = new AtomicBoolean();

  /** The cluster that the client has stated, until this node is known to belong to it. */
  private @Nullable String unconfirmedClusterId;

  ClientConnection(Connection connection, ReadQueue reads, ClientService service) {
    this.connection = connection;
    principal = connection.getPrincipal();
    this.reads = reads;
    this.service = service;
    directSink = connection::send;
  }

  @Override
  public void onFrame(byte[] buffer, int offset, int length) {
    if (buffer[offset] == FrameType.READ_REQUEST && length >= ReadFrames.REQUEST_HEADER_BYTES) {
      if (isForeignClient()) {
        reads.executor.sendError(
            FOREIGN_VIEW,
            ReadExecutor.getRequestId(buffer, offset),
            ErrorCode.LEASE_EXPIRED,
            directSink);
      } else if (service.replyBudget.isExhausted()) {
        reads.executor.sendError(
            service.getView(),
            ReadExecutor.getRequestId(buffer, offset),
            ErrorCode.OVERLOADED,
            directSink);
      } else {
        reads.add(this, buffer, offset, length);
      }
      return;
    }
    ClientRequest request = ClientFrames.decodeRequest(buffer, offset, length);
    if (request.body() instanceof ClientRequest.ExpectCluster(String clusterId)) {
      unconfirmedClusterId = clusterId;
      return;
    }
    if (isForeignClient() && !(request.body() instanceof ClientRequest.Subscribe)) {
      String message =
          "the node is not a member of cluster "
              + GenlockException.formatValue(unconfirmedClusterId);
      send(
          new ClientReply(
              request.requestId(), new ClientReply.Failure(ErrorCode.LEASE_EXPIRED, message, 0)));
      return;
    }
    if (request.body() instanceof ClientRequest.Ping && tryAnswerPing(request.requestId())) {
      return;
    }
    if (service.queuedBytes.get() > MAX_QUEUED_BYTES) {
      sendFailure(
          request, new GenlockException(ErrorCode.OVERLOADED, "the node's request queue is full"));
      return;
    }
    ClientRequest authorized;
    try {
      if (request.body() instanceof ClientRequest.Admin admin) {
        AdminCodec.checkRequestLength(admin.request());
      }
      authorized =
          switch (request.body()) {
            case ClientRequest.Admin admin ->
                new ClientRequest(
                    request.requestId(), AccessRules.authorizeRelay(principal, admin));
            case ClientRequest.Proxy proxy ->
                new ClientRequest(request.requestId(), proxy.unwrapRequest());
            default -> request;
          };
    } catch (GenlockException e) {
      sendFailure(request, e);
      return;
    }
    String destinationId =
        request.body() instanceof ClientRequest.Proxy proxy ? proxy.destinationId() : null;
    long costBytes = length + estimateCostBytes(authorized.body());
    service.queuedBytes.addAndGet(costBytes);
    Runnable onDone = () -> service.queuedBytes.addAndGet(-costBytes);
    if (request.body() instanceof ClientRequest.Write write) {
      service.submitWrite(this, request, write, length, onDone);
    } else {
      protocolTasks.add(() -> service.handleRequest(this, authorized, destinationId, onDone));
    }
  }

  private boolean isForeignClient() {
    if (unconfirmedClusterId != null && unconfirmedClusterId.equals(service.clusterId)) {
      unconfirmedClusterId = null;
    }
    return unconfirmedClusterId != null;
  }

  /**
   * Answers a subscriber without waking the node loop, whose progress a reader lease proves. The
   * reply follows the update that it names.
   */
  private boolean tryAnswerPing(long requestId) {
    long updateEpoch = subscription.updateEpoch;
    Lease lease = service.getView().getLease();
    long nowNanos = connection.getLoop().getNanoTime();
    long suspendedNanos = connection.getLoop().getSuspendedNanos();
    if (updateEpoch == 0
        || subscription.hasOutdatedTopology
        || lease.omitsSuspension(suspendedNanos)
        || !lease.mayRead(nowNanos + suspendedNanos)) {
      return false;
    }
    sendQueuedFrames();
    ClientReply.Pong pong =
        new ClientReply.Pong(
            lease.epoch(),
            updateEpoch,
            lease.getClusterTimeMicros(nowNanos),
            service.readRate.getRatePerSecond());
    connection.send(ClientFrames.encodeReply(new ClientReply(requestId, pong)));
    return true;
  }

  /** Counts large replies and decoded objects, which a request's length does not show. */
  static long estimateCostBytes(ClientRequest.Body body) {
    return switch (body) {
      case ClientRequest.Scan _, ClientRequest.ReadInputs _, ClientRequest.ReadChanges _ ->
          PAGE_COST_BYTES;
      case ClientRequest.Subscribe _ -> 64 << 10;
      case ClientRequest.Admin _ -> 16 << 10;
      case ClientRequest.ResolveRoutes resolve ->
          (1L + resolve.keys().size()) * REQUEST_OVERHEAD_BYTES;
      default -> REQUEST_OVERHEAD_BYTES;
    };
  }

  @Override
  public void onBatchEnd() {
    if (!protocolTasks.isEmpty()) {
      List<Runnable> tasks = List.copyOf(protocolTasks);
      protocolTasks.clear();
      service.loop.execute(() -> tasks.forEach(Runnable::run));
    }
  }

  @Override
  public void onClosed() {
    onBatchEnd();
    service.loop.execute(() -> service.subscriptions.remove(this));
  }

  /** Thread-safe. */
  void send(ClientReply reply) {
    sendFrame(ClientFrames.encodeReply(reply));
  }

  /** Thread-safe. */
  void sendFailure(ClientRequest request, GenlockException failure) {
    service.metrics.recordRefusal(failure.getCode());
    send(
        new ClientReply(
            request.requestId(),
            new ClientReply.Failure(
                failure.getCode(), failure.getMessage(), service.getView().getLease().epoch())));
  }

  /** Thread-safe. */
  void sendFrame(byte[] frame) {
    outbox.add(frame);
    if (!outboxScheduled.getAndSet(true)) {
      connection.getLoop().execute(this::drainOutbox);
    }
  }

  private void drainOutbox() {
    outboxScheduled.set(false);
    sendQueuedFrames();
  }

  private void sendQueuedFrames() {
    for (byte[] frame = outbox.poll(); frame != null; frame = outbox.poll()) {
      connection.send(frame);
    }
  }

  /** Handles a read that cannot be answered at once. */
  void deferOrRefuse(
      ServingView view, ReadPlanner.Plan plan, byte[] frames, int offset, int length) {
    int requestId = ReadExecutor.getRequestId(frames, offset);
    if (plan != ReadPlanner.Plan.BLOCKED
        && !DeferredReads.needsNewerImage(plan, view, frames, offset)) {
      reads.executor.sendError(view, requestId, plan.errorCode, directSink);
    } else if (service.deferredReads.tryReserve(length)) {
      byte[] request = Arrays.copyOfRange(frames, offset, offset + length);
      service.deferredReads.submit(
          plan == ReadPlanner.Plan.BLOCKED
              ? reads.executor.planner.getBlockedShards().getFirst()
              : null,
          principal,
          request,
          (frame, start, frameLength) ->
              sendFrame(Arrays.copyOfRange(frame, start, start + frameLength)));
    } else {
      reads.executor.sendError(view, requestId, ErrorCode.OVERLOADED, directSink);
    }
  }
}
