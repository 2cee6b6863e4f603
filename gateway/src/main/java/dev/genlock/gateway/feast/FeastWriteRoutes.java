package dev.genlock.gateway.feast;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.gateway.http.ApiRequest.requireField;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriteResult;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.write.WriterCache;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Feast's /push and /write-to-online-store. Neither request has a version, so the URL or the token
 * binds it to one source generation.
 */
public final class FeastWriteRoutes {
  private static final String BOUND_PREFIX = "/feast/{name}/{generation}";
  private static final int MAX_CACHED_VIEW_COUNT = 10_000;

  /** Covers the map entry of a value and its encoded form. */
  private static final long HEAP_BYTES_PER_VALUE = 96;

  @JsonIgnoreProperties({"allow_registry_cache", "transform_on_write"})
  private record PushBody(String pushSourceName, Map<String, Object> df, @Nullable String to) {}

  @JsonIgnoreProperties("transform_on_write")
  private record WriteBody(
      String featureViewName, Map<String, Object> df, @Nullable Boolean allowRegistryCache) {
    /** The client of Feast's remote online store always overrides this default. */
    boolean isFromFeastClient() {
      return Objects.equals(allowRegistryCache, false);
    }
  }

  private record Target(GenerationName source, @Nullable String revision) {}

  private record ViewOfSource(String view, String source) {}

  private final GenlockClient client;
  private final WriterCache writers;

  /** An entry is checked again in the background, so that no write waits for the registry. */
  private final LoadingCache<ViewOfSource, @Nullable Boolean> knownViews =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_VIEW_COUNT)
          .refreshAfterWrite(Duration.ofMinutes(1))
          .executor(task -> Thread.ofVirtual().start(task))
          .build(key -> fetchIsViewOfSource(key) ? true : null);

  public FeastWriteRoutes(GenlockClient client, WriterCache writers) {
    this.client = client;
    this.writers = writers;
  }

  public void register(Router adminRouter) {
    Router router = adminRouter.allowAnyRole();
    addRoutes(router, "/feast", request -> new Target(getBoundSource(request), null));
    addRoutes(router, BOUND_PREFIX, request -> new Target(request.getGeneration(), null));
    addRoutes(
        router,
        BOUND_PREFIX + "/{revision}",
        request -> new Target(request.getGeneration(), request.getPathParameter("revision")));
  }

  private void addRoutes(Router router, String prefix, Function<ApiRequest, Target> getTarget) {
    Function<ApiRequest, Target> authorizeTarget =
        request -> {
          Target target = getTarget.apply(request);
          request.getPrincipal().checkWrite(target.source().name(), target.source().number());
          return target;
        };
    router.addPost(
        prefix + "/push", List.of(), request -> pushRows(request, authorizeTarget.apply(request)));
    router.addPost(
        prefix + "/write-to-online-store",
        List.of(),
        request -> writeView(request, authorizeTarget.apply(request)));
  }

  private static GenerationName getBoundSource(ApiRequest request) {
    GenerationName source = request.getPrincipal().findBoundSource();
    if (source == null) {
      throw invalidArgument(
          "the request is not bound to a source generation; use a token with exactly one role"
              + " writer:SOURCE@N, or a URL that starts with /feast/{source}/{generation}");
    }
    return source;
  }

  private WriteResult pushRows(ApiRequest request, Target target) {
    PushBody body = JsonCodec.readData(request.getBody(), PushBody.class);
    if (body.to() != null && !body.to().equals("online")) {
      throw invalidArgument(
          "to is " + formatValue(body.to()) + "; expected online, as there is no offline store");
    }
    String name = requireField("push_source_name", body.pushSourceName());
    if (!name.equals(target.source().name())) {
      throw invalidArgument(
          "push_source_name is %s, but the request is bound to source %s"
              .formatted(formatValue(name), target.source()));
    }
    return writeRows(request, target, requireField("df", body.df()), false);
  }

  private WriteResult writeView(ApiRequest request, Target target) {
    WriteBody body = JsonCodec.readData(request.getBody(), WriteBody.class);
    String name = requireField("feature_view_name", body.featureViewName());
    if (!name.equals(target.source().name()) && !isViewOfSource(name, target.source().name())) {
      throw invalidArgument(
          "feature_view_name is %s, which is neither the bound source %s nor a view of it"
              .formatted(formatValue(name), target.source()));
    }
    return writeRows(request, target, requireField("df", body.df()), body.isFromFeastClient());
  }

  /** A Feast client sends all its views to one URL, and two of them may have equal columns. */
  private boolean isViewOfSource(String view, String source) {
    return knownViews.get(new ViewOfSource(view, source)) != null;
  }

  private boolean fetchIsViewOfSource(ViewOfSource key) {
    return client
        .callAdmin(new AdminRequest.GetStatus(List.of(), List.of(key.view()), List.of()))
        .views()
        .stream()
        .anyMatch(generation -> generation.source().startsWith(key.source() + "@"));
  }

  private WriteResult writeRows(
      ApiRequest request, Target target, Map<String, Object> df, boolean fromFeastClient) {
    request.getMemory().markAsWrite();
    FeastFrame frame = new FeastFrame(df);
    request.reserveMemory(
        frame.getRowCount() * (frame.getColumnCount() + 1L) * HEAP_BYTES_PER_VALUE);
    SourceWriter writer = writers.getWriter(target.source(), target.revision());
    return writer.write(
        frame.convertRows(writer.getSource().definition(), fromFeastClient),
        request.getAdminOptions());
  }
}
