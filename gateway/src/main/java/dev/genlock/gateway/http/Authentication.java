package dev.genlock.gateway.http;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.Authenticator;
import dev.genlock.protocol.security.Principal;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the caller of every HTTP and gRPC request before its body is read. The gateway's own
 * client may do anything, so each service must check {@link #getPrincipal} before it uses it.
 */
public final class Authentication implements DecoratingHttpServiceFunction {
  private static final AttributeKey<Principal> PRINCIPAL =
      AttributeKey.valueOf(Authentication.class, "PRINCIPAL");
  private static final int GRPC_UNAUTHENTICATED = 16;

  private final Authenticator authenticator;
  private final boolean requireTls;
  private final Predicate<String> isPublicPath;

  public Authentication(
      Authenticator authenticator, boolean requireTls, Predicate<String> isPublicPath) {
    this.isPublicPath = isPublicPath;
    this.requireTls = requireTls;
    this.authenticator = authenticator;
  }

  /** Returns the caller of a request whose path is not public. */
  public static Principal getPrincipal(ServiceRequestContext context) {
    return Objects.requireNonNull(context.attr(PRINCIPAL), "the request is not authenticated");
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    if (requireTls && !context.sessionProtocol().isTls()) {
      return createRejection(
          request.contentType(),
          GenlockException.invalidArgument("this gateway accepts only TLS; use an https:// URL"));
    }
    if (!isPublicPath.test(context.path())) {
      try {
        context.setAttr(
            PRINCIPAL,
            authenticator.authenticateHeader(request.headers().get(HttpHeaderNames.AUTHORIZATION)));
      } catch (GenlockException e) {
        return createRejection(request.contentType(), e);
      }
    }
    return delegate.serve(context, request);
  }

  private static HttpResponse createRejection(@Nullable MediaType type, GenlockException failure) {
    if (type == null || !type.subtype().startsWith("grpc")) {
      return ErrorReplies.create(failure.getCode(), failure.getMessage()).toHttpResponse();
    }
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .contentType(type)
            .addInt("grpc-status", GRPC_UNAUTHENTICATED)
            .add("grpc-message", failure.getMessage().replaceAll("[^ -$&-~]", "?"))
            .endOfStream(true)
            .build());
  }
}
