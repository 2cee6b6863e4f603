package dev.genlock.registry.catalog.coordinator;

import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.registry.catalog.coordinator.RequestHandler.Trait;
import dev.genlock.registry.catalog.generation.DataChangeManager;
import dev.genlock.registry.catalog.generation.DataVersionManager;
import dev.genlock.registry.catalog.generation.MemoryReport;
import dev.genlock.registry.catalog.generation.ReplaceValueCheck;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The requests of bulk loads, and those that switch or list the data versions of a source. */
final class LoadHandlers {
  private LoadHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forAsyncQuery(AdminRequest.BeginLoad.class, LoadHandlers::beginLoad),
        RequestHandler.forChange(AdminRequest.SealLoad.class)
            .setPreparation(LoadHandlers::prepareSeal)
            .setExecution(
                (request, command) ->
                    SourceManager.sealLoad(command.editor, request, command.evidence)),
        RequestHandler.forChange(AdminRequest.BeginReplace.class, Trait.CONTAINS_ROWS)
            .setPreparation(LoadHandlers::prepareDataChange),
        RequestHandler.forChange(AdminRequest.RollBackSource.class)
            .setPreparation(LoadHandlers::prepareDataChange),
        RequestHandler.forChange(AdminRequest.RecordLoadedColumns.class)
            .setExecution(
                (request, command) -> ReplaceValueCheck.recordColumns(command.editor, request)),
        RequestHandler.forChange(AdminRequest.SealReplace.class)
            .setExecution(
                (request, command) -> DataChangeManager.sealReplace(command.editor, request)),
        RequestHandler.forChange(AdminRequest.AbandonDataChange.class)
            .setExecution(
                (request, command) ->
                    DataChangeManager.abandonChange(
                        command.editor, request, command.options.caller())),
        RequestHandler.forQuery(AdminRequest.GetDataChange.class, LoadHandlers::getDataChange),
        RequestHandler.forQuery(
            AdminRequest.GetDataVersions.class,
            (request, context) ->
                DataVersionManager.listVersions(context.leader.createEditor(), request)));
  }

  /** Records the earlier pushes first, so that the load's rows are not attributed to them. */
  private static CompletableFuture<byte[]> beginLoad(
      AdminRequest.BeginLoad request, RequestContext context) {
    return context
        .querySourceStatus(request.source())
        .thenCompose(context.services.monitor::recordEvidence)
        .thenCompose(_ -> context.leader.awaitBarrier())
        .thenCompose(_ -> context.services.admission.beginLoad(request, context.options.dryRun()))
        .thenApply(AdminCodec::encodeReply);
  }

  private static CompletableFuture<byte[]> prepareSeal(
      AdminRequest.SealLoad request, RequestContext context) {
    return context
        .querySourceStatus(request.source())
        .thenCompose(context::commit)
        .thenApply(
            reply -> {
              if (!context.options.dryRun()) {
                context.services.ledger.releaseLoad(request.source(), request.generation());
              }
              return reply;
            });
  }

  private static CompletableFuture<byte[]> prepareDataChange(
      AdminRequest.BeginDataChange request, RequestContext context) {
    return context
        .leader
        .awaitBarrier()
        .thenRun(() -> context.services.quota.checkArchives(request))
        .thenCompose(_ -> context.services.admission.measureDataChange(request))
        .thenCompose(
            report ->
                context
                    .querySourceStatus(request.source())
                    .thenCompose(evidence -> stageDataChange(request, context, report, evidence)));
  }

  private static CompletableFuture<byte[]> stageDataChange(
      AdminRequest.BeginDataChange request,
      RequestContext context,
      MemoryReport report,
      Evidence evidence) {
    CompletableFuture<byte[]> staged =
        context.commitAction(
            command ->
                DataChangeManager.beginChange(
                    command.editor, request, command.options, report, command.evidence),
            evidence);
    if (context.options.dryRun() || !(request instanceof AdminRequest.BeginReplace load)) {
      return staged;
    }
    // If the reservation fails, the caller's retry gets the same load and reserves again.
    return staged.thenCompose(
        reply -> context.services.admission.reserveReplace(load, report).thenApply(_ -> reply));
  }

  private static DataChangeReply getDataChange(
      AdminRequest.GetDataChange request, RequestContext context) {
    DataChangeReply change =
        DataChangeManager.getChange(context.leader.createEditor(), request, request.changeId());
    context.services.dataChanges.recordLoaderContact(request.source(), request.changeId());
    return change;
  }
}
