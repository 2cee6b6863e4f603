package dev.genlock.store.round;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The pace of one node's replication under one image. A round sends at most one entry per shard,
 * and lasts as long as the {@link FrameBudget} needs for the frames that it causes.
 *
 * <p>The primaries of one stripe start their rounds together, so that a relay forwards all their
 * entries in one frame per member. The stripes take turns, so that a cache receives its bytes
 * evenly. Nothing but the number of frames depends on nodes having the same plan or wall time.
 */
public final class RoundPlan {
  /** Up to here a round also grows with its entries, whose cost is not in their frames. */
  public static final long SHORT_ROUND_NANOS = 8_000_000;

  private static final long NANOS_PER_ENTRY = 2_000_000;

  /** See {@link FrameBudget#computeSpeedup}. */
  static final int MAX_SPEEDUP = 8;

  /** Relay frames leave one by one, so that replies to reads pass between them. */
  private static final int FRAME_GAPS_PER_MIN_ROUND = 200;

  /**
   * The frame gaps over which a primary and a relay spread their frames with entries. A relay sends
   * a whole round's rows, and replies to reads would queue behind them in one burst.
   */
  private static final int PRIMARY_SPREAD_GAPS = 16;

  private static final int RELAY_SPREAD_GAPS = 40;

  /** The frame gaps for which a primary waits for its other shards. */
  private static final int PRIMARY_LINGER_GAPS = 3;

  /** The frame gaps for which a relay waits for the other primaries of its stripe. */
  private static final int RELAY_LINGER_GAPS = 8;

  /** The frame gaps that are allowed for one frame's way through the network. */
  private static final int HOP_GAPS = 3;

  /**
   * The frame gaps by which an acknowledgement may be late before its relay is bypassed. A needless
   * bypass repeats the entries, which makes the next ones late too.
   */
  private static final int BYPASS_MARGIN_GAPS = 110;

  /** The same, while all recent acknowledgements were prompt. */
  private static final int MIN_BYPASS_MARGIN_GAPS = 15;

  /** A round covers an entry's spread frames, their acknowledgements, the decision and a margin. */
  private static final double MULTICASTS_PER_ROUND = 6.25;

  /** A node is a voter with two others for uncached shards, and for the shards that it leads. */
  private static final int VOTER_FRAMES_PER_ROUND = 3 * FrameBudget.FRAMES_PER_DIRECT_PEER;

  /** The share of the rounds' frames that is left for uncached shards beside the relays. */
  private static final double DIRECT_SHARE = 0.2;

  private final Map<Integer, Roster> relayedRosters = new HashMap<>();
  private final Set<String> servingIds = new HashSet<>();
  private final RelayGroups groups;
  private final boolean leadsRelayedShard;
  private final int stripe;
  private final long relayRoundNanos;
  private final long frameGapNanos;
  private final int relayBytesPerSecond;
  private final double directFramesPerSecond;

  public RoundPlan(ClusterImage image, String selfId, FrameBudget budget) {
    TreeSet<String> primaryIds = new TreeSet<>();
    Set<String> memberIds = new HashSet<>();
    List<Roster.Reader> previousReaders = List.of();
    for (Roster roster : image.rosters().values()) {
      Roster.Target target = roster.target();
      int memberCount =
          Math.max(
              roster.readers().size(),
              target.voters().size() + roster.listSynchronousCaches().size());
      if (memberCount > target.voters().size() && memberCount - 1 > budget.maxDirectPeerCount()) {
        relayedRosters.put(roster.shardId(), roster);
        primaryIds.add(roster.primary());
        memberIds.addAll(target.voters());
        // The shards of a keyspace mostly have the same members.
        if (memberIds.size() < image.nodes().size()) {
          memberIds.addAll(target.caches());
        }
        if (!roster.readers().equals(previousReaders)) {
          roster.readers().forEach(reader -> servingIds.add(reader.nodeId()));
        }
        previousReaders = roster.readers();
      }
    }
    memberIds.addAll(servingIds);
    List<NodeInfo> members =
        memberIds.stream().map(image.nodes()::get).filter(Objects::nonNull).toList();
    servingIds.removeIf(id -> !image.isLive(id));
    groups = new RelayGroups(members, primaryIds);
    leadsRelayedShard = primaryIds.contains(selfId);
    stripe = primaryIds.headSet(selfId).size() % groups.getStripeCount();
    relayBytesPerSecond = budget.getRelayBytesPerSecond();
    frameGapNanos = budget.minRelayRoundNanos() / FRAME_GAPS_PER_MIN_ROUND;

    int ackFrames = Math.min(primaryIds.size(), groups.getStripeCount());
    int relayFrames =
        2 * Math.max(0, groups.getMeanGroupSize() - 1)
            + Math.ceilDiv(primaryIds.size(), groups.getStripeCount());
    int primaryFrames = 2 * groups.getGroupCount();
    int busiestNodeFrames =
        ackFrames
            + VOTER_FRAMES_PER_ROUND
            + (groups.exemptsPrimaries()
                ? Math.max(relayFrames, primaryFrames)
                : relayFrames + primaryFrames);
    relayRoundNanos =
        Math.max(
            Math.max(
                budget.minRelayRoundNanos(), (long) (MULTICASTS_PER_ROUND * getMulticastNanos())),
            roundUp(busiestNodeFrames * 1e9 / budget.getRoundFramesPerSecond()));
    directFramesPerSecond =
        budget.getRoundFramesPerSecond() * (relayedRosters.isEmpty() ? 1 : DIRECT_SHARE);
  }

  public boolean hasRelayedShards() {
    return !relayedRosters.isEmpty();
  }

  public boolean isRelayed(int shardId) {
    return relayedRosters.containsKey(shardId);
  }

  /** Returns the group through which the shard reaches the node. Voters are reached directly. */
  public int findGroupIndex(int shardId, String nodeId) {
    Roster roster = relayedRosters.get(shardId);
    return roster == null
            || roster.findVoter(nodeId) != null
            || roster.target().voters().contains(nodeId)
        ? RelayGroups.NO_GROUP
        : groups.getGroupIndex(nodeId);
  }

  /** Returns the usable relays of a group, beginning with that of this node's stripe. */
  public List<String> listRelayIds(int groupIndex) {
    List<String> relayIds = groups.getRelayIds(groupIndex);
    return IntStream.range(0, relayIds.size())
        .mapToObj(offset -> relayIds.get((stripe + offset) % relayIds.size()))
        .filter(servingIds::contains)
        .toList();
  }

  /** Returns whether all of this node's rounds follow {@link #getRelayRoundNanos}. */
  public boolean leadsRelayedShard() {
    return leadsRelayedShard;
  }

  public long getRelayRoundNanos() {
    return relayRoundNanos;
  }

  /** Returns the offset of this node's relayed rounds from the multiples of their interval. */
  public long getRelayPhaseNanos() {
    return relayRoundNanos * stripe / groups.getStripeCount();
  }

  /** Returns the length of a round that sent {@code entryCount} entries directly. */
  public long computeDirectRoundNanos(int entryCount, int peerCount, double speedup) {
    double frameNanos =
        FrameBudget.FRAMES_PER_DIRECT_PEER * peerCount * 1e9 / directFramesPerSecond;
    double nanos =
        Math.max(
                frameNanos,
                (double) Math.min(SHORT_ROUND_NANOS, Math.max(1, entryCount) * NANOS_PER_ENTRY))
            / speedup;
    // Powers of two keep the longer intervals on the boundaries of the shorter ones.
    for (long roundNanos = NANOS_PER_ENTRY / MAX_SPEEDUP;
        roundNanos < SHORT_ROUND_NANOS;
        roundNanos *= 2) {
      if (nanos <= roundNanos) {
        return roundNanos;
      }
    }
    return roundUp(nanos);
  }

  /** Returns the time between two small frames to or from relays. */
  public long getNoticeGapNanos() {
    return frameGapNanos / 2;
  }

  public long getPrimaryLingerNanos() {
    return PRIMARY_LINGER_GAPS * frameGapNanos;
  }

  public long getRelayLingerNanos() {
    return RELAY_LINGER_GAPS * frameGapNanos;
  }

  /** Returns the time that a primary leaves after each frame with entries. */
  public long getPrimaryEntryGapNanos() {
    return Math.max(
        frameGapNanos, PRIMARY_SPREAD_GAPS * frameGapNanos / Math.max(1, groups.getGroupCount()));
  }

  /** Returns the time that a relay allows for the bytes of one message. */
  public long computeRelayGapNanos(int byteCount) {
    return byteCount * 1_000_000_000L / relayBytesPerSecond;
  }

  /** Returns the longest time that a relay leaves after a frame. */
  public long getMaxGapNanos() {
    return Math.max(
        frameGapNanos, RELAY_SPREAD_GAPS * frameGapNanos / Math.max(1, groups.getMeanGroupSize()));
  }

  /** Returns how long a group's first acknowledgement waits for one that is missing. */
  public long getAckLingerNanos() {
    return Math.max(0, groups.getMeanGroupSize() - 1) * getMaxGapNanos()
        + 2 * HOP_GAPS * frameGapNanos;
  }

  /** Returns the time in which a notice normally reaches the last cache of a relayed shard. */
  public long getMulticastNanos() {
    return getPrimaryLingerNanos()
        + getRelayLingerNanos()
        + (groups.getGroupCount() + groups.getMeanGroupSize()) * getNoticeGapNanos()
        + 2 * HOP_GAPS * frameGapNanos;
  }

  /**
   * Returns the time after which a message without an acknowledgement takes another route.
   *
   * @param peakAckDelayNanos the longest recent wait for an acknowledgement
   */
  public long getBypassTimeoutNanos(long peakAckDelayNanos) {
    long plannedNanos =
        getPrimaryLingerNanos()
            + groups.getGroupCount() * getPrimaryEntryGapNanos()
            + getRelayLingerNanos()
            + getAckLingerNanos()
            + 2 * HOP_GAPS * frameGapNanos;
    return Math.clamp(
        2 * peakAckDelayNanos,
        plannedNanos + MIN_BYPASS_MARGIN_GAPS * frameGapNanos,
        plannedNanos + BYPASS_MARGIN_GAPS * frameGapNanos);
  }

  private static long roundUp(double nanos) {
    return (long) Math.ceil(nanos / SHORT_ROUND_NANOS) * SHORT_ROUND_NANOS;
  }
}
