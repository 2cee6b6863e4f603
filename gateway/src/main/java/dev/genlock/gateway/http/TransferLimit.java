package dev.genlock.gateway.http;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.util.AttributeKey;
import org.reactivestreams.Publisher;

/**
 * Bounds the bytes of all POST bodies that are being received and of their replies that are being
 * sent. A handler's own reservation covers neither a body of unknown length that is still arriving,
 * nor a reply that the caller does not read.
 */
public final class TransferLimit implements DecoratingHttpServiceFunction {
  /** Reserved first, so that a small reply to an applied change is never refused. */
  private static final int INITIAL_BYTES = 16 << 10;

  private static final AttributeKey<Transfer> TRANSFER =
      AttributeKey.valueOf(TransferLimit.class, "TRANSFER");

  private final MemoryBudget budget;

  public TransferLimit(long capacityBytes) {
    budget = new MemoryBudget(capacityBytes);
  }

  /** Returns a share for a transfer that does not pass through {@link #serve}. */
  MemoryBudget.Reservation createReservation() {
    return budget.createReservation();
  }

  /** Throws OVERLOADED. Call it before the reply's headers are sent, so that it can be refused. */
  public static void reserveReply(ServiceRequestContext context, long byteCount) {
    Transfer transfer = context.attr(TRANSFER);
    if (transfer != null) {
      transfer.reserveBytes(byteCount);
    }
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    if (request.method() != HttpMethod.POST) {
      return delegate.serve(context, request);
    }
    Transfer transfer = new Transfer();
    context.setAttr(TRANSFER, transfer);
    context.log().whenComplete().thenRun(transfer::release);
    HttpRequest counted = request;
    if (request.headers().contentLength() >= 0) {
      transfer.reserveBytes(Math.min(request.headers().contentLength(), Router.MAX_BODY_SIZE));
    } else {
      // As a plain Publisher, because aggregate() would otherwise collect first and count
      // afterwards.
      @SuppressWarnings("UnnecessaryMethodReference")
      Publisher<HttpObject> body = request.peekData(transfer::addRequestData)::subscribe;
      counted = HttpRequest.of(request.headers(), body);
      context.updateRequest(counted);
    }
    return delegate.serve(context, counted);
  }

  private final class Transfer {
    private final MemoryBudget.Reservation reservation = budget.createReservation();
    private long requestBytes;

    private boolean released;

    Transfer() {
      reservation.growTo(INITIAL_BYTES);
    }

    synchronized void addRequestData(HttpData data) {
      requestBytes += data.length();
      reserveBytes(requestBytes);
    }

    synchronized void reserveBytes(long byteCount) {
      if (!released) {
        reservation.growTo(byteCount);
      }
    }

    synchronized void release() {
      released = true;
      reservation.release();
    }
  }
}
