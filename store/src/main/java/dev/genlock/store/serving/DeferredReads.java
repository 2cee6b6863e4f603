package dev.genlock.store.serving;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.state.ShardState;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Answers, on the protocol loop, the reads that a read loop cannot answer at once: those of pending
 * rows, and those from a client that has seen a newer epoch than this node.
 */
final class DeferredReads {
  private static final long MAX_WAITING_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES = 512;

  private final EventLoop loop;
  private final RegistrySession session;
  private final ReplicaSet replicas;
  private final Supplier<ServingView> currentView;
  private final ReadExecutor executor;
  private final ServingMetrics metrics;
  private final AtomicLong waitingBytes = new AtomicLong();

  DeferredReads(
      EventLoop loop,
      RegistrySession session,
      ReplicaSet replicas,
      Supplier<ServingView> currentView,
      ReadExecutor executor,
      ServingMetrics metrics) {
    this.loop = loop;
    this.session = session;
    this.replicas = replicas;
    this.currentView = currentView;
    this.executor = executor;
    this.metrics = metrics;
  }

  /** Reserves space for a request, which must then be passed to {@link #submit}. Thread-safe. */
  boolean tryReserve(int requestLength) {
    if (waitingBytes.get() > MAX_WAITING_BYTES) {
      return false;
    }
    waitingBytes.addAndGet(requestLength + OVERHEAD_BYTES);
    metrics.deferredReads.increment();
    return true;
  }

  void submit(Principal principal, byte[] request, ReadExecutor.ReplySink destination) {
    ReadExecutor.ReplySink sink =
        (frame, offset, length) -> {
          waitingBytes.addAndGet(-request.length - OVERHEAD_BYTES);
          destination.send(frame, offset, length);
        };
    ServingView view = currentView.get();
    ReadPlanner.Plan plan = executor.planner.planRequest(view, principal, sink, request, true);
    if (needsNewerImage(plan, view, request, 0)) {
      session.runAfterRenewal(
          _ -> {
            ServingView renewed = currentView.get();
            resolve(
                principal,
                renewed,
                request,
                executor.planner.planRequest(renewed, principal, sink, request, true),
                sink);
          });
    } else {
      resolve(principal, view, request, plan, sink);
    }
  }

  static boolean needsNewerImage(
      ReadPlanner.Plan plan, ServingView view, byte[] buffer, int offset) {
    return (plan == ReadPlanner.Plan.ROUTE_UNKNOWN || plan == ReadPlanner.Plan.NOT_READER)
        && LittleEndian.getLong(buffer, offset + ReadFrames.REQUEST_EPOCH_OFFSET)
            > view.getLease().epoch();
  }

  private void resolve(
      Principal principal,
      ServingView view,
      byte[] request,
      ReadPlanner.Plan plan,
      ReadExecutor.ReplySink sink) {
    if (plan == ReadPlanner.Plan.BLOCKED) {
      awaitShards(
          principal, view, request, new LinkedHashSet<>(executor.planner.getBlockedShards()), sink);
    } else {
      answer(view, request, plan, sink);
    }
  }

  /**
   * The read keeps {@code view}, so the lease check at its end proves that the node was a reader of
   * every shard during the whole wait.
   */
  private void awaitShards(
      Principal principal,
      ServingView view,
      byte[] request,
      Set<ShardState> shards,
      ReadExecutor.ReplySink sink) {
    long startNanos = loop.getNanoTime();
    Consumer<Boolean> onShardDone =
        new Consumer<>() {
          private int remainingCount = shards.size();
          private boolean allCaughtUp = true;

          @Override
          public void accept(Boolean caughtUp) {
            allCaughtUp &= caughtUp;
            if (--remainingCount == 0) {
              metrics.heldReads.increment();
              metrics.holdSeconds.increment((loop.getNanoTime() - startNanos) / 1e9);
              answer(
                  view,
                  request,
                  allCaughtUp
                      ? executor.planner.planRequest(view, principal, sink, request, false)
                      : ReadPlanner.Plan.BLOCKED,
                  sink);
            }
          }
        };
    for (ShardState shard : shards) {
      Objects.requireNonNull(replicas.find(shard.getShardId())).awaitCommitted(onShardDone);
    }
  }

  private void answer(
      ServingView view, byte[] request, ReadPlanner.Plan plan, ReadExecutor.ReplySink sink) {
    if (plan == ReadPlanner.Plan.PLANNED) {
      executor.execute(view, request, () -> {});
    } else {
      executor.sendError(view, ReadExecutor.getRequestId(request, 0), plan.errorCode, sink);
    }
  }
}
