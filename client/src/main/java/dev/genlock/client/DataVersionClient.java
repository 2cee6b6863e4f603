package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces and rolls back the data of source generations. Its calls outlast request timeouts and
 * changes of the registry's leader. Thread-safe.
 */
public final class DataVersionClient {
  private final GenlockClient client;
  private final ClientContext context;
  private final LongCalls calls;

  DataVersionClient(GenlockClient client, ClientContext context) {
    this.client = client;
    this.context = context;
    calls = new LongCalls(client, context, "the list of data versions");
  }

  /** Begins a replace load of the generation of {@code writer}, which {@code request} names. */
  public ReplaceLoad beginReplace(
      SourceWriter writer, AdminRequest.BeginReplace request, AdminOptions options) {
    return context.await(
        () -> beginReplaceAsync(writer, request, options),
        load -> {
          CompletableFuture<Void> unused = load.closeAsync();
        });
  }

  public CompletableFuture<ReplaceLoad> beginReplaceAsync(
      SourceWriter writer, AdminRequest.BeginReplace request, AdminOptions options) {
    SourceGeneration source = writer.getSource();
    if (!request.source().equals(source.definition().name())
        || request.generation() != source.number()
        || options.dryRun()) {
      return CompletableFuture.failedFuture(
          GenlockException.invalidArgument(
              "request must name the writer's generation %s@%d, and options must not be a dry run"
                  .formatted(source.definition().name(), source.number())));
    }
    return ClientContext.convertResult(
        sendStep(request, options),
        begun ->
            ReplaceLoad.start(
                client, context, writer, begun, options.caller(), request.needsValueChecks()));
  }

  /** Restores an archived data version, and returns once every shard serves it. */
  public DataChangeReply rollBack(AdminRequest.RollBackSource request, AdminOptions options) {
    return context.await(() -> rollBackAsync(request, options));
  }

  public CompletableFuture<DataChangeReply> rollBackAsync(
      AdminRequest.RollBackSource request, AdminOptions options) {
    CompletableFuture<DataChangeReply> begun = sendStep(request, options);
    CompletableFuture<DataChangeReply> result =
        options.dryRun() ? begun : begun.thenCompose(this::whenServed);
    ClientContext.cancelWhenDone(begun, result);
    return result;
  }

  /** Completes once {@code change} is SERVED, or fails with the reason why it is FAILED. */
  public CompletableFuture<DataChangeReply> whenServed(DataChangeReply change) {
    return calls.pollUntil(createQuery(change), change, this::checkServed);
  }

  private boolean checkServed(DataChangeReply change) {
    boolean served = change.requireNotFailed().state() == DataChangeReply.State.SERVED;
    if (served) {
      context.requireEpoch(change.epoch());
    }
    return served;
  }

  static AdminRequest.GetDataChange createQuery(DataChangeReply change) {
    GenerationName source = GenerationName.parse(change.generations().get(0).source());
    return new AdminRequest.GetDataChange(source.name(), source.number(), change.changeId());
  }

  /** Sends a step under one idempotency key for all its attempts. */
  CompletableFuture<DataChangeReply> sendStep(
      AdminRequest.DataChangeStep step, AdminOptions options) {
    return calls.sendChange(step, options);
  }
}
