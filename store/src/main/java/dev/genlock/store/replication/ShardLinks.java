package dev.genlock.store.replication;

import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.round.RelayGroups;
import dev.genlock.store.round.RoundPlan;
import dev.genlock.store.scheduling.Handoff;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The node's {@link PeerLinks} as one shard loop uses them. The messages of a loop pass reach the
 * node loop together, so that they share frames.
 */
public final class ShardLinks {
  private final PeerLinks links;
  private final Handoff handoff;
  private final NodeSession session;
  private final CopyBudget copyBudget;
  private final PeerFrames frames = new PeerFrames();
  private final Set<String> directPeerIds = new HashSet<>();
  private final Set<String> awaitedIds = new TreeSet<>();
  private List<Runnable> sends = new ArrayList<>();

  /** {@code session} is that of the shard loop. */
  public ShardLinks(PeerLinks links, Handoff handoff, NodeSession session) {
    this.links = links;
    this.handoff = handoff;
    this.session = session;
    copyBudget = links.getCopyBudget().createSibling(handoff.shardLoop());
  }

  /** Returns the arguments of {@link #awaitReply} since the last call. */
  public List<String> takeAwaitedIds() {
    List<String> nodeIds = List.copyOf(awaitedIds);
    awaitedIds.clear();
    return nodeIds;
  }

  public void send(String nodeId, PeerMessage message) {
    addSend(() -> links.send(nodeId, message));
  }

  /**
   * Sends a query or reply for which reads wait. Within the budget, the replies to all readers of a
   * shard would take a round or more, and delay the notices whose lateness caused the queries.
   */
  void sendForRead(String nodeId, PeerMessage message) {
    addSend(() -> links.sendForRead(nodeId, message));
  }

  /**
   * Sends a message that a primary sends to all its peers. If the shard has many caches, the equal
   * messages of one loop pass reach them through relays.
   */
  void multicast(String nodeId, PeerMessage message) {
    if (RelayRouter.needsAck(message)
        && getRoundPlan().findGroupIndex(message.shardId(), nodeId) == RelayGroups.NO_GROUP) {
      directPeerIds.add(nodeId);
    }
    addSend(() -> links.multicast(nodeId, message));
  }

  /** Sends {@code ack} back the way by which the shard's newest append arrived. */
  void reply(String primaryId, PeerMessage.Ack ack) {
    addSend(() -> links.reply(primaryId, ack));
  }

  /** See {@link SilenceDetector#awaitReply}. */
  public void awaitReply(String nodeId) {
    awaitedIds.add(nodeId);
  }

  byte[] encodeFrame(PeerMessage message) {
    frames.beginFrame(session.getClusterId(), session.getSelf());
    frames.add(message);
    return frames.copyFrame();
  }

  public CopyBudget getCopyBudget() {
    return copyBudget;
  }

  /** Returns a value from 0, for a busy node, to 1. */
  public double getSpareCpu() {
    return links.getSpareCpu();
  }

  /** Returns the factor by which the node's spare CPU time shortens its rounds. */
  public double getSpeedup() {
    return links.getSpeedup();
  }

  public RoundPlan getRoundPlan() {
    return links.getRoundPlan();
  }

  /** Returns how many nodes were sent an entry without a relay since the last call. */
  public int takeDirectPeerCount() {
    int peerCount = directPeerIds.size();
    directPeerIds.clear();
    return peerCount;
  }

  /** Returns the usual time for a {@link #multicast} to arrive everywhere, or 0 without relays. */
  long estimateMulticastNanos(int shardId) {
    RoundPlan plan = getRoundPlan();
    return plan.isRelayed(shardId) ? plan.getMulticastNanos() : 0;
  }

  private void addSend(Runnable send) {
    if (handoff.isSameLoop()) {
      send.run();
      return;
    }
    if (sends.isEmpty()) {
      handoff.shardLoop().execute(this::flushSends);
    }
    sends.add(send);
  }

  private void flushSends() {
    List<Runnable> batch = sends;
    sends = new ArrayList<>();
    handoff.runOnNodeLoop(() -> batch.forEach(Runnable::run));
  }
}
