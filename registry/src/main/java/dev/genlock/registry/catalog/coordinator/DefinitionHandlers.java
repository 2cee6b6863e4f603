package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.GenerationState;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.ViewReply;
import dev.genlock.registry.catalog.generation.CheckedDefinitions;
import dev.genlock.registry.catalog.generation.DefinitionManager;
import dev.genlock.registry.catalog.generation.MemoryReport;
import dev.genlock.registry.catalog.generation.Ownership;
import dev.genlock.registry.catalog.machine.CommandContext;
import dev.genlock.registry.host.CommandHost;
import dev.genlock.registry.host.WorkQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The requests that apply, show and compare definitions. */
final class DefinitionHandlers {
  private DefinitionHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forChange(AdminRequest.Apply.class)
            .setPreparation(DefinitionHandlers::prepareApply),
        RequestHandler.forAsyncQuery(AdminRequest.Plan.class, DefinitionHandlers::planDefinitions),
        RequestHandler.forQuery(
            AdminRequest.GetSource.class,
            (request, context) -> Queries.describeSource(context.leader.createEditor(), request)),
        RequestHandler.forAsyncQuery(AdminRequest.GetView.class, DefinitionHandlers::describeView),
        RequestHandler.forQuery(
            AdminRequest.Diff.class,
            (request, context) ->
                Queries.compareGenerations(context.leader.createEditor(), request)));
  }

  /** Store nodes would refuse the reads of a generation that is READY in an unconfirmed epoch. */
  private static CompletableFuture<byte[]> describeView(
      AdminRequest.GetView request, RequestContext context) {
    ViewReply reply = Queries.describeView(context.leader.createEditor(), request);
    byte[] encoded = AdminCodec.encodeReply(reply);
    return reply.state() == GenerationState.READY
        ? context.leader.awaitConfirmation().thenApply(_ -> encoded)
        : CompletableFuture.completedFuture(encoded);
  }

  private static CompletableFuture<byte[]> prepareApply(
      AdminRequest.Apply request, RequestContext context) {
    AdminOptions options = context.options;
    Predicate<String> evaluatesViews =
        source ->
            options.hasAdminRole() || (!options.dryRun() && Ownership.ownsSource(options, source));
    Supplier<CompletableFuture<byte[]>> start =
        () -> applyDefinitions(context, request.files(), true, evaluatesViews);
    CompletableFuture<byte[]> applied =
        options.idempotencyKey() == null
            ? start.get()
            : context.services.repeatedRequests.joinOrStart(
                new AdminEnvelope(request, options), start);
    return applied.thenCompose(
        reply -> LayoutFence.awaitRetentions(context.leader).thenApply(_ -> reply));
  }

  private static CompletableFuture<byte[]> planDefinitions(
      AdminRequest.Plan request, RequestContext context) {
    RequestContext dryRun = context.withOptions(AdminOptions.DEFAULT.withDryRun(true));
    return context
        .services
        .monitor
        .queryStatus(ShardStatusQuery.Scope.ofSources(null))
        .thenCompose(
            _ ->
                applyDefinitions(
                    dryRun, request.files(), false, _ -> context.options.hasAdminRole()));
  }

  private static CompletableFuture<byte[]> applyDefinitions(
      RequestContext context,
      List<AdminRequest.DefinitionFile> files,
      boolean checkMemory,
      Predicate<String> evaluatesViews) {
    record Prepared(CheckedDefinitions definitions, CatalogSize growth) {}
    LeaderServices services = context.services;
    LongConsumer countText = services.quota.createTextCounter();
    countText.accept(files.stream().mapToLong(file -> file.text().length()).sum());
    CommandHost commandHost = context.leader.host.createCommandHost();
    return context
        .runOnCurrentState(
            WorkQueue.DEFINITIONS,
            editor -> {
              CheckedDefinitions definitions = CheckedDefinitions.check(editor, files, countText);
              return new Prepared(
                  definitions, CatalogGrowth.measureApply(editor, definitions, commandHost));
            })
        .thenCompose(
            prepared ->
                services
                    .admission
                    .measureDefinitions(prepared.definitions(), evaluatesViews)
                    .thenCompose(
                        report ->
                            services.quota.admitGrowth(
                                prepared.growth(),
                                CatalogQuota.Share.DEFINITIONS,
                                () ->
                                    context.commitAction(
                                        command ->
                                            executeApply(
                                                command,
                                                prepared.definitions(),
                                                report,
                                                checkMemory)))));
  }

  private static DefinitionsReply executeApply(
      CommandContext command,
      CheckedDefinitions definitions,
      MemoryReport memory,
      boolean checkMemory) {
    Ownership.checkDefinitions(command.editor, definitions, command.options.ownedNames());
    return new DefinitionManager(command.editor, memory, command::createShards)
        .applyDefinitions(definitions, checkMemory);
  }
}
