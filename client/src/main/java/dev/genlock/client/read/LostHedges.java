package dev.genlock.client.read;

import dev.genlock.client.connection.NodeLink;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Steers reads away from nodes that stall. A reply that is merely late may be this machine's fault,
 * but one that a later hedge overtakes is the node's, and raises its cost. The costs decay with the
 * client's frames, so each node gets reads in inverse proportion to its rate of losses, and one
 * that has recovered is found without probes. See journal/client-hedging.md. Loop only.
 */
final class LostHedges {
  private static final int FRAMES_PER_DECAY = 128;

  private final Set<NodeLink> penalizedLinks = new LinkedHashSet<>();
  private int frameCount;

  void recordLoss(NodeLink link) {
    link.cost.recordLostHedge();
    penalizedLinks.add(link);
  }

  void recordFrame() {
    if (++frameCount % FRAMES_PER_DECAY == 0) {
      penalizedLinks.removeIf(link -> link.cost.decayLostHedges());
    }
  }
}
