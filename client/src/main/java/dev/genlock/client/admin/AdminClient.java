package dev.genlock.client.admin;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.client.topology.RequestRetrier;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.protocol.admin.IdempotencyKeySyntax;
import dev.genlock.protocol.admin.QueryQueue;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.SealLoadReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sends administrative requests, and looks up the catalog and the topology. Obtain it from {@code
 * GenlockClient.getAdminClient}. Thread-safe.
 */
public final class AdminClient {
  private final ClientContext context;
  private final Topology topology;
  private final MetadataSubscription subscription;
  private final RequestRetrier retrier;

  /** The status of a whole cluster can take megabytes, on the connection that reads use. */
  private final QueryQueue<StatusReply> statusQueries = new QueryQueue<>(2);

  public AdminClient(
      ClientContext context,
      Topology topology,
      MetadataSubscription subscription,
      RequestRetrier retrier) {
    this.context = context;
    this.topology = topology;
    this.subscription = subscription;
    this.retrier = retrier;
  }

  public SourceGeneration getSource(String name, int number) {
    return context.await(() -> getSourceAsync(name, number));
  }

  public CompletableFuture<SourceGeneration> getSourceAsync(String name, int number) {
    return retrier.sendLookup(
        new ClientRequest.ResolveSource(name, number),
        ClientReply.Source.class,
        ClientReply.Source::epoch,
        ClientReply.Source::source);
  }

  public ViewGeneration getView(String name, int number) {
    return context.await(() -> getViewAsync(name, number));
  }

  public CompletableFuture<ViewGeneration> getViewAsync(String name, int number) {
    return retrier.sendLookup(
        new ClientRequest.ResolveView(name, number),
        ClientReply.View.class,
        ClientReply.View::epoch,
        ClientReply.View::view);
  }

  /** Looks up the store node to which this client sends the writes of a key, if it knows one. */
  public Optional<Address> findPrimaryAddress(int keyspaceId, long keyHash) {
    return context.await(
        () ->
            context.submit(
                ErrorCode.UNAVAILABLE,
                future -> {
                  Topology.Shard shard = topology.getShardMap(keyspaceId).getShard(keyHash);
                  future.complete(Optional.ofNullable(shard.primary).map(NodeInfo::clientAddress));
                }));
  }

  public <R> R callAdmin(AdminRequest<R> request) {
    return callAdmin(request, AdminOptions.DEFAULT);
  }

  public <R> R callAdmin(AdminRequest<R> request, AdminOptions options) {
    return context.await(() -> callAdminAsync(request, options));
  }

  public <R> CompletableFuture<R> callAdminAsync(AdminRequest<R> request) {
    return callAdminAsync(request, AdminOptions.DEFAULT);
  }

  /**
   * Sends a request to the registry leader, and repeats it across failovers. A change gets a random
   * idempotency key unless {@code options} has one. At the deadline it fails with OUTCOME_UNKNOWN.
   * A timeout in {@code options} extends the deadline.
   */
  public <R> CompletableFuture<R> callAdminAsync(AdminRequest<R> request, AdminOptions options) {
    try {
      IdempotencyKeySyntax.checkKey(options.idempotencyKey());
      options.resolveTimeout();
    } catch (GenlockException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (request.equals(AdminRequest.GetStatus.ALL) && options.timeoutMillis() == null) {
      return ClientContext.copyOutcome(
          statusQueries
              .submit(request, options, () -> sendRequest(AdminRequest.GetStatus.ALL, options))
              .thenApply(request.getReplyType()::cast));
    }
    return sendRequest(request, options);
  }

  private <R> CompletableFuture<R> sendRequest(AdminRequest<R> request, AdminOptions options) {
    boolean query = request instanceof AdminRequest.Query;
    boolean checkpoint = request instanceof AdminRequest.CheckpointWriter;
    boolean preview = request instanceof AdminRequest.PreviewRollout;
    // The attempts of a preview share one wait by their key, like those of a change.
    boolean needsKey = (preview || !(query || checkpoint)) && options.idempotencyKey() == null;
    AdminOptions timedOptions =
        preview || request instanceof AdminRequest.Rollout
            ? options.withDefaultTimeout(context.options.requestTimeout())
            : options;
    return retrier.send(
        Duration.ofMillis(Objects.requireNonNullElse(options.timeoutMillis(), 0L)),
        query ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
        subscription::findLink,
        () ->
            new ClientRequest.Admin(
                AdminCodec.encodeRequest(
                    request,
                    needsKey
                        ? timedOptions.withIdempotencyKey(context.createIdempotencyKey())
                        : timedOptions)),
        reply -> {
          byte[] bytes = RequestRetrier.expectReply(reply, ClientReply.Admin.class).reply();
          R result = AdminCodec.decodeReply(request, bytes);
          if (!query && !checkpoint && !options.dryRun()) {
            context.requireEpoch(getEpochOfChange(result));
          }
          return result;
        });
  }

  private static long getEpochOfChange(Object reply) {
    if (reply instanceof RolloutReply rollout) {
      return rollout.epoch();
    } else if (reply instanceof EpochReply change) {
      return change.epoch();
    } else if (reply instanceof DefinitionsReply definitions) {
      return definitions.epoch();
    } else if (reply instanceof WriterReply writer) {
      return writer.epoch();
    } else if (reply instanceof DataChangeReply change) {
      return change.epoch();
    } else if (reply instanceof SealLoadReply load) {
      return load.epoch();
    }
    return reply instanceof GarbageReply garbage ? garbage.epoch() : 0;
  }
}
