package dev.genlock.gateway.http;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.Authenticator;
import dev.genlock.protocol.security.Principal;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Identifies the caller of every HTTP and gRPC request before its body is read. The gateway's own
 * client may do anything, so each service must check {@link #getPrincipal} before it uses it.
 */
public final class Authentication implements DecoratingHttpServiceFunction {
  private static final AttributeKey<Principal> PRINCIPAL =
      AttributeKey.valueOf(Authentication.class, "PRINCIPAL");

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

  /** Sets the caller of the request of {@code context}, or throws UNAUTHENTICATED. */
  void authenticateRequest(ServiceRequestContext context) {
    String header = context.request().headers().get(HttpHeaderNames.AUTHORIZATION);
    context.setAttr(PRINCIPAL, authenticator.authenticateHeader(header));
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    if (requireTls && !context.sessionProtocol().isTls()) {
      return ErrorReplies.createRejection(
          request,
          GenlockException.invalidArgument("this gateway accepts only TLS; use an https:// URL"));
    }
    if (!isPublicPath.test(context.path())) {
      try {
        authenticateRequest(context);
      } catch (GenlockException e) {
        return ErrorReplies.createRejection(request, e);
      }
    }
    return delegate.serve(context, request);
  }
}
