package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceSet;
import dev.genlock.store.replication.PeerMessage.SourceCursor;
import dev.genlock.store.replication.PeerMessage.SourcePage;
import dev.genlock.store.replication.PeerMessage.SourceRequest;
import dev.genlock.store.state.ShardState;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a delayed replica hold the sources of its cell, while it serves the others.
 *
 * <p>It adds sources in three steps. It first requests their rows with all later entries. Once the
 * entries without them are applied, it loads those rows, and fetches the older ones from a voter.
 * Each page is exact at an index that this replica, being delayed, has yet to pass, and is loaded
 * exactly there. The sources are readable after the last page. The {@link SourceCopyWindow} decides
 * when a page is requested, and its size.
 */
final class SourceCopier {
  private static final int RETRY_TICKS = 20;
  private static final int MAX_WAITING_PAGE_COUNT = 16;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final ShardState state;
  private final ShardLog log;
  private final ArrayDeque<SourcePage> pages = new ArrayDeque<>();
  private SourceSet requestedSources = SourceSet.ALL;

  /** The entries after this one have the rows of {@link #requestedSources}. */
  private long filteredIndex;

  /** Greater than the id of each request for fewer sources. */
  private long firstRequestId;

  private SourceCursor cursor = SourceCursor.START;
  private String donorId = "";
  private @Nullable OpenRequest openRequest;
  private boolean isQueued;
  private boolean isClosed;
  private int silentTicks;

  private record OpenRequest(long requestId, SourceCopyWindow.Reservation reservation) {}

  SourceCopier(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
    state = replica.getState();
    log = replica.getLog();
  }

  /** Returns the sources whose rows the next entries must have. */
  SourceSet getRequestedSources() {
    return requestedSources;
  }

  /** Returns whether the entries that answer {@code requestId} have all rows that are needed. */
  boolean coversSources(long requestId) {
    return requestId > firstRequestId;
  }

  /** Precedes a snapshot of {@code sources}, while the replica answers no reads. */
  void reset(SourceSet sources) {
    requestedSources = sources;
    state.setSources(sources, sources);
    restartCopy();
  }

  /** Drops the sources outside {@code target}, and adds the others unless a copy is running. */
  void followTarget(SourceSet target) {
    if (!target.containsAll(requestedSources)) {
      requestedSources = requestedSources.intersect(target);
      replica.endSnapshotTransfers();
      state.setSources(
          state.getLoadedSources().intersect(target), state.getHeldSources().intersect(target));
    }
    if (!isCopying() && !requestedSources.equals(target)) {
      requestedSources = target;
      filteredIndex = log.getLastIndex();
      firstRequestId = context.createId();
      restartCopy();
    }
  }

  void tick() {
    if (openRequest != null && ++silentTicks % RETRY_TICKS == 0) {
      if (silentTicks >= SnapshotDonor.ABANDON_TICKS) {
        restartCopy();
      } else {
        endRequest(0);
      }
    }
    requestPage();
  }

  void handlePage(SourcePage page) {
    if (openRequest == null || openRequest.requestId() != page.requestId()) {
      return;
    }
    endRequest(page.rows().length);
    if (page.nextCursor().equals(SourceCursor.START)) {
      restartCopy();
    } else if (page.index() >= log.getCommitIndex()) {
      silentTicks = 0;
      cursor = page.nextCursor();
      pages.add(page);
      loadDuePages();
      requestPage();
    }
  }

  /** Must precede the application of each entry, and follow that of the last. */
  void loadDuePages() {
    while (!pages.isEmpty() && pages.getFirst().index() == log.getCommitIndex()) {
      SourcePage page = pages.removeFirst();
      state.loadChunk(page.rows());
      if (page.nextCursor().equals(SourceCursor.END)) {
        context.metrics.sourceCopies.increment();
        state.setSources(requestedSources, requestedSources);
      }
    }
  }

  void close() {
    isClosed = true;
    endRequest(0);
  }

  private boolean isCopying() {
    return !state.getHeldSources().equals(requestedSources);
  }

  /** The loaded pages may stay, because the entries keep them exact. */
  private void restartCopy() {
    pages.clear();
    cursor = SourceCursor.START;
    donorId = "";
    endRequest(0);
    silentTicks = 0;
  }

  private void endRequest(int receivedBytes) {
    OpenRequest ended = openRequest;
    if (ended != null) {
      openRequest = null;
      context.sourceCopyWindow.release(ended.reservation, receivedBytes);
    }
  }

  private boolean needsPage() {
    return !isClosed
        && isCopying()
        && log.getCommitIndex() >= filteredIndex
        && openRequest == null
        && !cursor.equals(SourceCursor.END)
        && pages.size() < MAX_WAITING_PAGE_COUNT
        && !replica.getRoster().readers().isEmpty();
  }

  private void requestPage() {
    if (!isQueued && needsPage()) {
      isQueued = true;
      context.sourceCopyWindow.submit(this::trySendRequest);
    }
  }

  private boolean trySendRequest(SourceCopyWindow.Reservation reservation) {
    isQueued = false;
    if (!needsPage()) {
      return false;
    }
    if (donorId.isEmpty()) {
      List<Roster.Reader> voters = replica.getRoster().readers();
      donorId = voters.get(context.loop.getRandom().nextInt(voters.size())).nodeId();
      state.setSources(requestedSources, state.getHeldSources());
    }
    long requestId = context.createId();
    openRequest = new OpenRequest(requestId, reservation);
    context.links.sendForRead(
        donorId,
        new SourceRequest(
            state.getShardId(),
            replica.getRoster().forcedRecoveryEpoch(),
            requestId,
            requestedSources,
            state.getHeldSources(),
            cursor,
            reservation.byteCount()));
    return true;
  }
}
