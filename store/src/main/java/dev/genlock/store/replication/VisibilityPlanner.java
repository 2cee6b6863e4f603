package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.ReferenceInterval;
import dev.genlock.store.replication.PeerMessage.ReferenceTime;
import dev.genlock.store.round.RoundPlan;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ReadSamples;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the time at which a primary's last entry becomes visible, and postpones it until the
 * decision. A time that is too early slows reads, and one that is too late slows writes; neither
 * affects what they return.
 *
 * <p>The time covers the usual duration of the replication, the confirmation and the notice to the
 * readers. The entries of a small shard get a time only while they write <i>hot rows</i>, which
 * many reads would find pending, or if they stall while their rows are being read.
 */
final class VisibilityPlanner {
  /** An entry without a time has stalled after this, and after twice the usual duration. */
  private static final long MIN_STALL_NANOS = 60_000_000;

  /** Longer postponements would delay the end of a stall, and shorter ones cost more frames. */
  private static final long POSTPONEMENT_NANOS = 50_000_000;

  /** Reads of hot rows are held for 1 to 2 ms per entry, which this makes a small part. */
  private static final long MIN_HOT_LEAD_NANOS = 20_000_000;

  private static final long MAX_LEAD_NANOS = 1_000_000_000L;

  private final int shardId;
  private final ReplicaContext context;
  private final ShardLog log;
  private final ReadSamples readSamples;
  private final PeerStreamSet streams;
  private final Consumer<ReferenceTime> onPostponed;
  private final RecentDurations replicationDurations = new RecentDurations();
  private final RecentDurations confirmationDurations = new RecentDurations();
  private @Nullable ReferenceTime visibleAt;
  private EventLoop.@Nullable Timer postponementTimer;
  private boolean mayPostpone;
  private long phaseStartNanos;

  VisibilityPlanner(
      int shardId,
      ReplicaContext context,
      ShardLog log,
      ReadSamples readSamples,
      PeerStreamSet streams,
      Consumer<ReferenceTime> onPostponed) {
    this.shardId = shardId;
    this.context = context;
    this.log = log;
    this.readSamples = readSamples;
    this.streams = streams;
    this.onPostponed = onPostponed;
  }

  /** Returns the time of the last entry, or null if it is visible from its confirmation. */
  @Nullable ReferenceTime getVisibleAt() {
    return visibleAt;
  }

  /** {@code mayHaveTime} is false for an entry that commits earlier ones with it. */
  void handleAppend(boolean mayHaveTime) {
    stopPostponing();
    visibleAt = null;
    mayPostpone = mayHaveTime;
    phaseStartNanos = context.loop.getNanoTime();
    VisibilitySettings settings = context.visibilitySettings;
    long replicationNanos = replicationDurations.estimateNanos();
    if (!mayHaveTime || isIdleShard()) {
      return;
    }
    readSamples.compareEntry(log.collectPendingKeys());
    boolean hasHotRows = readSamples.hasHotRows();
    if (hasHotRows
        || (streams.getAll().size() >= settings.minPeerCount()
            && replicationNanos >= settings.minReplicationNanos())) {
      // A round has room for the usual variation, and a postponement covers the rest.
      long decisionNanos = isRelayed() ? replicationDurations.getMedianNanos() : replicationNanos;
      long noticeNanos = estimateNoticeNanos();
      long marginNanos =
          hasHotRows ? Math.max(0, MIN_HOT_LEAD_NANOS - decisionNanos - noticeNanos) / 2 : 0;
      tryPostpone(decisionNanos + marginNanos, noticeNanos + marginNanos);
    }
  }

  /** Fixes the time. */
  void handleDecision() {
    long nowNanos = context.loop.getNanoTime();
    if (mayPostpone) {
      replicationDurations.add(nowNanos - phaseStartNanos);
      context.metrics.replicationSeconds.increment(
          visibleAt == null ? 0 : (nowNanos - phaseStartNanos) / 1e9);
    }
    phaseStartNanos = nowNanos;
    stopPostponing();
  }

  void handleConfirmation() {
    confirmationDurations.add(context.loop.getNanoTime() - phaseStartNanos);
  }

  /** A reader holds a read of the last entry's rows. */
  void handleCommitQuery() {
    if (mayPostpone
        && visibleAt == null
        && context.loop.getNanoTime() - phaseStartNanos
            > Math.max(MIN_STALL_NANOS, 2 * replicationDurations.estimateNanos())) {
      postponeEntry();
    }
  }

  void stopPostponing() {
    mayPostpone = false;
    if (postponementTimer != null) {
      postponementTimer.cancel();
      postponementTimer = null;
    }
  }

  private void postponeEntry() {
    long elapsedNanos = context.loop.getNanoTime() - phaseStartNanos;
    long delayNanos = Math.min(elapsedNanos / 2, POSTPONEMENT_NANOS);
    long noticeNanos = Math.max(estimateNoticeNanos(), delayNanos / 2);
    long roundNanos = context.links.getRoundPlan().getRelayRoundNanos();
    if (isRelayed() && elapsedNanos > 2 * roundNanos) {
      // Whatever stalls the entry may delay its notices too.
      delayNanos = roundNanos / 2;
      noticeNanos = Math.max(noticeNanos, roundNanos * 3 / 2);
    }
    ReferenceTime time = tryPostpone(delayNanos, noticeNanos);
    if (time != null) {
      context.metrics.postponements.increment();
      onPostponed.accept(time);
    }
  }

  /** Allows {@code decisionNanos} for the decision, and returns the new time if there is one. */
  private @Nullable ReferenceTime tryPostpone(long decisionNanos, long noticeNanos) {
    if (log.collectPendingKeys() == PendingKeys.NONE) {
      return null;
    }
    ReferenceTime previous = visibleAt;
    ReferenceInterval reference =
        previous == null
            ? context.session.getReferenceClocks().chooseReference()
            : context.session.getReferenceClocks().trackReference(previous.referenceId());
    if (reference == null || !reference.isBounded()) {
      return null;
    }
    long nowNanos = context.loop.getNanoTime();
    long referenceNanos = reference.getLatestNanos(nowNanos);
    long leadNanos =
        extendToRound(
            Math.min(decisionNanos + noticeNanos, MAX_LEAD_NANOS), nowNanos, referenceNanos);
    ReferenceTime time =
        new ReferenceTime(
            reference.getReferenceId(),
            referenceNanos + leadNanos + context.visibilitySettings.extraLeadNanos());
    visibleAt = previous != null && previous.isAfter(time) ? previous : time;
    postponementTimer =
        context.loop.schedule(
            Math.max(1_000_000, Math.max(leadNanos - noticeNanos, leadNanos / 4)),
            this::postponeEntry);
    return visibleAt;
  }

  /**
   * The next entry of a relayed shard waits for the next round, or after that for a half round,
   * which start on a grid of the reference clock. The time until shortly before then is free to use
   * as a margin for late notices.
   */
  private long extendToRound(long leadNanos, long nowNanos, long referenceNanos) {
    if (!isRelayed()) {
      return leadNanos;
    }
    RoundPlan plan = context.links.getRoundPlan();
    long roundNanos = plan.getRelayRoundNanos();
    long minLeadNanos = Math.max(leadNanos, roundNanos / 2 - (nowNanos - phaseStartNanos));
    long gridNanos = plan.getRelayPhaseNanos() - roundNanos / 10;
    return minLeadNanos + Math.floorMod(gridNanos - referenceNanos - minLeadNanos, roundNanos / 2);
  }

  /** Nobody reads a reshard's new shards before the switch, so a time would only slow the copy. */
  private boolean isIdleShard() {
    ClusterImage image = context.session.getImage();
    Roster roster = image.rosters().get(shardId);
    Keyspace keyspace = roster == null ? null : image.keyspaces().get(roster.keyspaceId());
    return keyspace != null
        && keyspace.reshard() != null
        && keyspace.reshard().idleShardIds().contains(shardId);
  }

  private boolean isRelayed() {
    return context.links.getRoundPlan().isRelayed(shardId);
  }

  /** Returns the time from a decision until every reader knows it. */
  private long estimateNoticeNanos() {
    return isRelayed()
        ? confirmationDurations.getMedianNanos()
            + context.links.estimateMulticastNanos(shardId) * 7 / 4
        : confirmationDurations.estimateNanos() + replicationDurations.estimateNanos() / 2;
  }
}
