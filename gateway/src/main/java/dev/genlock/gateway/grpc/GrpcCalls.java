package dev.genlock.gateway.grpc;

import com.google.protobuf.MessageLite;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.http.Authentication;
import dev.genlock.gateway.http.GrpcErrors;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.http.TransferLimit;
import dev.genlock.gateway.read.PreparedRead;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.security.Principal;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the unary calls of the gateway's gRPC services, as {@link Router} runs HTTP requests: within
 * the same memory budget, and counted in the same timer.
 */
public final class GrpcCalls {
  private static final Logger LOG = LoggerFactory.getLogger(GrpcCalls.class);

  /**
   * One call in progress. The handler must check {@code principal} before it uses the cluster.
   *
   * @param arrivalNanos a monotonic time that is later than the caller's send time
   */
  public record Call(Principal principal, MemoryBudget.Reservation memory, long arrivalNanos) {
    /** Returns the options that name the caller in the history. */
    AdminOptions createAdminOptions() {
      return AccessPolicy.restrictOptions(principal, AdminOptions.DEFAULT);
    }

    /** An empty {@code idempotencyKey} is an unset field. */
    AdminOptions createAdminOptions(String idempotencyKey, boolean dryRun) {
      return createAdminOptions()
          .withIdempotencyKey(idempotencyKey.isEmpty() ? null : idempotencyKey)
          .withDryRun(dryRun);
    }
  }

  private record TimerKey(String path, Status.Code status) {}

  private final Router router;
  private final Executor executor = Thread::startVirtualThread;
  private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();

  public GrpcCalls(Router router) {
    this.router = router;
  }

  /** Answers a call with the result of {@code handler}, which may block. */
  public <R extends MessageLite> void run(StreamObserver<R> observer, Function<Call, R> handler) {
    start(
        observer, (call, _) -> CompletableFuture.supplyAsync(() -> handler.apply(call), executor));
  }

  /** Answers a call that reads vectors. A small read needs no virtual thread. */
  public <R extends MessageLite> void runRead(
      MessageLite request,
      StreamObserver<R> observer,
      Function<Call, PreparedRead.Preparer<R>> handler) {
    start(
        observer,
        (call, eventLoop) ->
            PreparedRead.start(
                request.getSerializedSize(), handler.apply(call), eventLoop, executor));
  }

  private <R extends MessageLite> void start(
      StreamObserver<R> observer, BiFunction<Call, Executor, CompletableFuture<R>> handler) {
    ServiceRequestContext context = ServiceRequestContext.current();
    MemoryBudget.Reservation memory = GrpcMemoryLimit.takeReservation(context);
    if (memory == null) {
      return;
    }
    Call call = new Call(Authentication.getPrincipal(context), memory, System.nanoTime());
    // A response must not wait in the loop's queue after its lease was checked there.
    Executor eventLoop = Router.createInlineExecutor(context.eventLoop().withoutContext());
    var _ =
        CompletableFuture.completedFuture(call)
            .thenCompose(_ -> handler.apply(call, eventLoop))
            .thenApply(
                response -> {
                  TransferLimit.reserveReply(context, response.getSerializedSize());
                  return response;
                })
            .whenCompleteAsync(
                (response, error) -> finishCall(context, call, observer, response, error),
                eventLoop);
  }

  private <R> void finishCall(
      ServiceRequestContext context,
      Call call,
      StreamObserver<R> observer,
      R response,
      @Nullable Throwable error) {
    // The response occupies the heap until the caller has received it.
    context.log().whenComplete().thenRun(call.memory()::release);
    StatusRuntimeException failure =
        error == null ? null : convertFailure(context.path(), Exceptions.peel(error));
    timers
        .computeIfAbsent(
            new TimerKey(
                context.path(), failure == null ? Status.Code.OK : failure.getStatus().getCode()),
            key -> router.createTimer(key.path(), key.status().name()))
        .record(System.nanoTime() - call.arrivalNanos(), TimeUnit.NANOSECONDS);
    if (failure == null) {
      observer.onNext(response);
      observer.onCompleted();
    } else {
      observer.onError(failure);
    }
  }

  private static StatusRuntimeException convertFailure(String path, Throwable failure) {
    if (failure instanceof GenlockException known) {
      return GrpcErrors.createException(known.getCode(), known.getMessage());
    }
    LOG.error("the handler of {} failed", path, failure);
    return GrpcErrors.createException(ErrorCode.INTERNAL, "internal error; see the gateway's log");
  }
}
