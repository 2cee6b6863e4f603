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
 * Stops the gateway's traffic in two steps. After {@link #announceStop}, /health fails, and each
 * other request is served and ends its connection. After {@link #start}, new requests are refused:
 * Armeria's graceful shutdown accepts them until its timeout, and would then abort writes with an
 * unknown outcome.
 */
public final class Draining implements DecoratingHttpServiceFunction {
  /** One for the gateway until it stops, and one for each request that bypasses Armeria. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private volatile boolean announced;
  private volatile boolean started;

  public void announceStop() {
    announced = true;
  }

  /** Returns a future that completes when the requests of {@link #tryBeginRequest} have ended. */
  public synchronized CompletableFuture<Void> start() {
    if (!started) {
      started = true;
      announceStop();
      finishRequest();
    }
    return drained;
  }

  /** Returns false once the stop is announced. Otherwise {@link #finishRequest} must follow. */
  boolean tryBeginRequest() {
    return !announced && referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void finishRequest() {
    if (referenceCount.decrementAndGet() == 0) {
      drained.complete(null);
    }
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    if (!announced) {
      return delegate.serve(context, request);
    }
    var _ = context.initiateConnectionShutdown();
    if (!started && !context.path().equals("/health")) {
      return delegate.serve(context, request);
    }
    return ErrorReplies.createRejection(
        request,
        new GenlockException(
            ErrorCode.UNAVAILABLE, "the gateway is stopping, and did not start this request"));
  }
}
