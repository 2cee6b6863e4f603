package dev.genlock.registry.ratis;

import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.protocol.RaftPeerId;

/**
 * Decides when a peer's channel must be replaced. Between followers it carries only votes, so after
 * a cut nothing else ends its TCP retransmission backoff. Thread-safe.
 */
final class VoteFailures {
  /** Longer than an election, whose end cancels the requests to peers that are merely slow. */
  static final long MAX_SILENCE_NANOS = 1_500_000_000L;

  private final Map<RaftPeerId, Long> silentSinceNanos = new HashMap<>();

  synchronized void recordReply(RaftPeerId peer) {
    silentSinceNanos.remove(peer);
  }

  /** Records a request that got no reply, and returns whether to replace the channel. */
  synchronized boolean recordFailure(RaftPeerId peer, long sentNanos, long nowNanos) {
    long sinceNanos = silentSinceNanos.computeIfAbsent(peer, _ -> sentNanos);
    boolean isExpired = nowNanos - sinceNanos >= MAX_SILENCE_NANOS;
    if (isExpired) {
      silentSinceNanos.put(peer, nowNanos);
    }
    return isExpired;
  }
}
