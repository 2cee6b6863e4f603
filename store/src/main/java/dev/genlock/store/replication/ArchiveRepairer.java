package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.archive.ArchiveRepair;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.replication.PeerMessage.ArchivePage;
import dev.genlock.store.replication.PeerMessage.ArchiveRequest;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a replica's damaged archives from another voter, page by page, and answers the requests
 * of the others. The replica keeps serving and voting meanwhile. A donor keeps no state.
 */
final class ArchiveRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepairer.class);
  private static final int RETRY_TICKS = 10;
  private static final int ABANDON_TICKS = 60;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private @Nullable Fetch fetch;
  private int tickCount;

  private static final class Fetch {
    final ArchiveRepair repair;
    final String donorId;
    ArchiveRequest request;
    int silentTicks;

    Fetch(ArchiveRepair repair, String donorId, ArchiveRequest request) {
      this.repair = repair;
      this.donorId = donorId;
      this.request = request;
    }
  }

  ArchiveRepairer(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
  }

  void tick() {
    if (fetch == null) {
      if (++tickCount % RETRY_TICKS == 0) {
        startFetch();
      }
    } else if (!fetch.repair.isNeeded() || ++fetch.silentTicks >= ABANDON_TICKS) {
      close();
    } else if (fetch.silentTicks % RETRY_TICKS == 0) {
      sendRequest(fetch);
    }
  }

  /** Abandons the running repair. */
  void close() {
    if (fetch != null) {
      fetch.repair.close();
      fetch = null;
    }
  }

  /** A reader's archive has every row up to its commit index. */
  void handleRequest(String nodeId, ArchiveRequest request) {
    RowArchive archive = replica.getState().findArchive(request.versionId());
    if (archive == null
        || archive.isDamaged()
        || (request.cursor() != 0 && request.archiveId() != archive.getId())
        || request.term() != replica.getTerm()
        || !replica.getRoster().readers().contains(context.session.getSelf())
        || replica.getLog().getCommitIndex() < request.minIndex()) {
      return;
    }
    RowBlockWriter rows = new RowBlockWriter();
    int maxBytes = context.links.getCopyBudget().limitMessageBytes(context.limits.chunkBytes());
    long cursor = archive.scan(request.cursor(), maxBytes, request.versionId(), rows);
    ArchivePage page =
        new ArchivePage(
            request.shardId(), request.requestId(), archive.getId(), cursor, rows.toByteArray());
    context
        .links
        .getCopyBudget()
        .submit(
            () -> {
              context.links.send(nodeId, page);
              return page.rows().length;
            });
  }

  void handlePage(ArchivePage page) {
    Fetch current = fetch;
    if (current == null
        || page.requestId() != current.request.requestId()
        || !current.repair.isNeeded()) {
      return;
    }
    current.repair.addRows(page.rows());
    ArchiveRequest request = current.request;
    if (page.nextCursor() == Table.SCAN_END) {
      current.repair.replaceFiles();
      context.metrics.archiveRepairs.increment();
      LOG.info("repaired an archive of shard {} from node {}", page.shardId(), current.donorId);
      close();
      return;
    }
    current.silentTicks = 0;
    current.request =
        new ArchiveRequest(
            request.shardId(),
            request.term(),
            context.createId(),
            request.versionId(),
            request.minIndex(),
            page.archiveId(),
            page.nextCursor());
    context.loop.schedule(ReplicaContext.SCAN_RETRY_NANOS, () -> sendRequest(current));
  }

  private void startFetch() {
    ShardState state = replica.getState();
    for (int versionId : state.getArchiveIds()) {
      RowArchive archive = state.findArchive(versionId);
      String donorId = archive != null && archive.isDamaged() ? chooseDonor() : null;
      if (archive != null && donorId != null) {
        long minIndex = replica.getLog().getCommitIndex();
        fetch =
            new Fetch(
                archive.beginRepair(),
                donorId,
                new ArchiveRequest(
                    state.getShardId(),
                    replica.getTerm(),
                    context.createId(),
                    versionId,
                    minIndex,
                    0,
                    0));
        sendRequest(fetch);
        return;
      }
    }
  }

  private @Nullable String chooseDonor() {
    List<String> nodeIds =
        replica.getRoster().voters().stream()
            .map(Roster.Voter::nodeId)
            .filter(nodeId -> !nodeId.equals(context.session.getSelf().nodeId()))
            .toList();
    return nodeIds.isEmpty() ? null : nodeIds.get(context.loop.getRandom().nextInt(nodeIds.size()));
  }

  /** The next retry sends a request that the write queue has no room for. */
  private void sendRequest(Fetch current) {
    if (current.equals(fetch) && replica.getState().getFiles().canWrite()) {
      context.links.send(current.donorId, current.request);
    }
  }
}
