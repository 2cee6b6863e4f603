package dev.genlock.history.node;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.bulk.HistoryClient;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;

/**
 * The blocking calls of the history node. A failed one throws {@link GenlockException}.
 * Thread-safe.
 */
final class ClusterFeed {
  /** Bounds the share of the store nodes' loops that scans take. */
  private static final int MAX_CONCURRENT_PAGE_COUNT = 4;

  private final GenlockClient client;
  private final HistoryClient history;
  private final Semaphore pagePermits = new Semaphore(MAX_CONCURRENT_PAGE_COUNT, true);

  ClusterFeed(GenlockClient client) {
    this.client = client;
    history = client.getHistoryClient();
  }

  ClientReply.Sources describeSources(long knownEpoch) throws InterruptedException {
    return await(history.describeSources(knownEpoch));
  }

  ClientReply.Changes readChanges(int keyspaceId, ClientRequest.ReadChanges request)
      throws InterruptedException {
    return await(history.readChanges(keyspaceId, request));
  }

  ClientReply.ScanPage readPage(int keyspaceId, ClientRequest.Scan request)
      throws InterruptedException {
    pagePermits.acquire();
    try {
      return await(history.readPage(keyspaceId, request));
    } finally {
      pagePermits.release();
    }
  }

  ClientReply.ReadLog getReadLog(String nodeId, ClientRequest.GetReadLog request)
      throws InterruptedException {
    return await(history.getReadLog(nodeId, request));
  }

  <R> R callAdmin(AdminRequest<R> request) throws InterruptedException {
    return await(client.callAdminAsync(request));
  }

  private static <T> T await(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof GenlockException error ? error : new IllegalStateException(e);
    } finally {
      future.cancel(false);
    }
  }
}
