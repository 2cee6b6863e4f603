package dev.genlock.gateway.api;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.gateway.http.ApiRequest.checkElements;
import static dev.genlock.gateway.http.ApiRequest.requireField;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The routes that translate a request to one {@link AdminRequest} and return its reply. */
public final class AdminRoutes {
  static final String VIEW_PATH = "/v1/views/{name}/generations/{generation}";
  static final String SOURCE_PATH = "/v1/sources/{name}/generations/{generation}";
  private static final Pattern FILES_ENVELOPE = Pattern.compile("\\s*\\{\\s*\"files\"\\s*:");

  private record EmptyBody() {}

  private record ForceBody(boolean force) {}

  private record RecoveryBody(boolean discardUntrackedRows) {}

  private record DrainBody(boolean cancel) {}

  private record ReshardBody(@Nullable Integer shardCount, boolean cancel) {}

  private record FilesBody(List<AdminRequest.DefinitionFile> files) {}

  private record ManifestBody(
      @Nullable List<String> features, boolean allowDifferences, @Nullable JsonNode manifest) {}

  private record AdmissionBody(
      Map<String, String> deployments,
      @Nullable Double minCoverage,
      @Nullable List<JsonNode> manifests) {}

  private record RollbackBody(
      @Nullable List<String> deployments,
      @Nullable Long epoch,
      @Nullable String to,
      boolean revoke,
      boolean acceptSharedGap,
      @Nullable String reason) {}

  private record RevokeBody(@Nullable List<String> deployments, boolean force) {}

  /** {@code deployments} maps names to manifest ids, or with {@code view} lists names. */
  private record PromotionBody(
      @Nullable Object deployments,
      @Nullable String view,
      @Nullable Integer generation,
      @Nullable Double minCoverage,
      @Nullable String model,
      @Nullable Duration watch,
      @Nullable Double maxMissingFraction,
      @Nullable List<JsonNode> manifests) {}

  private record DeclarationBody(
      List<String> sources, String until, String reason, @Nullable String since) {}

  private interface GenerationChange {
    AdminRequest<?> create(String name, int generation, boolean force);
  }

  private final GenlockClient client;

  public AdminRoutes(GenlockClient client) {
    this.client = client;
  }

  public void register(Router router) {
    Router checkedByCall = router.allowAnyRole();
    registerDefinitions(checkedByCall);
    registerRollouts(checkedByCall);
    registerOperations(checkedByCall);
  }

  private void registerDefinitions(Router router) {
    router.addChange(
        "/v1/definitions", call(request -> new AdminRequest.Apply(parseFiles(request))));
    router.addChange("/v1/plans", call(request -> new AdminRequest.Plan(parseFiles(request))));
    router.addGet(
        VIEW_PATH,
        List.of(),
        call(
            request ->
                new AdminRequest.GetView(
                    request.getGeneration().name(), request.getGeneration().number())));
    router.addGet(
        SOURCE_PATH,
        List.of(),
        call(
            request ->
                new AdminRequest.GetSource(
                    request.getGeneration().name(), request.getGeneration().number())));
    router.addChange(VIEW_PATH + "/stop", changeGeneration(AdminRequest.StopView::new));
    router.addChange(VIEW_PATH + "/backfill", changeGeneration(AdminRequest.BackfillView::new));
    router.addChange(VIEW_PATH + "/retire", changeGeneration(AdminRequest.RetireView::new));
    router.addChange(SOURCE_PATH + "/retire", changeGeneration(AdminRequest.RetireSource::new));
    router.addChange("/v1/sources/declare-complete", call(AdminRoutes::parseDeclaration));
    router.addGet(
        "/v1/diff",
        List.of("left", "right", "kind"),
        call(
            request ->
                new AdminRequest.Diff(
                    requireField("left", request.findParameter("left")),
                    requireField("right", request.findParameter("right")),
                    request.findParameter("kind"))));
  }

  private void registerRollouts(Router router) {
    router.addChange("/v1/manifests", call(AdminRoutes::parseManifest));
    router.addGet(
        "/v1/manifests/{id}",
        List.of(),
        call(request -> new AdminRequest.GetManifest(request.getPathParameter("id"))));
    router.addChange("/v1/manifests/{id}/revoke", call(AdminRoutes::parseRevocation));
    router.addChange("/v1/admissions", call(AdminRoutes::parseAdmission));
    router.addChange("/v1/promotions", call(AdminRoutes::parsePromotion));
    router.addChange("/v1/rollbacks", call(AdminRoutes::parseRollback));
    router.addChange(
        "/v1/deployments/{name}/delete",
        call(
            request ->
                new AdminRequest.DeleteDeployment(
                    request.getPathParameter("name"), parseForce(request))));
  }

  private void registerOperations(Router router) {
    router.addGet(
        "/v1/status", List.of("source", "view", "deployment"), call(AdminRoutes::parseStatus));
    router.addGet(
        "/v1/features", List.of("search", "unused"), call(AdminRoutes::parseFeatureQuery));
    router.addGet("/v1/cluster", List.of(), call(request -> new AdminRequest.GetNodes()));
    router.addChange(
        "/v1/cluster/upgrade", callWithoutBody(request -> new AdminRequest.UpgradeCluster()));
    router.addGet("/v1/history", List.of("subject", "limit"), call(AdminRoutes::parseHistory));
    router.addChange("/v1/gc", callWithoutBody(request -> new AdminRequest.CollectGarbage()));
    router.addChange(
        "/v1/nodes/{id}/drain",
        call(
            request ->
                new AdminRequest.DrainNode(
                    request.getPathParameter("id"), request.parseBody(DrainBody.class).cancel())));
    router.addChange(
        "/v1/nodes/{id}/remove",
        callWithoutBody(request -> new AdminRequest.RemoveNode(request.getPathParameter("id"))));
    router.addChange(
        "/v1/nodes/{id}/confirm-stopped",
        callWithoutBody(
            request -> new AdminRequest.ConfirmNodeStopped(request.getPathParameter("id"))));
    router.addGet("/v1/keyspaces", List.of(), call(request -> new AdminRequest.GetKeyspaces()));
    router.addChange("/v1/keyspaces/{id}/reshard", call(AdminRoutes::parseReshard));
    router.addChange(
        "/v1/keyspaces/{id}/pin",
        call(
            request ->
                new AdminRequest.PinKeyspace(
                    request.getPathInteger("id"), request.parseBody(Keyspace.Pin.class))));
    router.addChange(
        "/v1/shards/{id}/recover",
        call(
            request ->
                new AdminRequest.RecoverShard(
                    request.getPathInteger("id"),
                    request.parseBody(RecoveryBody.class).discardUntrackedRows())));
  }

  private static AdminRequest<?> parseReshard(ApiRequest request) {
    int keyspaceId = request.getPathInteger("id");
    ReshardBody body = request.parseBody(ReshardBody.class);
    if (!body.cancel()) {
      return new AdminRequest.ReshardKeyspace(
          keyspaceId, requireField("shard_count", body.shardCount()));
    }
    if (body.shardCount() != null) {
      throw GenlockException.invalidArgument(
          "the body has both shard_count and cancel; expected one of them");
    }
    return new AdminRequest.CancelReshard(keyspaceId);
  }

  private Router.Handler call(Function<ApiRequest, AdminRequest<?>> parser) {
    return request -> {
      AdminRequest<?> parsed = parser.apply(request);
      AccessPolicy.checkRequest(request.getPrincipal(), parsed);
      Object reply = client.callAdmin(parsed, request.getAdminOptions());
      return reply instanceof Manifest manifest ? manifest.toJson().getBytes(UTF_8) : reply;
    };
  }

  /** Rejects fields in the body, so that a dry_run placed there does not apply the change. */
  private Router.Handler callWithoutBody(Function<ApiRequest, AdminRequest<?>> parser) {
    return call(
        request -> {
          request.parseBody(EmptyBody.class);
          return parser.apply(request);
        });
  }

  private Router.Handler changeGeneration(GenerationChange change) {
    return call(
        request -> {
          GenerationName generation = request.getGeneration();
          return change.create(generation.name(), generation.number(), parseForce(request));
        });
  }

  private static boolean parseForce(ApiRequest request) {
    return request.parseBody(ForceBody.class).force();
  }

  private static List<AdminRequest.DefinitionFile> parseFiles(ApiRequest request) {
    String text = request.getBodyText();
    if (!FILES_ENVELOPE.matcher(text).lookingAt()) {
      return List.of(new AdminRequest.DefinitionFile("body", text));
    }
    List<AdminRequest.DefinitionFile> files =
        requireField("files", request.parseBody(FilesBody.class).files());
    for (AdminRequest.DefinitionFile file : files) {
      requireField("files[].name", file.name());
      requireField("files[].text", file.text());
    }
    return files;
  }

  private static AdminRequest<?> parseManifest(ApiRequest request) {
    ManifestBody body = request.parseBody(ManifestBody.class);
    JsonNode manifest = body.manifest();
    if (manifest == null || manifest.isNull()) {
      return new AdminRequest.CreateManifest(
          requireField("features", body.features()), body.allowDifferences());
    }
    if (body.features() != null) {
      throw invalidArgument("the fields features and manifest are mutually exclusive");
    }
    return new AdminRequest.ImportManifest(convertManifest("manifest", manifest));
  }

  private static Manifest convertManifest(String field, JsonNode manifest) {
    try {
      return Manifest.fromJson(JsonCodec.getMapper().writeValueAsBytes(manifest));
    } catch (GenlockException e) {
      throw e.withContext("field " + field);
    }
  }

  private static AdminRequest<?> addManifests(
      ApiRequest request, AdminRequest.Rollout rollout, @Nullable List<JsonNode> manifests) {
    if (manifests == null) {
      return rollout;
    } else if (!request.getAdminOptions().dryRun()) {
      throw invalidArgument(
          "field manifests needs dry_run=true; register them with POST /v1/manifests");
    }
    return new AdminRequest.PreviewRollout(
        rollout,
        manifests.stream().map(manifest -> convertManifest("manifests", manifest)).toList());
  }

  private static AdminRequest<?> parseRevocation(ApiRequest request) {
    RevokeBody body = request.parseBody(RevokeBody.class);
    checkElements("deployments", body.deployments());
    return new AdminRequest.RevokeManifest(
        request.getPathParameter("id"), body.deployments(), body.force());
  }

  private static AdminRequest<?> parseAdmission(ApiRequest request) {
    AdmissionBody body = request.parseBody(AdmissionBody.class);
    return addManifests(
        request,
        new AdminRequest.Admit(requireField("deployments", body.deployments()), body.minCoverage()),
        body.manifests());
  }

  private static AdminRequest<?> parseRollback(ApiRequest request) {
    RollbackBody body = request.parseBody(RollbackBody.class);
    checkElements("deployments", body.deployments());
    return new AdminRequest.Rollback(
        body.deployments(),
        body.epoch(),
        body.to(),
        body.revoke(),
        body.acceptSharedGap(),
        body.reason());
  }

  private static AdminRequest<?> parsePromotion(ApiRequest request) {
    PromotionBody body = request.parseBody(PromotionBody.class);
    if (body.view() == null && body.generation() == null) {
      if (!(requireField("deployments", body.deployments()) instanceof Map<?, ?> deployments)) {
        throw invalidArgument("field deployments must map each deployment to a manifest id");
      }
      Map<String, String> manifestIds = new LinkedHashMap<>();
      deployments.forEach((name, id) -> manifestIds.put(requireText(name), requireText(id)));
      return addManifests(
          request,
          new AdminRequest.PromoteDeployments(
              manifestIds,
              body.minCoverage(),
              body.model(),
              body.watch(),
              body.maxMissingFraction()),
          body.manifests());
    }
    if (body.model() != null) {
      throw invalidArgument("the fields view and model are mutually exclusive");
    }
    GenerationName view =
        new GenerationName(
            requireField("view", body.view()), requireField("generation", body.generation()));
    List<String> names = null;
    if (body.deployments() instanceof List<?> deployments) {
      names = deployments.stream().map(AdminRoutes::requireText).toList();
    } else if (body.deployments() != null) {
      throw invalidArgument("with the field view, deployments must be an array of names");
    }
    return addManifests(
        request,
        new AdminRequest.PromoteView(
            view.name(),
            view.number(),
            names,
            body.minCoverage(),
            body.watch(),
            body.maxMissingFraction()),
        body.manifests());
  }

  private static String requireText(@Nullable Object element) {
    if (element instanceof String text) {
      return text;
    }
    throw invalidArgument(
        "field deployments contains "
            + GenlockException.formatValue(element)
            + "; expected a string");
  }

  private static AdminRequest<?> parseDeclaration(ApiRequest request) {
    DeclarationBody body = request.parseBody(DeclarationBody.class);
    String until = requireField("until", body.until());
    return new AdminRequest.DeclareComplete(
        requireField("sources", body.sources()),
        until.equals("now") ? null : SourceRoutes.parseTime("until", until),
        requireField("reason", body.reason()),
        SourceRoutes.parseCompleteSince("since", body.since()));
  }

  private static AdminRequest<?> parseStatus(ApiRequest request) {
    List<String> sources = request.getParameters("source");
    List<String> views = request.getParameters("view");
    List<String> deployments = request.getParameters("deployment");
    return sources.isEmpty() && views.isEmpty() && deployments.isEmpty()
        ? AdminRequest.GetStatus.ALL
        : new AdminRequest.GetStatus(sources, views, deployments);
  }

  private static AdminRequest<?> parseFeatureQuery(ApiRequest request) {
    String unused = request.findParameter("unused");
    Duration duration = unused == null ? null : Durations.parse(unused);
    if (unused != null && duration == null) {
      throw invalidArgument("unused is never; expected a duration such as 30d");
    }
    return new AdminRequest.ListFeatures(request.findParameter("search"), duration);
  }

  private static AdminRequest<?> parseHistory(ApiRequest request) {
    Long limit = request.findInteger("limit", Integer.MAX_VALUE);
    return new AdminRequest.GetHistory(
        request.findParameter("subject"), limit == null ? 0 : limit.intValue());
  }
}
