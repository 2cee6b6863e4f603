package dev.genlock.gateway.grpc;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.row.Timestamps;
import dev.genlock.gateway.api.ChangeWaiter;
import dev.genlock.gateway.http.Router;
import dev.genlock.gateway.v1.EraseKeysRequest;
import dev.genlock.gateway.v1.EraseKeysResponse;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Implements the method EraseKeys. */
final class ErasureCall {
  private ErasureCall() {}

  static EraseKeysResponse eraseKeys(
      GenlockClient client, GrpcCalls.Call call, EraseKeysRequest request) {
    call.principal().checkAdmin();
    call.memory().growTo(Router.estimateHeapBytes(request.getSerializedSize()));
    Map<String, List<String>> keys = new HashMap<>();
    request.getKeysMap().forEach((entity, list) -> keys.put(entity, list.getKeysList()));
    AdminOptions options =
        call.createAdminOptions(request.getIdempotencyKey(), request.getDryRun());
    ErasureReply recorded = client.callAdmin(new AdminRequest.Erase(keys), options);
    ErasureReply.State expectedState =
        request.getWait() ? ErasureReply.State.PURGED : ErasureReply.State.EXECUTED;
    ErasureReply erasure =
        options.dryRun()
            ? recorded
            : ChangeWaiter.waitForResult(
                    client.getErasureClient().whenReached(recorded, expectedState))
                .orElseGet(() -> client.callAdmin(new AdminRequest.GetErasure(recorded.epoch())));
    boolean finished = options.dryRun() || erasure.hasReached(expectedState);
    return EraseKeysResponse.newBuilder()
        .setEpoch(erasure.epoch())
        .setTimeMicros(Timestamps.toMicros(erasure.time()))
        .putAllKeyCounts(erasure.keyCounts())
        .setPendingWork(finished ? "" : erasure.describePendingWork())
        .build();
  }
}
