package dev.genlock.client.bulk;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.RequestRetrier;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The position of one scan. It reads a table in groups of shards, and fetches one page of each
 * shard of a group at a time.
 */
final class TableScan {
  private final Topology topology;
  private final RequestRetrier retrier;
  private final int keyspaceId;
  private final int tableId;
  private final int groupSize;

  // Changed on the loop only, while pages are in flight.
  private List<Topology.Shard> shards = List.of();
  private final List<ShardScan> unfinishedScans = new ArrayList<>(List.of(new ShardScan(0)));
  private final List<byte[]> blocks = new ArrayList<>();
  private int groupStartIndex;

  /** Row blocks, none of which is empty. */
  record Pages(List<byte[]> blocks, boolean isLast) {}

  private static final class ShardScan {
    final int shardIndex;
    ClientRequest.@Nullable ScanCursor cursor;

    ShardScan(int shardIndex) {
      this.shardIndex = shardIndex;
    }
  }

  TableScan(Topology topology, RequestRetrier retrier, int keyspaceId, int tableId, int groupSize) {
    this.topology = topology;
    this.retrier = retrier;
    this.keyspaceId = keyspaceId;
    this.tableId = tableId;
    this.groupSize = groupSize;
  }

  /** Requires that the previous call has completed, and was not the last. */
  CompletableFuture<Pages> fetchNextPages() {
    return CompletableFuture.allOf(
            List.copyOf(unfinishedScans).stream()
                .map(
                    scan ->
                        retrier.send(
                            ErrorCode.UNAVAILABLE,
                            () -> findTarget(scan),
                            () -> new ClientRequest.Scan(getShard(scan).id, tableId, scan.cursor),
                            reply -> acceptPage(scan, reply)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> takePages());
  }

  /** Passes the remaining blocks to {@code consumer} on the loop, then completes {@code result}. */
  void forEachBlock(Consumer<byte[]> consumer, CompletableFuture<Void> result) {
    CompletableFuture<Void> unused =
        ClientContext.runFirst(
            fetchNextPages().thenAccept(pages -> pages.blocks.forEach(consumer)),
            error -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (unfinishedScans.isEmpty() || result.isDone()) {
                result.complete(null);
              } else {
                forEachBlock(consumer, result);
              }
            });
  }

  /** An abandoned scan may have an index that the keyspace lacks. Its reply is ignored. */
  private Topology.Shard getShard(ShardScan scan) {
    return shards.get(Math.min(scan.shardIndex, shards.size() - 1));
  }

  private @Nullable NodeLink findTarget(ShardScan scan) {
    Topology.ShardMap shardMap = topology.getShardMap(keyspaceId);
    if (shardMap.isKnown() && !shards.equals(shardMap.listShards())) {
      boolean isFirstPage = shards.isEmpty();
      shards = shardMap.listShards();

      startGroup(0);
      if (isFirstPage) {
        unfinishedScans.set(0, scan);
      }
    }
    return shards.isEmpty() ? null : topology.findPrimaryLink(getShard(scan));
  }

  /** Abandons the running scans, and the blocks that were not taken yet. */
  private void startGroup(int startIndex) {
    groupStartIndex = startIndex;

    blocks.clear();
    unfinishedScans.clear();
    for (int index = startIndex; index < Math.min(shards.size(), startIndex + groupSize); index++) {
      unfinishedScans.add(new ShardScan(index));
    }
  }

  /** Returns whether the page counts. */
  private boolean acceptPage(ShardScan scan, ClientReply.Body reply) {
    if (!unfinishedScans.contains(scan)) {
      return false;
    }
    if (scan.cursor != null
        && reply instanceof ClientReply.Failure failure
        && failure.code() == ErrorCode.CONFLICT) {
      // The shard has a new primary, to which the cursor means nothing.
      startGroup(groupStartIndex);
      return false;
    }
    ClientReply.ScanPage page = RequestRetrier.expectReply(reply, ClientReply.ScanPage.class);
    scan.cursor = page.next();
    if (page.rows().length > 0) {
      blocks.add(page.rows());
    }
    if (scan.cursor == null) {
      unfinishedScans.remove(scan);
    }
    return true;
  }

  private Pages takePages() {
    List<byte[]> takenBlocks = List.copyOf(blocks);

    blocks.clear();

    if (unfinishedScans.isEmpty()) {

      startGroup(groupStartIndex + groupSize);
    }
    return new Pages(takenBlocks, unfinishedScans.isEmpty());
  }
}
