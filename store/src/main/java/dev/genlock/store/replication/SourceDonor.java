package dev.genlock.store.replication;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.replication.PeerMessage.SourceCursor;
import dev.genlock.store.replication.PeerMessage.SourcePage;
import dev.genlock.store.replication.PeerMessage.SourceRequest;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.table.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A voter's answers to {@link SourceCopier}s. It scans the served and staged data versions in the
 * order of their source and version ids, which a switch does not change.
 */
final class SourceDonor {
  private final ShardReplica replica;
  private final ReplicaContext context;
  private final Map<String, SourceRequest> waitingRequestsByNodeId = new LinkedHashMap<>();

  /** Names the present tables in cursors, whose offsets mean nothing in other tables. */
  private long tablesId;

  private long diskVersion = -1;

  SourceDonor(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
  }

  void handleRequest(String nodeId, SourceRequest request) {
    if (waitingRequestsByNodeId.put(nodeId, request) == null) {
      context.links.getCopyBudget().submit(() -> sendPage(nodeId));
    }
  }

  /** Returns the length of the rows. */
  private int sendPage(String nodeId) {
    SourceRequest request = Objects.requireNonNull(waitingRequestsByNodeId.remove(nodeId));
    if (diskVersion != replica.getLog().getDiskVersion()) {
      diskVersion = replica.getLog().getDiskVersion();
      tablesId = context.createId();
    }
    boolean mayAnswer =
        replica.mayDonateSnapshot()
            && !replica.getLog().hasLostCommits()
            && request.forcedRecoveryEpoch() == replica.getRoster().forcedRecoveryEpoch()
            && (request.cursor().equals(SourceCursor.START)
                || request.cursor().tablesId() == tablesId);
    RowBlockWriter rows = new RowBlockWriter();
    SourceCursor next = mayAnswer ? readPage(request, rows) : SourceCursor.START;
    context.links.sendForRead(
        nodeId,
        new SourcePage(
            request.shardId(),
            request.requestId(),
            replica.getLog().getCommitIndex(),
            next,
            rows.toByteArray()));
    return rows.size();
  }

  private SourceCursor readPage(SourceRequest request, RowBlockWriter output) {
    int maxBytes = context.links.getCopyBudget().limitMessageBytes(request.maxBytes());
    SourceCursor start = request.cursor();
    for (ShardTable source : replica.getState().getSources()) {
      int sourceId = source.getId();
      if (!request.sources().contains(sourceId) || request.heldSources().contains(sourceId)) {
        continue;
      }
      int servedId = source.getVersionId();
      int stagedId = source.getStagedVersionId();
      for (int versionId : new int[] {Math.min(servedId, stagedId), Math.max(servedId, stagedId)}) {
        long position = (long) sourceId << Integer.SIZE | versionId;
        int tableId = versionId == servedId ? sourceId : TableIds.toStaged(sourceId);
        Table rows = replica.getState().findRows(tableId);
        if (versionId == 0 || rows == null || position < start.position()) {
          continue;
        }
        long offset = position == start.position() ? start.offset() : 0;
        while (offset != Table.SCAN_END) {
          if (output.size() >= Math.max(1, maxBytes)) {
            return new SourceCursor(tablesId, position, offset);
          }
          offset = rows.scan(offset, maxBytes - output.size(), tableId, output);
        }
      }
    }
    return SourceCursor.END;
  }
}
