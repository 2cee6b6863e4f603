package dev.genlock.client.bulk;

import dev.genlock.client.WriteResult;
import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.topology.RequestRetrier;
import dev.genlock.client.topology.Topology;
import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes and scans encoded rows, for loads, backups and restores. Obtain it from {@code
 * GenlockClient.getBulkClient}. Thread-safe.
 */
public final class BulkClient {
  /** The shards that a scan reads at once. A failover of one repeats them all. */
  private static final int SCAN_GROUP_SIZE = 12;

  private final ClientContext context;
  private final Topology topology;
  private final RequestRetrier retrier;
  private final WriteDispatcher writes;

  public BulkClient(
      ClientContext context, Topology topology, RequestRetrier retrier, WriteDispatcher writes) {
    this.context = context;
    this.topology = topology;
    this.retrier = retrier;
    this.writes = writes;
  }

  /** Like {@link #writeBlockAsync}, but waits for buffer space and for the result. */
  public WriteResult writeBlock(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return context.await(
        () -> writes.submit(keyspaceId, rowBlock, new WriteMode(kind, writer), true));
  }

  /**
   * Writes encoded source rows of any sources of one keyspace. The caller sets the created times,
   * has checked the revision, and leaves {@code rowBlock} unchanged until the future completes.
   */
  public CompletableFuture<Void> writeBlockAsync(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return ClientContext.discardResult(writeBlockAndCountAsync(keyspaceId, rowBlock, kind, writer));
  }

  /** Like {@link #writeBlockAsync}, with the result of {@link #writeBlock}. */
  public CompletableFuture<WriteResult> writeBlockAndCountAsync(
      int keyspaceId,
      byte[] rowBlock,
      ClientRequest.WriteKind kind,
      ClientRequest.@Nullable Writer writer) {
    return ClientContext.catchFailure(
        () -> writes.submit(keyspaceId, rowBlock, new WriteMode(kind, writer), false));
  }

  /**
   * Passes the rows of a source or view table to {@code consumer} as row blocks, on the calling
   * thread. Tombstones are included, and after a failover a row may be seen twice.
   */
  public void scan(int keyspaceId, int tableId, Consumer<byte[]> consumer) {
    scanWhile(
        keyspaceId,
        tableId,
        block -> {
          consumer.accept(block);
          return true;
        });
  }

  /** As {@link #scan}, until {@code consumer} returns false. */
  public void scanWhile(int keyspaceId, int tableId, Predicate<byte[]> consumer) {
    TableScan scan = new TableScan(topology, retrier, keyspaceId, tableId, SCAN_GROUP_SIZE);
    TableScan.Pages pages = context.await(scan::fetchNextPages);
    while (true) {
      // The next pages travel while the consumer runs.
      CompletableFuture<TableScan.Pages> next = pages.isLast() ? null : scan.fetchNextPages();
      if (!pages.blocks().stream().allMatch(consumer) || next == null) {
        return;
      }
      pages = context.await(() -> next);
    }
  }

  /** Returns the shards that together hold the keyspace's rows, until it reshards. */
  public List<Integer> fetchShardIds(int keyspaceId) {
    return context.await(
        () ->
            retrier.send(
                ErrorCode.UNAVAILABLE,
                () -> topology.findPrimaryLink(keyspaceId, 0),
                ClientRequest.Ping::new,
                reply ->
                    topology.getShardMap(keyspaceId).listShards().stream()
                        .map(shard -> shard.id)
                        .toList()));
  }

  /**
   * Fetches one page from the shard's primary. It fails with CONFLICT if the shard's scan must
   * start again, or if the keyspace no longer has the shard.
   */
  public CompletableFuture<ClientReply.ScanPage> fetchPageAsync(
      int keyspaceId, ClientRequest.Scan scan) {
    return retrier.send(
        ErrorCode.UNAVAILABLE,
        () -> {
          Topology.Shard shard = findShard(keyspaceId, scan.shardId());
          // Any reply will do to report a shard that is gone.
          return shard == null
              ? topology.findPrimaryLink(keyspaceId, 0)
              : topology.findPrimaryLink(shard);
        },
        () -> scan,
        reply -> {
          if (findShard(keyspaceId, scan.shardId()) == null) {
            throw new GenlockException(
                ErrorCode.CONFLICT, "shard " + scan.shardId() + " was replaced during the scan");
          }
          return RequestRetrier.expectReply(reply, ClientReply.ScanPage.class);
        });
  }

  private Topology.@Nullable Shard findShard(int keyspaceId, int shardId) {
    return topology.getShardMap(keyspaceId).listShards().stream()
        .filter(shard -> shard.id == shardId)
        .findAny()
        .orElse(null);
  }

  /** Returns the source row of {@code key}, and the columns that each feature reads. */
  public ClientReply.Inputs readInputs(ViewGeneration view, byte[] key) {
    long hash = KeyHash.compute(key, 0, key.length);
    return context.await(
        () ->
            retrier.send(
                ErrorCode.UNAVAILABLE,
                () -> topology.findPrimaryLink(view.keyspaceId(), hash),
                () ->
                    new ClientRequest.ReadInputs(
                        topology.getShardMap(view.keyspaceId()).getShard(hash).id, view.id(), key),
                reply -> RequestRetrier.expectReply(reply, ClientReply.Inputs.class)));
  }

  /** Passes on each key's greatest position in all generations that {@code source} writes to. */
  public CompletableFuture<Void> readFedPositionsAsync(
      SourceGeneration source, List<byte[]> keys, PositionReader.Listener listener) {
    return new PositionReader(context, topology, retrier, source, true, keys, listener)
        .readAllKeys();
  }

  /** Like {@link #scan}, one shard at a time, with {@code consumer} on the loop. */
  public CompletableFuture<Void> scanAsync(int keyspaceId, int tableId, Consumer<byte[]> consumer) {
    TableScan scan = new TableScan(topology, retrier, keyspaceId, tableId, 1);
    return context.submit(ErrorCode.UNAVAILABLE, future -> scan.forEachBlock(consumer, future));
  }
}
