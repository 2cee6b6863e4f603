package dev.genlock.registry.catalog.coordinator;

import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.registry.catalog.generation.ExcessRecords;
import dev.genlock.registry.catalog.generation.GarbageCollector;
import dev.genlock.registry.catalog.generation.GenerationManager;
import dev.genlock.registry.catalog.rollout.KeyGate;
import dev.genlock.registry.catalog.rollout.Retirement;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The requests that stop, backfill and retire generations. */
final class GenerationHandlers {
  private static final long ROW_TIMEOUT_MICROS = 5_000_000;
  private static final ShardStatusQuery.Scope EVERYTHING =
      new ShardStatusQuery.Scope(null, null, false, true, null, null);

  private GenerationHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forChange(AdminRequest.StopView.class)
            .setEdit((request, command) -> GenerationManager.stopView(command.editor, request)),
        RequestHandler.forChange(AdminRequest.BackfillView.class)
            .setPreparation(GenerationHandlers::prepareBackfill),
        RequestHandler.forChange(AdminRequest.RetireView.class)
            .setEdit((request, command) -> GenerationManager.retireView(command.editor, request)),
        RequestHandler.forChange(AdminRequest.RetireSource.class)
            .setPreparation(GenerationHandlers::prepareRetirement)
            .setEdit(
                (request, command) ->
                    GenerationManager.retireSource(command.editor, request, command.evidence)),
        RequestHandler.forChange(AdminRequest.CollectGarbage.class)
            .setPreparation(GenerationHandlers::prepareCollection));
  }

  private static CompletableFuture<byte[]> prepareBackfill(
      AdminRequest.BackfillView request, RequestContext context) {
    return context
        .services
        .admission
        .measureBackfill(request, context.options)
        .thenCompose(
            report ->
                context.commitEdit(
                    command -> GenerationManager.backfillView(command.editor, request, report)));
  }

  private static CompletableFuture<byte[]> prepareRetirement(
      AdminRequest.RetireSource request, RequestContext context) {
    return ComparisonWait.run(
        context,
        editor -> {
          List<Integer> ids = editor.listGroupingIds(request.source());
          Set<Integer> retiredIds = new TreeSet<>(ids);
          retiredIds.removeIf(id -> editor.getSource(id).number() != request.generation());
          return planRetirement(editor, ShardStatusQuery.Scope.ofSources(ids), retiredIds);
        },
        context::commit);
  }

  /**
   * Returns the comparisons that precede the retirement of {@code retiredIds}. The round waits for
   * all scans, but at most {@link #ROW_TIMEOUT_MICROS} for missed rows, because a missed row does
   * not prevent a retirement.
   */
  private static ComparisonWait.Round planRetirement(
      CatalogEditor editor, ShardStatusQuery.Scope scope, Set<Integer> retiredIds) {
    return new ComparisonWait.Round(
        scope.withComparisons(new Retirement(editor, retiredIds).planComparisons()),
        (current, evidence) -> {
          long startMicros = Objects.requireNonNull(evidence.comparisons().start()).timeMicros();
          boolean waitsForRows = evidence.gatheredMicros() - startMicros < ROW_TIMEOUT_MICROS;
          return new Retirement(current, retiredIds)
              .compareKeys(evidence).values().stream()
                  .flatMap(List::stream)
                  .filter(
                      refusal ->
                          waitsForRows
                              ? KeyGate.isBehind(refusal)
                              : Retirement.isUndecided(refusal))
                  .toList();
        });
  }

  private static CompletableFuture<byte[]> prepareCollection(
      AdminRequest.CollectGarbage request, RequestContext context) {

    long maxBytes = context.services.quota.getMaxEndedRecordBytes();
    return context
        .runOnCurrentState(editor -> ExcessRecords.selectRecords(editor, maxBytes))
        .thenCompose(
            excess ->
                ComparisonWait.run(
                    context,
                    editor ->
                        planRetirement(
                            editor, EVERYTHING, GarbageCollector.previewRetiredSourceIds(editor)),
                    evidence -> commitCollection(request, context, excess, evidence)));
  }

  private static CompletableFuture<byte[]> commitCollection(
      AdminRequest.CollectGarbage request,
      RequestContext context,
      ExcessRecords excess,
      Evidence evidence) {
    CatalogEditor before = context.leader.createEditor();
    return context
        .commitAction(
            command -> {
              GarbageReply reply =
                  GarbageCollector.collectGarbage(command.editor, command.evidence);
              excess.removeRecords(command.editor);
              return reply;
            },
            evidence.withRoutes(List.of()))
        .thenCompose(
            reply ->
                context.leader.runInBackground(
                    () ->
                        AdminCodec.encodeChangeReply(
                            new StatusReporter(before, evidence)
                                .addSizes(AdminCodec.decodeReply(request, reply)))));
  }
}
