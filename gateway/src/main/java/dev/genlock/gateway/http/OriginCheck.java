package dev.genlock.gateway.http;

import static dev.genlock.core.error.GenlockException.formatValue;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.genlock.core.error.ErrorCode;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Rejects requests that a page of another site makes through a user's browser. A browser sends
 * Origin with every POST, and it must name this gateway. With DNS rebinding, Origin and Host both
 * name the other site, so a gateway on loopback also requires Host to be localhost or an IP
 * address.
 */
public final class OriginCheck implements DecoratingHttpServiceFunction {
  private static final Pattern LOCAL_HOST =
      Pattern.compile("(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

  private final boolean loopback;

  public OriginCheck(boolean loopback) {
    this.loopback = loopback;
  }

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    String host = Objects.requireNonNullElse(request.authority(), "");
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (loopback && !LOCAL_HOST.matcher(host).matches()) {
      return createRejection(
          "Host is %s; a gateway that listens on loopback accepts only localhost or an IP address"
              .formatted(formatValue(host)));
    }
    if (origin != null
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      return createRejection(
          "Origin %s differs from Host %s; cross-site requests are not allowed"
              .formatted(formatValue(origin), formatValue(host)));
    }
    return delegate.serve(context, request);
  }

  private static HttpResponse createRejection(String message) {
    return ErrorReplies.create(ErrorCode.PERMISSION_DENIED, message).toHttpResponse();
  }
}
