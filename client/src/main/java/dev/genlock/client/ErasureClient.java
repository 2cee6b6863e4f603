package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import java.util.concurrent.CompletableFuture;

/**
 * Erases the rows of entity keys. Its calls outlast request timeouts and changes of the registry's
 * leader. Thread-safe.
 */
public final class ErasureClient {
  private final ClientContext context;
  private final LongCalls calls;

  ErasureClient(GenlockClient client, ClientContext context) {
    this.context = context;
    calls = new LongCalls(client, context, "the list of erasures");
  }

  /** Returns once no read returns a row of the keys. */
  public ErasureReply erase(AdminRequest.Erase request, AdminOptions options) {
    return context.await(() -> eraseAsync(request, options));
  }

  public CompletableFuture<ErasureReply> eraseAsync(
      AdminRequest.Erase request, AdminOptions options) {
    CompletableFuture<ErasureReply> recorded = calls.sendChange(request, options);
    return options.dryRun()
        ? recorded
        : recorded.thenCompose(erasure -> whenReached(erasure, ErasureReply.State.EXECUTED));
  }

  /** Returns once every store node has purged its directory. It waits for nodes that are down. */
  public ErasureReply waitUntilPurged(ErasureReply erasure) {
    return context.await(() -> whenReached(erasure, ErasureReply.State.PURGED));
  }

  /** Completes once {@code erasure} is in {@code state} or a later one. */
  public CompletableFuture<ErasureReply> whenReached(
      ErasureReply erasure, ErasureReply.State state) {
    return calls.pollUntil(
        new AdminRequest.GetErasure(erasure.epoch()), erasure, reply -> reply.hasReached(state));
  }
}
