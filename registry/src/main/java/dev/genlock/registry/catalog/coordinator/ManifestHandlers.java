package dev.genlock.registry.catalog.coordinator;

import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.generation.ManifestManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.StoredManifest;
import dev.genlock.registry.host.WorkQueue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The requests that create and return manifests. Their commands reply only with the epoch. */
final class ManifestHandlers {
  private ManifestHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forChange(AdminRequest.CreateManifest.class)
            .setPreparation(
                (request, context) ->
                    registerManifest(
                        context, editor -> ManifestManager.buildManifest(editor, request)))
            .setReplyRebuilder(
                (request, context, _) ->
                    context
                        .runOnCurrentState(editor -> ManifestManager.computeId(editor, request))
                        .thenCompose(id -> encodeManifest(context, id))),
        RequestHandler.forChange(AdminRequest.ImportManifest.class)
            .setPreparation(
                (request, context) ->
                    registerManifest(
                        context,
                        editor -> ManifestManager.importManifest(editor, request.manifest())))
            .setReplyRebuilder(
                (request, context, _) -> encodeManifest(context, request.manifest().id())),
        RequestHandler.forAsyncQuery(
            AdminRequest.GetManifest.class,
            (request, context) -> encodeManifest(context, request.manifestId())));
  }

  private static CompletableFuture<byte[]> registerManifest(
      RequestContext context, Function<CatalogEditor, StoredManifest> createManifest) {
    record Prepared(StoredManifest manifest, byte[] reply) {}
    return context
        .runOnCurrentState(
            editor -> {
              StoredManifest manifest = createManifest.apply(editor);
              return new Prepared(
                  manifest,
                  AdminCodec.encodeReply(ManifestManager.expandManifest(editor, manifest)));
            })
        .thenCompose(
            prepared ->
                commitManifest(context, prepared.manifest()).thenApply(_ -> prepared.reply()));
  }

  private static CompletableFuture<byte[]> commitManifest(
      RequestContext context, StoredManifest manifest) {
    return context.services.quota.admitGrowth(
        CatalogGrowth.estimateManifest(manifest, context.leader.stateMachine.getState()),
        CatalogQuota.Share.DEFINITIONS,
        () ->
            context.commitEdit(
                command -> ManifestManager.registerManifest(command.editor, manifest)));
  }

  private static CompletableFuture<byte[]> encodeManifest(
      RequestContext context, String manifestId) {
    CatalogEditor editor = context.leader.createEditor();
    StoredManifest manifest = editor.getManifest(manifestId);
    return context.services.manifestEncodings.joinOrStart(
        Map.entry(manifestId, editor.getEpoch()),
        () ->
            context.leader.runInBackground(
                WorkQueue.MANIFESTS,
                () -> AdminCodec.encodeReply(ManifestManager.expandManifest(editor, manifest))));
  }
}
