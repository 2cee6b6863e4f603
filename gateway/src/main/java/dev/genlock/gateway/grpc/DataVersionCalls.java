package dev.genlock.gateway.grpc;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.row.Timestamps;
import dev.genlock.gateway.api.ChangeWaiter;
import dev.genlock.gateway.v1.ListDataVersionsRequest;
import dev.genlock.gateway.v1.ListDataVersionsResponse;
import dev.genlock.gateway.v1.RollBackSourceRequest;
import dev.genlock.gateway.v1.RollBackSourceResponse;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DataVersionsReply;
import java.util.Optional;

/** The calls that list and roll back the data versions of a source generation. */
final class DataVersionCalls {
  private DataVersionCalls() {}

  static ListDataVersionsResponse listVersions(
      GenlockClient client, GrpcCalls.Call call, ListDataVersionsRequest request) {
    AdminRequest.GetDataVersions query =
        new AdminRequest.GetDataVersions(request.getSource(), request.getGeneration());
    AccessPolicy.checkRequest(call.principal(), query);
    ListDataVersionsResponse.Builder response = ListDataVersionsResponse.newBuilder();
    for (DataVersionsReply.Version version : client.callAdmin(query).versions()) {
      ListDataVersionsResponse.Version.Builder entry =
          response
              .addVersionsBuilder()
              .setVersion(version.version())
              .setState(version.state().name())
              .addAllFiles(version.files());
      Optional.ofNullable(version.caller()).ifPresent(entry::setCaller);
      Optional.ofNullable(version.rowCount()).ifPresent(entry::setRowCount);
      Optional.ofNullable(version.time()).map(Timestamps::toMicros).ifPresent(entry::setTimeMicros);
      Optional.ofNullable(version.asOf()).map(Timestamps::toMicros).ifPresent(entry::setAsOfMicros);
      Optional.ofNullable(version.expiresAt())
          .map(Timestamps::toMicros)
          .ifPresent(entry::setExpiresAtMicros);
    }
    return response.build();
  }

  static RollBackSourceResponse rollBackSource(
      GenlockClient client, GrpcCalls.Call call, RollBackSourceRequest request) {
    AdminRequest.RollBackSource rollback =
        new AdminRequest.RollBackSource(
            request.getSource(), request.getGeneration(), request.hasTo() ? request.getTo() : null);
    AccessPolicy.checkRequest(call.principal(), rollback);
    DataChangeReply begun =
        client.callAdmin(
            rollback, call.createAdminOptions(request.getIdempotencyKey(), request.getDryRun()));
    DataChangeReply served =
        request.getDryRun()
            ? null
            : ChangeWaiter.waitForResult(client.getDataVersionClient().whenServed(begun))
                .orElse(null);
    RollBackSourceResponse.Builder response =
        RollBackSourceResponse.newBuilder()
            .setServed(served != null)
            .addAllWarnings((served != null ? served : begun).warnings());
    begun
        .generations()
        .forEach(changed -> response.putVersions(changed.source(), changed.version()));
    return response.build();
  }
}
