package dev.genlock.gateway.http;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Refuses new requests, /health included, while the gateway stops. Armeria's graceful shutdown
 * accepts them until its timeout, and would then abort writes with an unknown outcome.
 */
public final class Draining implements DecoratingHttpServiceFunction {
  /** One for the gateway until it stops, and one for each request that bypasses Armeria. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private volatile boolean started;

  /** Returns a future that completes when the requests of {@link #tryBeginRequest} have ended. */
  public synchronized CompletableFuture<Void> start() {
    if (!started) {
      started = true;
      finishRequest();
    }
    return drained;
  }

  /** Returns false once draining has started. Otherwise {@link #finishRequest} must follow. */
  boolean tryBeginRequest() {
    return !started && referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void finishRequest() {
    if (referenceCount.decrementAndGet() == 0) {
      drained.complete(null);
    }
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    if (!started) {
      return delegate.serve(context, request);
    }
    var _ = context.initiateConnectionShutdown();
    return ErrorReplies.createRejection(
        request,
        new GenlockException(
            ErrorCode.UNAVAILABLE, "the gateway is stopping, and did not start this request"));
  }
}
