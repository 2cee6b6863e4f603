package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.materialization.Materializer;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.Table;
import dev.genlock.transform.ViewTransform;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Answers the requests of clients that need the replicas of one shard loop, on that loop. */
public final class ShardService {
  final Handoff handoff;
  final NodeSession session;
  final Materializer materializer;
  private final ReplicaSet replicas;
  private final BatchLimits limits;

  /** Identifies this process. Terms and epochs repeat after a start from a copy of all disks. */
  private final long startNanos;

  public ShardService(
      Handoff handoff,
      NodeSession session,
      ReplicaSet replicas,
      Materializer materializer,
      BatchLimits limits) {
    this.handoff = handoff;
    this.session = session;
    this.replicas = replicas;
    this.materializer = materializer;
    this.limits = limits;
    startNanos = handoff.shardLoop().getNanoTime();
  }

  /** Returns the service that owns {@code shardId}, which need not exist. */
  static ShardService select(List<ShardService> services, int shardId) {
    return services.get(Handoff.getLoopIndex(shardId, services.size()));
  }

  EventLoop getLoop() {
    return handoff.shardLoop();
  }

  /** See {@link ShardReplica#awaitCommitted}. The loop may have removed the shard of a view. */
  void awaitCommitted(ShardState shard, Consumer<Boolean> callback) {
    ShardReplica replica = replicas.find(shard.getShardId());
    if (replica != null && replica.getState().equals(shard)) {
      replica.awaitCommitted(callback);
    } else {
      callback.accept(false);
    }
  }

  /**
   * Passes on a reply with the rows of {@code shardId} once every read sees them, or newer ones.
   */
  void sendWhenVisible(int shardId, ClientReply.Body body, Consumer<ClientReply.Body> reply) {
    ShardReplica replica = replicas.find(shardId);
    // A scan's last page waits for the rows of the others too.
    boolean endsOperation = !(body instanceof ClientReply.ScanPage page) || page.next() == null;
    if (replica != null && endsOperation) {
      replica.runWhenVisible(() -> reply.accept(body));
    } else {
      reply.accept(body);
    }
  }

  ClientReply.Positions readPositions(ClientRequest.ReadPositions read, ServingView view) {
    return PositionLookup.readPositions(
        read,
        session.getImage(),
        shardId -> getCurrentPrimary(shardId, view).getState(),
        session.getClusterTimeMicros());
  }

  ClientReply.Inputs readInputs(ClientRequest.ReadInputs read, ServingView view) {
    ClusterImage image = session.getImage();
    ShardState state = getLeadingReplica(read.shardId(), view).getState();
    ViewGeneration generation = image.views().get(read.viewId());
    ViewTransform transform = materializer.findTransform(read.viewId());
    if (generation == null || transform == null) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "the node has not compiled view " + read.viewId());
    }
    return new ClientReply.Inputs(
        state.findRow(generation.sourceId(), read.key()),
        IntStream.range(0, generation.definition().features().size())
            .mapToObj(transform::listSourceColumns)
            .toList());
  }

  /** Returns this node's replica if it leads the shard and has every acknowledged write. */
  private ShardReplica getCurrentPrimary(int shardId, ServingView view) {
    ShardReplica replica = getLeadingReplica(shardId, view);
    if (!replica.isCurrentPrimary()) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the primary of shard " + shardId + " has yet to apply a decided entry");
    }
    return replica;
  }

  private ShardReplica getLeadingReplica(int shardId, ServingView view) {
    ShardReplica replica = replicas.find(shardId);
    if (replica == null
        || !view.getLease().mayRead(getLoop().getLeaseNanoTime())
        || !replica.isLeading()
        || !view.isReader(replica.getState())) {
      throw new GenlockException(ErrorCode.NOT_PRIMARY, "the node does not lead shard " + shardId);
    }
    return replica;
  }

  void readChanges(
      ClientRequest.ReadChanges read,
      ServingView view,
      Consumer<ClientReply.Body> reply,
      Consumer<GenlockException> fail) {
    try {
      ShardReplica replica = getLeadingReplica(read.shardId(), view);
      replica.getChangeReader().readChanges(read, reply::accept);
    } catch (GenlockException e) {
      fail.accept(e);
    }
  }

  ClientReply.ScanPage readPage(ClientRequest.Scan scan, ServingView view) {
    ShardReplica replica =
        scan.cursor() == null
            ? getCurrentPrimary(scan.shardId(), view)
            : getLeadingReplica(scan.shardId(), view);
    ShardState state = replica.getState();
    if (state.findView(scan.tableId()) != null) {
      throw GenlockException.invalidArgument(
          "tableId "
              + scan.tableId()
              + " is a view generation, which stores no rows; scan its source");
    }
    ShardTable table = state.findTable(scan.tableId());
    // A cursor holds the data version above the position, because each has its own scan order.
    long versionBits =
        (long) (table == null ? scan.tableId() : table.getVersionId()) << Integer.SIZE;
    ClientRequest.ScanCursor cursor = scan.cursor();
    long position = cursor == null ? 0 : cursor.position() ^ versionBits;
    if (cursor != null && !RowTable.isScanCursor(position & 0xFFFF_FFFFL)) {
      throw GenlockException.invalidArgument(
          "cursor position " + cursor.position() + " did not come from a scan");
    }
    if (cursor != null && (cursor.term() != replica.getTerm() || position >>> Integer.SIZE != 0)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the primary or the data version of shard "
              + scan.shardId()
              + " changed during the scan");
    }
    // A current primary is not in the middle of an entry.
    String tableVersion =
        table == null || cursor != null
            ? null
            : startNanos
                + "."
                + replica.getTerm()
                + "."
                + table.getVersionId()
                + "."
                + table.getChangeCount();
    RowBlockWriter rows = new RowBlockWriter(cursor == null ? 0 : limits.chunkBytes() / 4 * 5);
    long nextPosition =
        table == null || (tableVersion != null && tableVersion.equals(scan.knownVersion()))
            ? Table.SCAN_END
            : table.getRows().scan(position, limits.chunkBytes(), scan.tableId(), rows);
    return new ClientReply.ScanPage(
        DerivedColumns.removeColumns(rows),
        nextPosition == Table.SCAN_END
            ? null
            : new ClientRequest.ScanCursor(replica.getTerm(), nextPosition | versionBits),
        tableVersion);
  }
}
