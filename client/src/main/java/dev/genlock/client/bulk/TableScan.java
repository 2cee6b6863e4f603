package dev.genlock.client.bulk;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.RequestRetrier;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The position of one scan, which reads a table shard by shard and one page at a time. */
final class TableScan {
  private final Topology topology;
  private final RequestRetrier retrier;
  private final int keyspaceId;
  private final int tableId;

  // Changed on the loop only, while a page is in flight.
  private List<Topology.Shard> shards = List.of();
  private int shardIndex;
  private ClientRequest.@Nullable ScanCursor cursor;

  /** The pages with rows that precede the next one, without those of an abandoned attempt. */
  private int blockCount;

  private int blockCountBeforeShard;

  /** True if the request in flight names a shard that a reshard has replaced. */
  private boolean requestOutdated;

  TableScan(Topology topology, RequestRetrier retrier, int keyspaceId, int tableId) {
    this.topology = topology;
    this.retrier = retrier;
    this.keyspaceId = keyspaceId;
    this.tableId = tableId;
  }

  boolean hasNextPage() {
    return shards.isEmpty() || shardIndex < shards.size();
  }

  /** Falls when a shard or the table starts again, to the number of blocks that still count. */
  int getBlockCount() {
    return blockCount;
  }

  /** Fetches the next row block, which may be empty. */
  CompletableFuture<byte[]> fetchNextPage() {
    return retrier.send(
        ErrorCode.UNAVAILABLE, this::findTarget, this::createRequest, this::acceptPage);
  }

  private ClientRequest.Scan createRequest() {
    requestOutdated = false;
    return new ClientRequest.Scan(shards.get(shardIndex).id, tableId, cursor);
  }

  private @Nullable NodeLink findTarget() {
    Topology.ShardMap shardMap = topology.getShardMap(keyspaceId);
    if (shardMap.isKnown() && !shards.equals(shardMap.listShards())) {
      // The first page, or the keyspace has new shards and the scan starts again.
      shards = shardMap.listShards();
      requestOutdated = true;
      shardIndex = 0;
      cursor = null;
      blockCount = 0;
      blockCountBeforeShard = 0;
    }
    return shards.isEmpty() ? null : topology.findPrimaryLink(shards.get(shardIndex));
  }

  private byte[] acceptPage(ClientReply.Body reply) {
    if (requestOutdated) {
      return new byte[0];
    }
    if (cursor != null
        && reply instanceof ClientReply.Failure failure
        && failure.code() == ErrorCode.CONFLICT) {
      // The shard has a new primary, to which the cursor means nothing.
      cursor = null;
      blockCount = blockCountBeforeShard;
      return new byte[0];
    }
    ClientReply.ScanPage page = RequestRetrier.expectReply(reply, ClientReply.ScanPage.class);
    cursor = page.next();
    blockCount += page.rows().length > 0 ? 1 : 0;
    if (cursor == null) {
      shardIndex++;
      blockCountBeforeShard = blockCount;
    }
    return page.rows();
  }

  /** Passes the remaining pages to {@code consumer} on the loop, then completes {@code result}. */
  void forEachPage(Consumer<byte[]> consumer, CompletableFuture<Void> result) {
    if (!hasNextPage() || result.isDone()) {
      result.complete(null);
      return;
    }
    CompletableFuture<Void> unused =
        ClientContext.runFirst(
            fetchNextPage().thenAccept(consumer),
            error -> {
              if (error == null) {
                forEachPage(consumer, result);
              } else {
                result.completeExceptionally(error);
              }
            });
  }
}
