package dev.genlock.gateway.grpc;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.GenlockException;
import dev.genlock.gateway.http.MemoryBudget;
import dev.genlock.gateway.http.Router;
import io.netty.util.AttributeKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves memory for a gRPC request before it is decompressed and parsed, because a parsed message
 * can be many times as large as its body. While the body arrives, {@code TransferLimit} counts it.
 */
public final class GrpcMemoryLimit implements DecoratingHttpServiceFunction {
  private static final AttributeKey<MemoryBudget.Reservation> RESERVATION =
      AttributeKey.valueOf(GrpcMemoryLimit.class, "RESERVATION");

  /** A compression flag and a length precede the message. */
  private static final int PREFIX_BYTES = 5;

  private final MemoryBudget budget;

  public GrpcMemoryLimit(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns the call's reservation, which the caller must release, or null if the call ended. */
  static MemoryBudget.@Nullable Reservation takeReservation(ServiceRequestContext context) {
    return context.setAttr(RESERVATION, null);
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) {
    return HttpResponse.of(
        request
            .aggregate()
            .thenApplyAsync(body -> serveComplete(delegate, context, body), context.eventLoop()));
  }

  private HttpResponse serveComplete(
      HttpService delegate, ServiceRequestContext context, AggregatedHttpRequest request) {
    MemoryBudget.Reservation reservation = budget.createReservation();
    reservation.growTo(Router.estimateHeapBytes(measureMessage(request.content().array())));
    context.setAttr(RESERVATION, reservation);
    context
        .log()
        .whenComplete()
        .thenRun(
            () -> {
              if (takeReservation(context) != null) {
                reservation.release();
              }
            });
    HttpRequest complete = request.toHttpRequest();
    context.updateRequest(complete);
    try {
      return delegate.serve(context, complete);
    } catch (Exception e) {
      return Exceptions.throwUnsafely(e);
    }
  }

  /** Returns the uncompressed size. It stops counting above the size that Armeria refuses. */
  private static long measureMessage(byte[] body) {
    if (body.length < PREFIX_BYTES || body[0] == 0) {
      return body.length;
    }
    try (InputStream message =
        new GZIPInputStream(
            new ByteArrayInputStream(body, PREFIX_BYTES, body.length - PREFIX_BYTES))) {
      return message.skip(Router.MAX_BODY_SIZE);
    } catch (IOException e) {
      throw GenlockException.invalidArgument(
          "the compressed message is not valid gzip: " + e.getMessage());
    }
  }
}
