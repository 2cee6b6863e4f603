package dev.genlock.client.bulk;

import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.client.topology.RequestRetrier;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests with which the history node follows a cluster. They need the admin role.
 * Thread-safe.
 */
public final class HistoryClient {
  private final Topology topology;
  private final MetadataSubscription subscription;
  private final RequestRetrier retrier;

  public HistoryClient(
      Topology topology, MetadataSubscription subscription, RequestRetrier retrier) {
    this.topology = topology;
    this.subscription = subscription;
    this.retrier = retrier;
  }

  public CompletableFuture<ClientReply.Sources> describeSources(long knownEpoch) {
    return send(
        subscription::findLink,
        new ClientRequest.DescribeSources(knownEpoch),
        ClientReply.Sources.class);
  }

  public CompletableFuture<ClientReply.Changes> readChanges(
      int keyspaceId, ClientRequest.ReadChanges request) {
    return send(
        () -> findPrimaryLink(keyspaceId, request.shardId()), request, ClientReply.Changes.class);
  }

  public CompletableFuture<ClientReply.ReadLog> getReadLog(
      String nodeId, ClientRequest.GetReadLog request) {
    return send(() -> topology.findBulkLink(nodeId), request, ClientReply.ReadLog.class);
  }

  /** Fails with CONFLICT if the scan must start again. */
  public CompletableFuture<ClientReply.ScanPage> readPage(
      int keyspaceId, ClientRequest.Scan request) {
    return send(
        () -> findPrimaryLink(keyspaceId, request.shardId()), request, ClientReply.ScanPage.class);
  }

  private <R extends ClientReply.Body> CompletableFuture<R> send(
      Supplier<@Nullable NodeLink> findTarget, ClientRequest.Body request, Class<R> replyType) {
    return retrier.send(
        ErrorCode.UNAVAILABLE,
        findTarget,
        () -> request,
        reply -> RequestRetrier.expectReply(reply, replyType));
  }

  private @Nullable NodeLink findPrimaryLink(int keyspaceId, int shardId) {
    return topology.getShardMap(keyspaceId).listShards().stream()
        .filter(shard -> shard.id == shardId)
        .findFirst()
        .map(topology::findPrimaryLink)
        .orElse(null);
  }
}
