package dev.genlock.gateway.http;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.gateway.read.PreparedRead;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers JSON routes and runs their handlers. A {@link Handler} gets a virtual thread, so it may
 * wait for the cluster or parse a large body without blocking an event loop.
 *
 * <p>Requests in progress share a memory budget. Each reserves an estimate from its Content-Length,
 * and one that does not fit is rejected with OVERLOADED before its body is read.
 */
public final class Router {
  public static final int MAX_BODY_SIZE = 16 << 20;

  /**
   * Above two consecutive client deadlines, so that the client's more precise error comes first.
   */
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(70);

  public static final String TIMER_NAME = "genlock.gateway.requests";
  private static final int MIN_RESERVED_BYTES = 64 << 10;

  /** An upper estimate of the heap that one byte of JSON takes once it is parsed into maps. */
  private static final long PARSED_BYTES_PER_BODY_BYTE = 24;

  private static final List<String> CHANGE_PARAMETERS =
      List.of("dry_run", "expect_epoch", "timeout");
  private static final Duration[] LATENCY_BUCKETS =
      DoubleStream.of(0.25, 0.5, 1, 2, 5, 10, 25, 50, 100, 250, 1000, 10_000)
          .mapToObj(millis -> Duration.ofNanos((long) (millis * 1e6)))
          .toArray(Duration[]::new);
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  /** Computes a reply: a record to serialize, or a byte[] that already holds JSON. */
  @FunctionalInterface
  public interface Handler {
    Object handle(ApiRequest request);
  }

  /** A {@link PreparedRead.Preparer} for any request of a route. */
  @FunctionalInterface
  public interface ReadHandler {
    @Nullable PreparedRead<byte[]> prepare(ApiRequest request, boolean mayBlock);
  }

  /** Starts to compute the reply of a {@link Handler}. It runs on {@code eventLoop}. */
  @FunctionalInterface
  private interface AsyncHandler {
    CompletableFuture<byte[]> start(ApiRequest request, Executor eventLoop);
  }

  private final ServerBuilder builder;
  private final MeterRegistry meters;
  private final MemoryBudget budget;
  private final boolean adminOnly;
  private final Executor executor = Thread::startVirtualThread;

  /** Creates a router whose routes need the admin role. */
  public Router(ServerBuilder builder, MeterRegistry meters, MemoryBudget budget) {
    this(builder, meters, budget, true);
  }

  private Router(
      ServerBuilder builder, MeterRegistry meters, MemoryBudget budget, boolean adminOnly) {
    this.builder = builder;
    this.meters = meters;
    this.budget = budget;
    this.adminOnly = adminOnly;
  }

  /** Returns a router whose handlers must check {@link ApiRequest#getPrincipal} themselves. */
  public Router allowAnyRole() {
    return new Router(builder, meters, budget, false);
  }

  /** Adds a GET route that accepts the query {@code parameters}. */
  public void addGet(String path, List<String> parameters, Handler handler) {
    add(HttpMethod.GET, path, parameters, handler);
  }

  /** Adds a POST route that accepts the query {@code parameters}. */
  public void addPost(String path, List<String> parameters, Handler handler) {
    add(HttpMethod.POST, path, parameters, handler);
  }

  /** Adds a POST route that reads vectors. A small read needs no virtual thread. */
  public void addRead(String path, List<String> parameters, ReadHandler handler) {
    addRead(path, parameters, MediaType.JSON, handler);
  }

  /** Adds a read whose successful replies have {@code replyType}. */
  public void addRead(
      String path, List<String> parameters, MediaType replyType, ReadHandler handler) {
    AsyncHandler asyncHandler =
        (request, eventLoop) ->
            PreparedRead.start(
                request.getBody().length,
                mayBlock -> handler.prepare(request, mayBlock),
                eventLoop,
                executor);
    builder
        .route()
        .post(path)
        .build(new RouteService(path, parameters, replyType, true, asyncHandler));
  }

  /** Adds a POST route that accepts the parameters of {@link ApiRequest#getAdminOptions}. */
  public void addChange(String path, Handler handler) {
    addPost(path, CHANGE_PARAMETERS, handler);
  }

  /** Returns the latency timer of the requests to {@code path} that end with {@code status}. */
  public Timer createTimer(String path, String status) {
    return Timer.builder(TIMER_NAME)
        .tags("route", path, "status", status)
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(meters);
  }

  /** Returns an upper estimate of the heap that a request body takes once it is parsed. */
  public static long estimateHeapBytes(long bodySize) {
    return MIN_RESERVED_BYTES + Math.clamp(bodySize, 0, MAX_BODY_SIZE) * PARSED_BYTES_PER_BODY_BYTE;
  }

  private void add(HttpMethod method, String path, List<String> parameters, Handler handler) {
    AsyncHandler asyncHandler =
        (request, _) ->
            CompletableFuture.supplyAsync(() -> encodeReply(handler.handle(request)), executor);
    builder
        .route()
        .methods(method)
        .path(path)
        .build(new RouteService(path, parameters, MediaType.JSON, false, asyncHandler));
  }

  private static byte[] encodeReply(Object reply) {
    return reply instanceof byte[] bytes ? bytes : JsonCodec.getMapper().writeValueAsBytes(reply);
  }

  /** Returns an executor that runs a task at once if it is called on {@code eventLoop}. */
  public static Executor createInlineExecutor(EventLoop eventLoop) {
    return task -> {
      if (eventLoop.inEventLoop()) {
        task.run();
      } else {
        eventLoop.execute(task);
      }
    };
  }

  private final class RouteService implements HttpService, RepeatedReadHandler.Route {
    private final String path;
    private final List<String> parameters;
    private final MediaType replyType;
    private final boolean isRead;
    private final AsyncHandler handler;
    private final Map<Integer, Timer> timersByStatus = new ConcurrentHashMap<>();

    RouteService(
        String path,
        List<String> parameters,
        MediaType replyType,
        boolean isRead,
        AsyncHandler handler) {
      this.replyType = replyType;
      this.path = path;
      this.parameters = parameters;
      this.isRead = isRead;
      this.handler = handler;
    }

    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
      if (isRead) {
        RepeatedReadHandler.recordRead(context, this);
      }
      return HttpResponse.of(
          runRequest(
                  context,
                  request.headers().contentLength(),
                  () -> request.aggregate().thenApply(aggregated -> aggregated.content().array()),
                  byteCount -> TransferLimit.reserveReply(context, byteCount))
              .thenApply(AggregatedHttpResponse::toHttpResponse));
    }

    @Override
    public CompletableFuture<AggregatedHttpResponse> repeatRead(
        ServiceRequestContext context, byte[] body, MemoryBudget.Reservation transfer) {
      return runRequest(
          context, body.length, () -> CompletableFuture.completedFuture(body), transfer::growTo);
    }

    /** Fails only if {@code receiveBody} does. {@code reserveReply} may throw OVERLOADED. */
    private CompletableFuture<AggregatedHttpResponse> runRequest(
        ServiceRequestContext context,
        long contentLength,
        Supplier<CompletableFuture<byte[]>> receiveBody,
        LongConsumer reserveReply) {
      long startNanos = System.nanoTime();
      MemoryBudget.Reservation reservation = budget.createReservation();
      try {
        if (adminOnly) {
          Authentication.getPrincipal(context).checkAdmin();
        }
        reservation.growTo(estimateHeapBytes(contentLength));
      } catch (GenlockException e) {
        return CompletableFuture.completedFuture(
            recordReply(ErrorReplies.create(e.getCode(), e.getMessage()), startNanos));
      }
      return receiveBody
          .get()
          .thenCompose(
              body ->
                  startHandler(
                          new ApiRequest(context, body, reservation),
                          createInlineExecutor(context.eventLoop().withoutContext()))
                      .handle(
                          (reply, error) ->
                              recordReply(createReply(reply, error, reserveReply), startNanos)))
          .whenComplete((_, _) -> reservation.release());
    }

    private CompletableFuture<byte[]> startHandler(ApiRequest request, Executor eventLoop) {
      try {
        request.checkParameters(parameters);
        // A chunked body has no Content-Length, so its size is known only now.
        request.reserveMemory(0);
        return handler.start(request, eventLoop);
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    private AggregatedHttpResponse createReply(
        byte[] body, @Nullable Throwable error, LongConsumer reserveReply) {
      if (error == null) {
        try {
          reserveReply.accept(body.length);
        } catch (GenlockException e) {
          // A change has been applied, and its reply exists already.
          if (!parameters.equals(CHANGE_PARAMETERS)) {
            return ErrorReplies.create(e.getCode(), e.getMessage());
          }
        }
        return AggregatedHttpResponse.of(HttpStatus.OK, replyType, body);
      }
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      if (cause instanceof GenlockException known) {
        return ErrorReplies.create(known);
      }
      LOG.error("the handler of {} failed", path, cause);
      return ErrorReplies.create(ErrorCode.INTERNAL, "internal error; see the gateway's log");
    }

    private AggregatedHttpResponse recordReply(AggregatedHttpResponse reply, long startNanos) {
      timersByStatus
          .computeIfAbsent(reply.status().code(), status -> createTimer(path, status.toString()))
          .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
      return reply;
    }
  }
}
