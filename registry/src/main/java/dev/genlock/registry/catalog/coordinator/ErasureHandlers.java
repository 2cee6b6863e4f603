package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureRecords;
import dev.genlock.registry.catalog.coordinator.RequestHandler.Trait;
import dev.genlock.registry.catalog.generation.ErasedKeys;
import dev.genlock.registry.catalog.generation.ErasureManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The requests that erase keys and manage the records of erasures. */
final class ErasureHandlers {
  private ErasureHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forChange(AdminRequest.Erase.class, Trait.CONTAINS_ROWS)
            .setPreparation(ErasureHandlers::prepareErasure),
        RequestHandler.forChange(AdminRequest.ImportErasures.class, Trait.ALLOWED_DURING_RESTORE)
            .setPreparation(
                (request, context) ->
                    context.measureAndCommit(
                        editor -> CatalogGrowth.estimateImport(editor, request)))
            .setExecution(
                (request, command) -> ErasureManager.importErasures(command.editor, request)),
        RequestHandler.forChange(AdminRequest.DropErasures.class)
            .setExecution(
                (request, command) -> ErasureManager.dropErasures(command.editor, request)),
        RequestHandler.forQuery(
            AdminRequest.GetErasure.class,
            (request, context) -> context.services.erasures.describeErasure(request.epoch())),
        RequestHandler.forQuery(
            AdminRequest.GetErasures.class,
            (_, context) -> context.services.erasures.listErasures()),
        RequestHandler.forAsyncQuery(
            AdminRequest.ExportErasures.class, (_, context) -> exportErasures(context.leader)));
  }

  private static CompletableFuture<byte[]> prepareErasure(
      AdminRequest.Erase request, RequestContext context) {
    record Prepared(ErasedKeys keys, String requestHash) {}
    LeaderContext leader = context.leader;
    byte[] randomHashKey = new byte[ErasureHasher.HASH_KEY_LENGTH];
    leader.host.getLoop().getRandom().nextBytes(randomHashKey);

    return context
        .runOnCurrentState(
            editor ->
                new Prepared(
                    ErasedKeys.hashKeys(editor, request, randomHashKey),
                    IdempotencyKeys.computeRequestHash(context)))
        .thenCompose(
            prepared ->
                context.services.quota.admitGrowth(
                    CatalogSize.estimateErasures(prepared.keys().toRecords(0, 0)),
                    CatalogQuota.Share.OPERATIONS,
                    () ->
                        commitErasure(request, context, prepared.keys(), prepared.requestHash())));
  }

  private static CompletableFuture<byte[]> commitErasure(
      AdminRequest.Erase request, RequestContext context, ErasedKeys keys, String requestHash) {
    LeaderContext leader = context.leader;
    return ErasureStatusQuery.findLatestRowMicros(leader, request.keys().keySet())
        .thenCompose(
            latestRowMicros ->
                leader.execute(
                    context.handler.createOperation(
                        command ->
                            ErasureManager.addErasure(command.editor, keys, latestRowMicros)),
                    leader.createEmptyEvidence(),
                    context.options,
                    requestHash));
  }

  private static CompletableFuture<byte[]> exportErasures(LeaderContext leader) {
    ClusterImage image = leader.host.getImage();
    return leader.runInBackground(
        () -> AdminCodec.encodeReply(new ErasureRecords(List.copyOf(image.erasures().values()))));
  }
}
