package dev.genlock.gateway.api;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DataVersionsReply;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The routes that list, replace and roll back the data versions of a source generation. */
public final class DataVersionRoutes {
  static final String CHANGE_PATH = AdminRoutes.SOURCE_PATH + "/data-changes/{id}";

  private record EmptyBody() {}

  private record ReplaceBody(
      @Nullable String revision,
      @Nullable String asOf,
      @Nullable String newestEventTime,
      Long rowCount,
      long byteCount,
      @Nullable Double maxDeleteFraction,
      @Nullable Double maxNullFraction,
      @Nullable List<String> files,
      @Nullable String completeSince) {}

  private record SealBody(Long rowCount, boolean detach) {}

  private record RollbackBody(@Nullable Integer to, boolean detach) {}

  private final GenlockClient client;

  public DataVersionRoutes(GenlockClient client) {
    this.client = client;
  }

  public void register(Router adminRouter) {
    Router router = adminRouter.allowAnyRole();
    router.addGet(AdminRoutes.SOURCE_PATH + "/versions", List.of(), this::listVersions);
    router.addChange(AdminRoutes.SOURCE_PATH + "/replace", this::beginReplace);
    router.addChange(AdminRoutes.SOURCE_PATH + "/rollback", this::rollBackSource);
    router.addGet(CHANGE_PATH, List.of(), request -> fetchChange(client, request));
    router.addChange(CHANGE_PATH + "/seal", this::sealReplace);
    router.addChange(CHANGE_PATH + "/abandon", this::abandonChange);
  }

  private DataVersionsReply listVersions(ApiRequest request) {
    GenerationName source = request.getGeneration();
    AdminRequest.GetDataVersions query =
        new AdminRequest.GetDataVersions(source.name(), source.number());
    AccessPolicy.checkRequest(request.getPrincipal(), query);
    return client.callAdmin(query);
  }

  /** Returns the state of the change in the path, and keeps it alive. */
  static DataChangeReply fetchChange(GenlockClient client, ApiRequest request) {
    GenerationName source = SourceRoutes.authorizeSource(request);
    return client.callAdmin(
        new AdminRequest.GetDataChange(
            source.name(), source.number(), request.getPathInteger("id")));
  }

  private DataChangeReply beginReplace(ApiRequest request) {
    GenerationName source = SourceRoutes.authorizeSource(request);
    ReplaceBody body = request.parseBody(ReplaceBody.class);
    // The revision is checked first, so that a mismatched producer does not cancel a running load.
    client.openWriter(source.name(), source.number(), body.revision());
    return client.callAdmin(
        new AdminRequest.BeginReplace(
                source.name(),
                source.number(),
                SourceRoutes.parseTime("as_of", body.asOf()),
                SourceRoutes.parseTime("newest_event_time", body.newestEventTime()),
                ApiRequest.requireField("row_count", body.rowCount()),
                body.byteCount(),
                body.maxDeleteFraction(),
                ApiRequest.requireField(
                    "files", Objects.requireNonNullElse(body.files(), List.of())))
            .withMaxNullFraction(body.maxNullFraction())
            .withCompleteSince(
                SourceRoutes.parseCompleteSince("complete_since", body.completeSince())),
        request.getAdminOptions());
  }

  private DataChangeReply sealReplace(ApiRequest request) {
    GenerationName source = SourceRoutes.authorizeSource(request);
    SealBody body = request.parseBody(SealBody.class);
    long rowCount = ApiRequest.requireField("row_count", body.rowCount());
    return runChange(
        request,
        new AdminRequest.SealReplace(
            source.name(), source.number(), request.getPathInteger("id"), rowCount),
        body.detach());
  }

  private DataChangeReply rollBackSource(ApiRequest request) {
    GenerationName source = SourceRoutes.authorizeSource(request);
    RollbackBody body = request.parseBody(RollbackBody.class);
    return runChange(
        request,
        new AdminRequest.RollBackSource(source.name(), source.number(), body.to()),
        body.detach());
  }

  private DataChangeReply abandonChange(ApiRequest request) {
    GenerationName source = SourceRoutes.authorizeSource(request);
    request.parseBody(EmptyBody.class);
    return client.callAdmin(
        new AdminRequest.AbandonDataChange(
            source.name(), source.number(), request.getPathInteger("id")),
        request.getAdminOptions());
  }

  /** Sends {@code step} and, unless {@code detach} is set, waits until its change is SERVED. */
  private DataChangeReply runChange(
      ApiRequest request, AdminRequest.DataChangeStep step, boolean detach) {
    AdminOptions options = request.getAdminOptions();
    DataChangeReply change = client.callAdmin(step, options).requireNotFailed();
    if (detach || options.dryRun()) {
      return change;
    }
    return ChangeWaiter.requireResult(
        client.getDataVersionClient().whenServed(change),
        "/v1/sources/%s/generations/%d/data-changes/%d"
            .formatted(step.source(), step.generation(), change.changeId()));
  }
}
