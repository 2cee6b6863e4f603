package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.replication.DelayTimes;
import dev.genlock.store.state.ReadSchedule;
import dev.genlock.store.state.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers, on a shard loop, the reads that a read loop cannot answer at once: those of pending
 * rows, and those from a client that has seen a newer epoch than this node.
 */
final class DeferredReads {
  private static final long MAX_WAITING_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES = 512;

  private final NodeSession session;
  private final List<ShardService> services;
  private final Supplier<ServingView> currentView;
  private final Map<ShardService, ReadExecutor> executors = new HashMap<>();
  private final Map<ShardService, VoterReadQueue> voterQueues = new HashMap<>();
  private final ServingMetrics metrics;
  private final AtomicLong waitingBytes = new AtomicLong();

  /** {@code session} belongs to the node loop, and changes together with {@code currentView}. */
  DeferredReads(
      NodeSession session,
      List<ShardService> services,
      Supplier<ServingView> currentView,
      Function<EventLoop, ReadExecutor> createExecutor,
      ServingMetrics metrics) {
    this.session = session;
    this.services = services;
    this.currentView = currentView;
    this.metrics = metrics;
    services.forEach(service -> executors.put(service, createExecutor.apply(service.getLoop())));
    services.forEach(service -> voterQueues.put(service, new VoterReadQueue(service.getLoop())));
  }

  /**
   * Reserves space for a request, which must then be passed to {@link #submit} or {@link #endHold}.
   * Thread-safe.
   */
  boolean tryReserve(int requestLength) {
    if (waitingBytes.get() > MAX_WAITING_BYTES) {
      return false;
    }
    waitingBytes.addAndGet(requestLength + OVERHEAD_BYTES);
    metrics.deferredReads.increment();
    return true;
  }

  /** Frees the space of a request that has waited in {@link HeldReads}. Thread-safe. */
  void endHold(int requestLength, long holdNanos) {
    waitingBytes.addAndGet(-requestLength - OVERHEAD_BYTES);
    recordHold(holdNanos);
  }

  private void recordHold(long holdNanos) {
    metrics.heldReads.increment();
    metrics.holdSeconds.increment(holdNanos / 1e9);
  }

  /** Answers {@code request} on the loop of {@code blockedShard}, if any. Thread-safe. */
  void submit(
      @Nullable ShardState blockedShard,
      Principal principal,
      byte[] request,
      ReadExecutor.ReplySink sink) {
    ShardService owner =
        ShardService.select(services, blockedShard == null ? 0 : blockedShard.getShardId());
    ReadSchedule schedule = blockedShard == null ? null : blockedShard.getReadSchedule();
    if (schedule == null || !schedule.isVoter()) {
      owner.getLoop().execute(() -> new WaitingRead(owner, principal, request, sink).tryAnswer());
      return;
    }
    Objects.requireNonNull(voterQueues.get(owner))
        .submit(
            isAdmitted -> {
              WaitingRead read = new WaitingRead(owner, principal, request, sink);
              if (isAdmitted) {
                read.tryAnswer();
              } else {
                read.refuseAsOverloaded();
              }
            });
  }

  static boolean needsNewerImage(
      ReadPlanner.Plan plan, ServingView view, byte[] buffer, int offset) {
    return (plan == ReadPlanner.Plan.ROUTE_UNKNOWN || plan == ReadPlanner.Plan.NOT_READER)
        && getClientEpoch(buffer, offset) > view.getLease().epoch();
  }

  private static long getClientEpoch(byte[] buffer, int offset) {
    return LittleEndian.getLong(buffer, offset + ReadFrames.REQUEST_EPOCH_OFFSET);
  }

  /**
   * One read, on the loop of {@code owner}. It keeps its view while it waits for shards, so the
   * lease check at its end proves that the node was a reader of every shard during the whole wait.
   */
  private final class WaitingRead {
    private final ShardService owner;
    private final ReadExecutor executor;
    private final Principal principal;
    private final byte[] request;
    private final ReadExecutor.ReplySink destination;
    private final long receivedNanos;
    private final Set<ShardState> awaitedShards = new HashSet<>();
    private final List<ShardState> pinnedShards = new ArrayList<>();
    private ServingView view = currentView.get();
    private ReadPlanner.Plan plan = ReadPlanner.Plan.BLOCKED;
    private List<DelayCheck.VoterRow> voterRows = List.of();
    private boolean hasRenewed;
    private boolean hasTimedOut;
    private int remainingShardCount;

    WaitingRead(
        ShardService owner,
        Principal principal,
        byte[] request,
        ReadExecutor.ReplySink destination) {
      this.owner = owner;
      this.principal = principal;
      this.request = request;
      this.destination = destination;
      receivedNanos = owner.getLoop().getNanoTime();
      executor = Objects.requireNonNull(executors.get(owner));
    }

    void refuseAsOverloaded() {
      executor.sendError(
          view, ReadExecutor.getRequestId(request, 0), ErrorCode.OVERLOADED, this::sendReply);
    }

    void tryAnswer() {
      plan = executor.planner.addWaitingRequest(view, principal, this::sendReply, request);
      if (plan == ReadPlanner.Plan.PLANNED) {
        executor.execute(
            view,
            request,
            receivedNanos,
            () -> {
              plan = executor.planner.checkRequest(0, this::isCaughtUp);
              voterRows = executor.planner.delayCheck.copyVoterRows();
            },
            null);
      }
      if (!hasRenewed && awaitedShards.isEmpty() && needsNewerImage(plan, view, request, 0)) {
        awaitRenewal();
      } else if (plan == ReadPlanner.Plan.BLOCKED) {
        awaitShards(new LinkedHashSet<>(executor.planner.getBlockedShards()));
      } else if (plan != ReadPlanner.Plan.PLANNED) {
        sendError();
      }
    }

    /**
     * A shard that did not block the first attempt was current then. Another loop may overwrite its
     * pending rows in place, though, unless this read has pinned them.
     */
    private boolean isCaughtUp(ShardState shard) {
      return awaitedShards.contains(shard)
          || (!awaitedShards.isEmpty() && selectService(shard).equals(owner));
    }

    private void awaitRenewal() {
      hasRenewed = true;
      Runnable retry =
          () -> {
            view = currentView.get();
            tryAnswer();
          };
      owner.handoff.runOnNodeLoop(
          () ->
              session.runAfterRenewal(
                  getClientEpoch(request, 0), _ -> owner.handoff.runOnShardLoop(retry)));
    }

    private void awaitShards(Set<ShardState> shards) {
      if (!Collections.disjoint(awaitedShards, shards)) {
        sendError();
        return;
      }
      long startNanos = owner.getLoop().getNanoTime();
      awaitedShards.addAll(shards);
      remainingShardCount = shards.size();
      for (ShardState shard : shards) {
        ShardService service = selectService(shard);
        if (service.equals(owner)) {
          service.awaitCommitted(shard, isCurrent -> handleShard(isCurrent, startNanos));
          continue;
        }
        pinnedShards.add(shard);
        Consumer<Boolean> onCommitted =
            isCurrent -> {
              shard.pinRows();
              owner.getLoop().execute(() -> handleShard(isCurrent, startNanos));
            };
        service.getLoop().execute(() -> service.awaitCommitted(shard, onCommitted));
      }
    }

    private void handleShard(boolean isCurrent, long startNanos) {
      hasTimedOut |= !isCurrent;
      if (--remainingShardCount > 0) {
        return;
      }
      recordHold(owner.getLoop().getNanoTime() - startNanos);
      if (hasTimedOut) {
        sendError();
      } else {
        tryAnswer();
      }
    }

    private ShardService selectService(ShardState shard) {
      return ShardService.select(services, shard.getShardId());
    }

    private void sendError() {
      executor.sendError(
          view, ReadExecutor.getRequestId(request, 0), plan.errorCode, this::sendReply);
    }

    private void sendReply(byte[] frame, int offset, int length) {
      pinnedShards.forEach(ShardState::unpinRows);
      waitingBytes.addAndGet(-request.length - OVERHEAD_BYTES);
      long nowNanos = owner.getLoop().getNanoTime();
      long withheldNanos = DelayCheck.computeWithheldNanos(voterRows, nowNanos);
      if (withheldNanos == 0) {
        destination.send(frame, offset, length);
        return;
      }
      byte[] reply = Arrays.copyOfRange(frame, offset, offset + length);
      waitingBytes.addAndGet(length);
      DelayTimes.runAt(
          owner.getLoop(),
          nowNanos + withheldNanos,
          () -> {
            waitingBytes.addAndGet(-length);
            ReadExecutor.putServiceTime(reply, 0, owner.getLoop().getNanoTime() - receivedNanos);
            ReadFrames.markWithheld(reply, withheldNanos);
            destination.send(reply, 0, length);
          });
    }
  }
}
