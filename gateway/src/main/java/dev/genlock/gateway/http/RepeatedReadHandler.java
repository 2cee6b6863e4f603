package dev.genlock.gateway.http;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.GenlockException;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers an HTTP/1.1 read without Armeria, which costs more than a small read, if Armeria has
 * routed and accepted the same URL and headers on this connection. Every other request passes on.
 * See journal/gateway-reads.md.
 */
public final class RepeatedReadHandler extends ChannelDuplexHandler {
  /** Armeria closes a connection on which it sees no request, so it gets one at this interval. */
  private static final long MAX_TEMPLATE_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The array for a body is allocated before its bytes arrive. */
  private static final int MAX_BODY_SIZE = 1 << 20;

  private static final byte[] NO_BODY = {};

  /** The headers besides Host on which the checks and the reply of a read depend. */
  private static final List<AsciiString> COMPARED_HEADERS =
      List.of(HttpHeaderNames.AUTHORIZATION, HttpHeaderNames.ORIGIN, HttpHeaderNames.USER_AGENT);

  /** The headers that change how a request is transferred. */
  private static final List<AsciiString> TRANSFER_HEADERS =
      List.of(HttpHeaderNames.EXPECT, HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderNames.UPGRADE);

  private static final AttributeKey<Template> TEMPLATE =
      AttributeKey.valueOf(RepeatedReadHandler.class, "TEMPLATE");

  /** Runs a read again with another body. {@code transfer} is charged for the reply. */
  @FunctionalInterface
  interface Route {
    CompletableFuture<AggregatedHttpResponse> repeatRead(
        ServiceRequestContext context, byte[] body, MemoryBudget.Reservation transfer);
  }

  /** The connection's last read that Armeria passed to its route. */
  private record Template(ServiceRequestContext context, Route route, long arrivalNanos) {}

  private final Authentication authentication;
  private final Draining draining;

  /** Covers the body, and then the reply, of the repeated read in progress. */
  private final MemoryBudget.Reservation transfer;

  /** The messages that arrived during a read, because the caller pipelines its requests. */
  private final ArrayDeque<Object> queuedMessages = new ArrayDeque<>();

  /** The requests that Armeria has yet to answer. */
  private int forwardedCount;

  /** Not null while the body of a repeated read arrives. */
  private @Nullable Template template;

  /** Not null while a body, or a reply, waits for the network. */
  private @Nullable Future<?> timeout;

  private byte[] body = NO_BODY;
  private int bodyLength;
  private boolean isReading;
  private long dateSeconds;
  private String date = "";

  public RepeatedReadHandler(
      Authentication authentication, TransferLimit transferLimit, Draining draining) {
    this.authentication = authentication;
    transfer = transferLimit.createReservation();
    this.draining = draining;
  }

  /** Lets later requests on the connection of {@code context} repeat it through {@code route}. */
  static void recordRead(ServiceRequestContext context, Route route) {
    if (!context.sessionProtocol().isMultiplex()) {
      Objects.requireNonNull(context.log().partial().channel())
          .attr(TEMPLATE)
          .set(new Template(context, route, System.nanoTime()));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isReading) {
      context.channel().config().setAutoRead(false);
      queuedMessages.add(message);
    } else if (template != null) {
      addContent(context, template, (HttpContent) message);
    } else if (!(message instanceof HttpRequest request)) {
      context.fireChannelRead(message);
    } else if (!tryBeginRequest(context, request)) {
      forwardedCount++;
      context.fireChannelRead(message);
    }
  }

  private boolean tryBeginRequest(ChannelHandlerContext context, HttpRequest request) {
    Template candidate = context.channel().attr(TEMPLATE).get();
    if (forwardedCount > 0
        || candidate == null
        || System.nanoTime() - candidate.arrivalNanos() > MAX_TEMPLATE_AGE_NANOS
        || !request.decoderResult().isSuccess()
        || !isRepetition(request, candidate.context().request().headers())) {
      return false;
    }
    long contentLength = HttpUtil.getContentLength(request, -1L);
    if (contentLength < 0 || contentLength > MAX_BODY_SIZE || !draining.tryBeginRequest()) {
      return false;
    }
    try {
      transfer.growTo(contentLength);
    } catch (GenlockException e) {
      // Armeria sends the refusal, and discards the body.
      draining.finishRequest();
      return false;
    }
    template = candidate;
    body = new byte[(int) contentLength];
    bodyLength = 0;
    return true;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (template != null && timeout == null) {
      startTimeout(context);
    }
    context.fireChannelReadComplete();
  }

  private void startTimeout(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () -> context.close(), Router.REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  private static boolean isRepetition(HttpRequest request, RequestHeaders previous) {
    HttpHeaders headers = request.headers();
    for (AsciiString name : COMPARED_HEADERS) {
      if (!Objects.equals(headers.get(name), previous.get(name))) {
        return false;
      }
    }
    for (AsciiString name : TRANSFER_HEADERS) {
      if (headers.contains(name)) {
        return false;
      }
    }
    return request.method().equals(HttpMethod.POST)
        && request.protocolVersion().equals(HttpVersion.HTTP_1_1)
        && request.uri().equals(previous.path())
        && Objects.equals(headers.get(HttpHeaderNames.HOST), previous.authority())
        && !headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE, true);
  }

  private void addContent(ChannelHandlerContext context, Template repeated, HttpContent content) {
    int length = content.content().readableBytes();
    content.content().readBytes(body, bodyLength, length);
    bodyLength += length;
    content.release();
    if (content instanceof LastHttpContent) {
      template = null;
      isReading = true;
      cancelTimeout();
      var _ =
          startRead(repeated)
              .thenAcceptAsync(
                  reply -> sendReply(context, reply),
                  Router.createInlineExecutor(context.channel().eventLoop()));
    }
  }

  private CompletableFuture<AggregatedHttpResponse> startRead(Template repeated) {
    try {
      // The token may have expired, or been revoked.
      authentication.authenticateRequest(repeated.context());
    } catch (GenlockException e) {
      return CompletableFuture.completedFuture(ErrorReplies.create(e));
    }
    return repeated.route().repeatRead(repeated.context(), body, transfer);
  }

  private void sendReply(ChannelHandlerContext context, AggregatedHttpResponse reply) {
    ChannelFuture write = context.writeAndFlush(convertReply(reply));
    if (write.isDone()) {
      finishRead(context);
    } else {
      startTimeout(context);
      var _ = write.addListener(_ -> finishRead(context));
    }
  }

  private FullHttpResponse convertReply(AggregatedHttpResponse reply) {
    long nowSeconds = System.currentTimeMillis() / 1000;
    if (nowSeconds != dateSeconds) {
      dateSeconds = nowSeconds;
      date = DateFormatter.format(Date.from(Instant.ofEpochSecond(nowSeconds)));
    }
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status().code()),
            Unpooled.wrappedBuffer(reply.content().array()));
    response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, String.valueOf(reply.contentType()))
        .addInt(HttpHeaderNames.CONTENT_LENGTH, reply.content().length())
        .add(HttpHeaderNames.DATE, date);
    return response;
  }

  private void releaseRead() {
    cancelTimeout();
    body = NO_BODY;
    transfer.release();
    draining.finishRequest();
  }

  private void finishRead(ChannelHandlerContext context) {
    releaseRead();
    if (queuedMessages.isEmpty()) {
      isReading = false;
    } else {
      // A task, because a run of refusals would otherwise recurse.
      context.executor().execute(() -> readQueuedMessages(context));
    }
  }

  private void readQueuedMessages(ChannelHandlerContext context) {
    isReading = false;
    context.channel().config().setAutoRead(true);
    while (!isReading && !queuedMessages.isEmpty()) {
      channelRead(context, queuedMessages.remove());
    }
    if (isReading) {
      context.channel().config().setAutoRead(queuedMessages.isEmpty());
    }
    channelReadComplete(context);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof LastHttpContent
        && !(message instanceof HttpResponse response
            && response.status().codeClass() == HttpStatusClass.INFORMATIONAL)) {
      forwardedCount--;
    }
    var _ = context.write(message, promise);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (template != null) {
      template = null;
      releaseRead();
    }
    queuedMessages.forEach(ReferenceCountUtil::release);
    queuedMessages.clear();
    context.fireChannelInactive();
  }
}
