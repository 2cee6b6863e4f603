package dev.genlock.gateway.grpc;

import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.http.Authentication;
import dev.genlock.gateway.http.GrpcErrors;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.http.Router;
import dev.genlock.protocol.security.Principal;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the unary calls of the gateway's gRPC services, as {@link Router} runs HTTP requests: each
 * on a virtual thread, within the same memory budget, and counted in the same timer.
 */
public final class GrpcCalls {
  private static final Logger LOG = LoggerFactory.getLogger(GrpcCalls.class);

  /**
   * One call in progress. The handler must check {@code principal} before it uses the cluster.
   *
   * @param arrivalNanos a monotonic time that is later than the caller's send time
   */
  public record Call(Principal principal, MemoryBudget.Reservation memory, long arrivalNanos) {}

  private record TimerKey(String path, Status.Code status) {}

  private final Router router;
  private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();

  public GrpcCalls(Router router) {
    this.router = router;
  }

  /** Answers a call with the result of {@code handler}, which may block. */
  public <R> void run(StreamObserver<R> observer, Function<Call, R> handler) {
    ServiceRequestContext context = ServiceRequestContext.current();
    MemoryBudget.Reservation memory = GrpcMemoryLimit.takeReservation(context);
    if (memory == null) {
      return;
    }
    Call call = new Call(Authentication.getPrincipal(context), memory, System.nanoTime());
    Thread.startVirtualThread(
        () -> {
          Status.Code status = Status.Code.OK;
          try {
            R response = handler.apply(call);
            context
                .eventLoop()
                .execute(
                    () -> {
                      observer.onNext(response);
                      observer.onCompleted();
                    });
          } catch (RuntimeException e) {
            StatusRuntimeException failure = convertFailure(context.path(), e);
            status = failure.getStatus().getCode();
            context.eventLoop().execute(() -> observer.onError(failure));
          } finally {
            // The response occupies the heap until the caller has received it.
            context.log().whenComplete().thenRun(memory::release);
          }
          timers
              .computeIfAbsent(
                  new TimerKey(context.path(), status),
                  key -> router.createTimer(key.path(), key.status().name()))
              .record(System.nanoTime() - call.arrivalNanos(), TimeUnit.NANOSECONDS);
        });
  }

  private static StatusRuntimeException convertFailure(String path, RuntimeException failure) {
    if (failure instanceof GenlockException known) {
      return GrpcErrors.createException(known.getCode(), known.getMessage());
    }
    LOG.error("the handler of {} failed", path, failure);
    return GrpcErrors.createException(ErrorCode.INTERNAL, "internal error; see the gateway's log");
  }
}
