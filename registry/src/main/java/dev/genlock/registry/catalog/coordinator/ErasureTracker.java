package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.admin.ErasuresReply;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.registry.catalog.generation.ErasureManager;
import dev.genlock.registry.catalog.machine.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.pcollections.PSortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows unfinished erasures during one term, and commits each one's completion. It requires two
 * consecutive surveys, because during one a replica can move from a node that is yet to answer to
 * one that has answered already.
 */
final class ErasureTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureTracker.class);
  private static final long POLL_INTERVAL_NANOS = 250_000_000L;

  /** Bounds the share of the loop that surveys take while a large cluster waits for one node. */
  private static final long POLL_INTERVAL_PER_NODE_NANOS = 10_000_000L;

  private static final int MAX_LISTED_COUNT = 100;

  private final LeaderContext leader;
  private ErasureStatusQuery lastStatusQuery = new ErasureStatusQuery();

  ErasureTracker(LeaderContext leader) {
    this.leader = leader;
    leader.host.getLoop().execute(this::poll);
  }

  ErasureReply describeErasure(long epoch) {
    ClusterImage image = leader.host.getImage();
    List<Erasure> records = ErasureManager.listRecords(image.erasures(), epoch);
    if (records.isEmpty()) {
      throw new GenlockException(ErrorCode.NOT_FOUND, "no erasure has epoch " + epoch);
    }
    long timeMicros = records.stream().mapToLong(Erasure::timeMicros).max().orElseThrow();
    boolean purged = epoch <= getPurgedEpoch();
    List<Integer> shardIds = purged ? List.of() : lastStatusQuery.listPendingShardIds(image, epoch);
    // A row that a lagging clock dates "now" after the command returns must be accepted.
    boolean timeHasPassed =
        leader.host.getClusterTimeMicros() > timeMicros + ErasureManager.CLOCK_MARGIN_MICROS;
    ErasureReply.State state = purged ? ErasureReply.State.PURGED : ErasureReply.State.EXECUTED;
    return new ErasureReply(
        epoch,
        Timestamps.toInstant(timeMicros),
        ErasureManager.countKeysByEntity(records),
        shardIds.isEmpty() && timeHasPassed ? state : ErasureReply.State.RECORDED,
        shardIds,
        purged ? List.of() : listPendingNodeIds(image, epoch));
  }

  private List<String> listPendingNodeIds(ClusterImage image, long epoch) {
    List<String> nodeIds = new ArrayList<>(lastStatusQuery.listPendingNodeIds(image, epoch));
    if (getHistoryPurgedEpoch() < epoch) {
      nodeIds.add(HistoryNodeReply.NODE_ID);
    }
    return nodeIds;
  }

  private long getHistoryPurgedEpoch() {
    HistoryNodeReply node = leader.stateMachine.getState().historyNode();
    return node == null ? Long.MAX_VALUE : node.purgedErasureEpoch();
  }

  ErasuresReply listErasures() {
    PSortedMap<Long, Erasure> records = leader.host.getImage().erasures();
    return new ErasuresReply(
        ErasureManager.countKeys(records.values()),
        records.size(),
        records.descendingMap().values().stream()
            .map(Erasure::epoch)
            .distinct()
            .limit(MAX_LISTED_COUNT)
            .map(this::describeErasure)
            .toList());
  }

  /** Returns a warning if an erasure is unfinished. The newest one is the last to finish. */
  List<String> listWarnings() {
    long epoch = getNewestEpoch();
    return epoch <= getPurgedEpoch()
        ? List.of()
        : List.of(
            "the erasure at epoch %d is unfinished: it waits for %s"
                .formatted(epoch, describeErasure(epoch).describePendingWork()));
  }

  private long getNewestEpoch() {
    return ErasureManager.getNewestEpoch(leader.host.getImage().erasures());
  }

  private long getPurgedEpoch() {
    return leader.stateMachine.getState().purgedErasureEpoch();
  }

  private void poll() {
    if (leader.isClosed()) {
      return;
    }
    long newestEpoch = getNewestEpoch();
    if (newestEpoch <= getPurgedEpoch()) {
      schedulePoll();
      return;
    }
    var _ =
        ErasureStatusQuery.run(leader)
            .thenCompose(statusQuery -> recordStatus(statusQuery, newestEpoch))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null
                      && !(LeaderContext.getCause(failure) instanceof GenlockException)) {
                    LOG.error("cannot record the progress of erasures", failure);
                  }
                  schedulePoll();
                });
  }

  private CompletableFuture<byte[]> recordStatus(ErasureStatusQuery statusQuery, long newestEpoch) {
    ClusterImage image = leader.host.getImage();
    long completedEpoch =
        Math.min(
            Math.min(newestEpoch, getHistoryPurgedEpoch()),
            Math.min(
                lastStatusQuery.getCompletedEpoch(image), statusQuery.getCompletedEpoch(image)));
    lastStatusQuery = statusQuery;
    return completedEpoch > getPurgedEpoch()
        ? leader.execute(
            Operation.fromEdit(
                    command -> ErasureManager.confirmPurge(command.editor, completedEpoch))
                .allowDuringRestore(),
            leader.createEmptyEvidence(),
            LeaderContext.INTERNAL,
            "")
        : CompletableFuture.completedFuture(new byte[0]);
  }

  private void schedulePoll() {
    long delayNanos = POLL_INTERVAL_PER_NODE_NANOS * leader.host.getImage().nodes().size();
    leader.host.getLoop().schedule(Math.max(POLL_INTERVAL_NANOS, delayNanos), this::poll);
  }
}
