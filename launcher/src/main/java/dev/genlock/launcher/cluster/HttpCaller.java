package dev.genlock.launcher.cluster;

import dev.genlock.protocol.security.ClientCredentials;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An HTTP client that applies a cluster's credentials, if it has any, to every request. */
public final class HttpCaller implements AutoCloseable {
  private final @Nullable ClientCredentials credentials;
  private final HttpClient http;

  public HttpCaller(@Nullable ClientCredentials credentials) {
    this.credentials = credentials;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http =
        (credentials == null ? builder : builder.sslContext(credentials.createHttpsContext()))
            .build();
  }

  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest.Builder request, HttpResponse.BodyHandler<T> handler) {
    if (credentials != null) {
      request.setHeader("Authorization", credentials.getAuthorizationHeader());
    }
    return http.sendAsync(request.build(), handler);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
