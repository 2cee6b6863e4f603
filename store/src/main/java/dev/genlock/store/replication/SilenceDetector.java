package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds the peers that this node waits for and cannot reach. A peer answers a ping without its disk
 * or its replicas, so one that is only slow or not ready is not silent.
 */
public final class SilenceDetector {
  /** For how long a request may go unanswered before its sender calls {@link #awaitReply}. */
  public static final int PROBE_DELAY_TICKS = 10;

  /** Longer than the gaps between the replies over a congested link. */
  private static final int SILENCE_TICKS = 50;

  /** Shorter than the first exclusion, so that an unreachable node reports before that ends. */
  private static final int FAILED_SILENCE_TICKS = 20;

  private static final int PING_INTERVAL_TICKS = 4;

  private static final int PROBED_PEER_COUNT = 4;

  private final Consumer<String> sendPing;
  private final Set<String> awaitedIds = new TreeSet<>();
  private final Map<String, Integer> silentTicksByNodeId = new TreeMap<>();
  private long tickCount;
  private boolean isFailed;
  private long probedEpoch;
  private Set<String> probedIds = Set.of();

  SilenceDetector(Consumer<String> sendPing) {
    this.sendPing = sendPing;
  }

  /** Must be called in every tick in which the reply is overdue. */
  public void awaitReply(String nodeId) {
    awaitedIds.add(nodeId);
  }

  void recordPong(String nodeId) {
    silentTicksByNodeId.replace(nodeId, 0);
  }

  /**
   * Ends a tick, and selects the peers to probe. If {@code image} marks {@code selfId} as failed,
   * these are the peers that it would rejoin and its silent peers, with which it could share a
   * shard again. If {@code selfId} is live and has a silent peer, it probes further peers, so that
   * the registry can determine which of the two nodes is partitioned.
   */
  public void tick(ClusterImage image, String selfId) {
    isFailed = image.nodes().containsKey(selfId) && !image.isLive(selfId);
    if (isFailed) {
      if (probedEpoch != image.epoch()) {
        probedEpoch = image.epoch();
        probedIds = listProbedPeers(image, selfId);
      }
      awaitedIds.addAll(probedIds);
      awaitedIds.addAll(listSilentPeers());
    } else if (awaitedIds.stream()
        .anyMatch(nodeId -> silentTicksByNodeId.getOrDefault(nodeId, 0) > PROBE_DELAY_TICKS)) {
      awaitedIds.addAll(PeerLinks.listFollowingPeers(image, selfId, PROBED_PEER_COUNT));
    }
    awaitedIds.removeIf(nodeId -> nodeId.equals(selfId) || !image.isLive(nodeId));
    silentTicksByNodeId.keySet().retainAll(awaitedIds);
    awaitedIds.forEach(nodeId -> silentTicksByNodeId.merge(nodeId, 1, Integer::sum));
    if (tickCount++ % PING_INTERVAL_TICKS == 0) {
      awaitedIds.forEach(sendPing);
    }
    awaitedIds.clear();
  }

  public List<String> listSilentPeers() {
    return silentTicksByNodeId.entrySet().stream()
        .filter(entry -> entry.getValue() >= (isFailed ? FAILED_SILENCE_TICKS : SILENCE_TICKS))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Set<String> listProbedPeers(ClusterImage image, String selfId) {
    Set<String> nodeIds = new TreeSet<>();
    for (Roster roster : image.rosters().values()) {
      if (roster.target().contains(selfId)) {
        nodeIds.add(roster.primary());
      }
    }
    if (nodeIds.isEmpty()) {
      nodeIds.addAll(PeerLinks.listFollowingPeers(image, selfId, PROBED_PEER_COUNT));
    }
    return nodeIds;
  }
}
