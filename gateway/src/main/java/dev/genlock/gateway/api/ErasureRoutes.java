package dev.genlock.gateway.api;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.client.GenlockClient;
import dev.genlock.gateway.http.ApiRequest;
import dev.genlock.gateway.http.Router;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureChangeReply;
import dev.genlock.protocol.admin.ErasureReply;
import java.math.BigInteger;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routes that erase entity keys. Keys travel only in a body, which no access log records. */
public final class ErasureRoutes {
  private static final String PATH = "/v1/erasures";

  private record EraseBody(Map<String, List<Object>> keys, boolean detach) {}

  private record DropBody(@Nullable String before) {}

  private final GenlockClient client;

  public ErasureRoutes(GenlockClient client) {
    this.client = client;
  }

  public void register(Router adminRouter) {
    adminRouter.addChange(PATH, this::eraseKeys);
    adminRouter.addChange(PATH + "/drop", this::dropErasures);
    Router router = adminRouter.allowAnyRole();
    router.addGet(PATH, List.of(), request -> runQuery(request, new AdminRequest.GetErasures()));
    router.addGet(
        PATH + "/{epoch}",
        List.of(),
        request -> runQuery(request, new AdminRequest.GetErasure(request.getPathLong("epoch"))));
  }

  private <R> R runQuery(ApiRequest request, AdminRequest.Query<R> query) {
    AccessPolicy.checkRequest(request.getPrincipal(), query);
    return client.callAdmin(query);
  }

  private ErasureReply eraseKeys(ApiRequest request) {
    EraseBody body = request.parseBody(EraseBody.class);
    Map<String, List<String>> keys = new HashMap<>();
    ApiRequest.requireField("keys", body.keys())
        .forEach(
            (entity, values) ->
                keys.put(entity, values.stream().map(key -> formatKey(entity, key)).toList()));
    AdminOptions options = request.getAdminOptions();
    ErasureReply erasure = client.callAdmin(new AdminRequest.Erase(keys), options);
    return body.detach() || options.dryRun()
        ? erasure
        : ChangeWaiter.requireResult(
            client.getErasureClient().whenReached(erasure, ErasureReply.State.EXECUTED),
            PATH + "/" + erasure.epoch());
  }

  private static String formatKey(String entity, @Nullable Object key) {
    if (key instanceof String
        || key instanceof Integer
        || key instanceof Long
        || key instanceof BigInteger) {
      return key.toString();
    }
    throw invalidArgument(
        "a key of entity %s is %s; expected a string or an integer"
            .formatted(formatValue(entity), formatValue(key)));
  }

  private ErasureChangeReply dropErasures(ApiRequest request) {
    Instant before = SourceRoutes.parseTime("before", request.parseBody(DropBody.class).before());
    return client.callAdmin(
        new AdminRequest.DropErasures(ApiRequest.requireField("before", before)),
        request.getAdminOptions());
  }
}
