package dev.genlock.store.replication;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.archive.ArchiveRepair;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.replication.PeerMessage.ArchivePage;
import dev.genlock.store.replication.PeerMessage.ArchiveRequest;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.Table;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a replica's damaged archives from another voter, page by page, and answers the requests
 * of the others. The replica keeps serving and voting meanwhile. A donor keeps no state.
 *
 * <p>An archive is lost if every other voter answers that it has no intact copy. A silent voter may
 * have one, so the repair waits for it.
 */
final class ArchiveRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepairer.class);
  private static final int RETRY_TICKS = 10;
  private static final int ABANDON_TICKS = 60;

  /** Within one round, a copy could move from a voter that is asked late to one asked early. */
  private static final int REFUSAL_ROUND_COUNT = 2;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private @Nullable Fetch fetch;
  private int tickCount;
  private int fetchCount;
  private @Nullable Search search;

  /** The answers of {@code donorIds}, who are asked in turn, about one damaged archive. */
  private record Search(int versionId, long archiveId, List<String> donorIds, int refusalCount) {
    Search withRefusalCount(int count) {
      return new Search(versionId, archiveId, donorIds, count);
    }
  }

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

  /** Returns the table id of a data version of whose archive no voter has an intact copy, or 0. */
  int findLostVersionId() {
    return search != null && search.refusalCount >= REFUSAL_ROUND_COUNT * search.donorIds.size()
        ? search.versionId
        : 0;
  }

  /** Abandons the running repair, and forgets the refusals. */
  void close() {
    search = null;
    closeFetch();
  }

  private void closeFetch() {
    if (fetch != null) {
      fetch.repair.close();
      fetch = null;
    }
  }

  /** A reader's archive has every row up to its commit index. */
  void handleRequest(String nodeId, ArchiveRequest request) {
    RowArchive archive = replica.getState().findArchive(request.versionId());
    if (replica.isReceivingSnapshot() || (archive != null && archive.isDamaged())) {
      context.links.send(
          nodeId,
          new ArchivePage(
              request.shardId(), request.requestId(), 0, ArchivePage.NO_COPY, new byte[0]));
      return;
    }
    if (archive == null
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
    if (page.nextCursor() == ArchivePage.NO_COPY) {
      search = Objects.requireNonNull(search).withRefusalCount(search.refusalCount + 1);
      closeFetch();
      return;
    }
    search = Objects.requireNonNull(search).withRefusalCount(0);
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
    if (context.archives.getFiles().hasDamagedFile()) {
      for (int versionId : state.getArchiveIds()) {
        RowArchive archive = state.findArchive(versionId);
        if (archive != null && archive.isDamaged()) {
          askNextDonor(versionId, archive);
          return;
        }
      }
    }
    search = null;
  }

  private void askNextDonor(int versionId, RowArchive archive) {
    List<String> donorIds = listDonorIds();
    Search initial = new Search(versionId, archive.getId(), donorIds, 0);
    if (search == null || !search.withRefusalCount(0).equals(initial)) {
      search = initial;
    }
    if (!donorIds.isEmpty()) {
      fetch =
          new Fetch(
              archive.beginRepair(),
              donorIds.get(Math.floorMod(fetchCount++, donorIds.size())),
              new ArchiveRequest(
                  replica.getState().getShardId(),
                  replica.getTerm(),
                  context.createId(),
                  versionId,
                  replica.getLog().getCommitIndex(),
                  0,
                  0));
      sendRequest(fetch);
    }
  }

  /** Returns the other voters, without those whose node was removed or has another disk. */
  private List<String> listDonorIds() {
    return replica.getRoster().voters().stream()
        .filter(
            voter -> {
              NodeInfo node = context.session.getImage().nodes().get(voter.nodeId());
              return node != null && node.diskId().equals(voter.diskId());
            })
        .map(Roster.Voter::nodeId)
        .filter(nodeId -> !nodeId.equals(context.session.getSelf().nodeId()))
        .toList();
  }

  /** The next retry sends a request that the write queue has no room for. */
  private void sendRequest(Fetch current) {
    if (current.equals(fetch) && replica.getState().getFiles().canWrite()) {
      context.links.send(current.donorId, current.request);
    }
  }
}
