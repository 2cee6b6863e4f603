package dev.genlock.gateway.api;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import com.google.common.base.Suppliers;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.LogQuery;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.security.NodeCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The routes of feature logs. The history node answers their queries, under the caller's token. */
public final class LogRoutes {
  private static final String PATH = "/v1/deployments/{name}";
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(55);

  private record LogBody(Double sample) {}

  private record SearchBody(@Nullable String requestId) {}

  private record DriftBody(@Nullable JsonNode baseline, boolean saveBaseline) {}

  private final GenlockClient client;
  private final Supplier<HttpClient> http;

  public LogRoutes(GenlockClient client, @Nullable NodeCredentials credentials) {
    this.client = client;
    http =
        Suppliers.memoize(
            () -> {
              HttpClient.Builder builder =
                  HttpClient.newBuilder()
                      .version(HttpClient.Version.HTTP_1_1)
                      .proxy(HttpClient.Builder.NO_PROXY)
                      .connectTimeout(CONNECT_TIMEOUT);
              return (credentials == null
                      ? builder
                      : builder.sslContext(credentials.createHttpsContext()))
                  .build();
            });
  }

  public void register(Router adminRouter) {
    Router router = adminRouter.allowAnyRole();
    router.addGet(
        "/v1/history-node",
        List.of(),
        request -> {
          request.getPrincipal().checkMonitor();
          return client.callAdmin(new AdminRequest.GetHistoryNode());
        });
    router.addChange(PATH + "/log", this::setLogFraction);
    router.addGet(
        PATH + "/log",
        List.of("request_id"),
        request -> findRequest(request, request.findParameter("request_id")));
    // The server refuses some control characters in a query string, which request ids may have.
    router.addPost(
        PATH + "/log/search",
        List.of(),
        request -> findRequest(request, request.parseBody(SearchBody.class).requestId()));
    router.addGet(
        PATH + "/skew",
        List.of("since"),
        request ->
            runQuery(
                request,
                new LogQuery.CheckSkew(request.getPathParameter("name"), parsePeriod(request))));
    router.addPost(PATH + "/drift", List.of("since"), this::measureDrift);
  }

  private EpochReply setLogFraction(ApiRequest request) {
    AdminRequest.SetLogFraction change =
        new AdminRequest.SetLogFraction(
            request.getPathParameter("name"),
            ApiRequest.requireField("sample", request.parseBody(LogBody.class).sample()));
    AccessPolicy.checkRequest(request.getPrincipal(), change);
    return client.callAdmin(change, request.getAdminOptions());
  }

  private byte[] findRequest(ApiRequest request, @Nullable String requestId) {
    return runQuery(
        request,
        new LogQuery.FindRequest(
            request.getPathParameter("name"), ApiRequest.requireField("request_id", requestId)));
  }

  private byte[] measureDrift(ApiRequest request) {
    DriftBody body = request.parseBody(DriftBody.class);
    String baseline =
        body.baseline == null || body.baseline.isNull() ? null : body.baseline.toString();
    return runQuery(
        request,
        new LogQuery.MeasureDrift(
            request.getPathParameter("name"), parsePeriod(request), baseline, body.saveBaseline));
  }

  private static Duration parsePeriod(ApiRequest request) {
    String text = Objects.requireNonNullElse(request.findParameter("since"), "1h");
    Duration period = Durations.parse(text);
    if (period == null) {
      throw invalidArgument("since is " + text + "; expected a duration such as 1h");
    }
    Durations.checkRange("since", period);
    return period;
  }

  private byte[] runQuery(ApiRequest request, LogQuery query) {
    query.checkAccess(request.getPrincipal());
    String url = client.callAdmin(new AdminRequest.GetHistoryNode()).url();
    HttpRequest.Builder call =
        HttpRequest.newBuilder(URI.create(url + LogQuery.PATH))
            .timeout(QUERY_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofByteArray(MessageCodec.encodeFrame(query)));
    Optional.ofNullable(request.findAuthorization())
        .ifPresent(value -> call.header("Authorization", value));
    HttpResponse<byte[]> response;
    try {
      response = http.get().send(call.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException | InterruptedException e) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "no reply from the history node at " + url + ": " + e, e);
    }
    if (response.statusCode() != 200) {
      throw JsonCodec.read(response.body(), Refusal.class).toException();
    }
    return response.body();
  }
}
