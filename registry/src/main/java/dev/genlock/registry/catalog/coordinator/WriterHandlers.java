package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.registry.catalog.coordinator.RequestHandler.Trait;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.generation.WriterManager;
import dev.genlock.registry.catalog.machine.CommandContext;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.tables.CatalogTables;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests of writer sessions, keyed writes and corrections. */
final class WriterHandlers {
  /** How long a correction's entry in the history stands for the rows that its caller writes. */
  private static final Duration CORRECTION_ENTRY_LIFETIME = Duration.ofMinutes(5);

  private WriterHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forChange(AdminRequest.OpenWriter.class)
            .setPreparation(
                (request, context) -> commitAndFence(context, request, request.writer()))
            .setGrowthEstimator((request, state, _) -> CatalogGrowth.estimateWriter(request, state))
            .setExecution((request, command) -> WriterManager.openWriter(command.editor, request)),
        RequestHandler.forChange(AdminRequest.CheckpointWriter.class, Trait.IDEMPOTENT)
            .setGrowthEstimator(
                (request, state, _) -> CatalogGrowth.estimatePartitions(request, state))
            .setEdit((request, command) -> WriterManager.checkpointWriter(command.editor, request)),
        RequestHandler.forChange(AdminRequest.CloseWriter.class)
            .setPreparation(
                (request, context) ->
                    request.token() == 0
                        ? commitAndFence(context, request, null)
                        : context.commit())
            .setEdit((request, command) -> WriterManager.closeWriter(command.editor, request)),
        RequestHandler.forChange(AdminRequest.DeclareComplete.class)
            .setEdit(
                (request, command) -> {
                  SourceManager.declareComplete(command.editor, request);
                  RestoreManager.resumeExpiry(command.editor, request);
                }),
        RequestHandler.forChange(
                AdminRequest.RecordWrite.class,
                Trait.IDEMPOTENT,
                Trait.ON_WRITE_PATH,
                Trait.ALLOWED_DURING_RESTORE)
            .setPreparation(WriterHandlers::prepareWrite)
            .setExecution((request, command) -> command.recordWrite(request)),
        RequestHandler.forQuery(AdminRequest.GetRecordedWrite.class, WriterHandlers::findWrite),
        RequestHandler.forChange(AdminRequest.RecordCorrection.class)
            .setEdit((request, command) -> SourceManager.recordCorrection(command.editor, request)),
        RequestHandler.forChange(
                AdminRequest.AuditCorrection.class, Trait.IDEMPOTENT, Trait.ON_WRITE_PATH)
            .setPreparation(WriterHandlers::prepareAudit)
            .setEdit(WriterHandlers::auditCorrection));
  }

  /** A correction that follows its preparation needs no command. */
  private static CompletableFuture<byte[]> prepareAudit(
      AdminRequest.AuditCorrection request, RequestContext context) {
    CatalogEditor editor = context.leader.createEditor();
    return hasRecentEntry(request, context.options, editor, context.leader.host.getCatalogTables())
        ? CompletableFuture.completedFuture(
            AdminCodec.encodeReply(new EpochReply(editor.getEpoch())))
        : context.commit();
  }

  /** The primaries of all shards report one correction at once, and the first adds the entry. */
  private static void auditCorrection(
      AdminRequest.AuditCorrection request, CommandContext command) {
    if (!hasRecentEntry(
        request, command.options, command.editor, command.host.getCatalogTables())) {
      SourceManager.recordCorrection(
          command.editor,
          new AdminRequest.RecordCorrection(
              request.source(), request.generation(), request.rowCount()));
    }
  }

  private static boolean hasRecentEntry(
      AdminRequest.AuditCorrection request,
      AdminOptions options,
      CatalogEditor editor,
      CatalogTables tables) {
    return tables
        .auditLog()
        .streamRecentEntries(
            SourceManager.CORRECTION_ACTION,
            new GenerationName(request.source(), request.generation()).toString(),
            Timestamps.toInstant(editor.nowMicros).minus(CORRECTION_ENTRY_LIFETIME))
        .anyMatch(entry -> request.matchesAnyCaller() || entry.caller().equals(options.caller()));
  }

  /** Commits a request that may end another process's session of {@code writer}; null is any. */
  private static CompletableFuture<byte[]> commitAndFence(
      RequestContext context, AdminRequest.SourceWrite request, @Nullable String writer) {
    return context.services.writerFence.executeAndFence(
        new GenerationName(request.source(), request.generation()), writer, context::commit);
  }

  /**
   * Commits {@code request} with its key hash qualified by the caller. That hash serves as the
   * idempotency key, which is valid only for the caller that sent it.
   */
  private static CompletableFuture<byte[]> prepareWrite(
      AdminRequest.RecordWrite request, RequestContext context) {
    AdminRequest.RecordWrite qualified =
        new AdminRequest.RecordWrite(
            request.source(),
            request.generation(),
            context.services.keys.qualifyKeyHash(request.keyHash(), context.options.caller()),
            request.rowsHash(),
            request.createdMicros(),
            request.correctionToken());
    return new RequestContext(qualified, LeaderContext.INTERNAL, context.services).commit();
  }

  private static CreatedTimeReply findWrite(
      AdminRequest.GetRecordedWrite query, RequestContext context) {
    long keyHash = context.services.keys.qualifyKeyHash(query.keyHash(), context.options.caller());
    return context.leader.host.getCatalogTables().writes().findReply(keyHash, query.rowsHash());
  }
}
