package dev.genlock.registry.ratis;

import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.protocol.RaftPeerId;

/** The last term in which each peer has voted for this node. Thread-safe. */
final class GrantedVotes {
  private final Map<RaftPeerId, Long> termsByPeer = new HashMap<>();

  synchronized void recordVote(RaftPeerId peer, long term) {
    termsByPeer.merge(peer, term, Math::max);
    notifyAll();
  }

  /** Waits until {@code peerCount} peers have saved {@code term}, or the election's interrupt. */
  synchronized void awaitVotes(long term, int peerCount) throws InterruptedIOException {
    try {
      while (termsByPeer.values().stream().filter(saved -> saved >= term).count() < peerCount) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the election of term " + term + " has ended");
    }
  }
}
