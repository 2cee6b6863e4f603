package dev.genlock.registry.ratis;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.PeerProxyMap;

/**
 * The leader's channel to one follower. Ratis never replaces it, so after a cut it would stay in
 * TCP's retransmission backoff for up to as long as the cut lasted. Thread-safe.
 */
final class FollowerChannel {
  private final LogAppender appender;
  private final PeerProxyMap<?> proxies;

  /** Without progress there is no second replacement, so that a slow transfer can finish. */
  private final AtomicLong replacedAtMatchIndex = new AtomicLong(Long.MIN_VALUE);

  FollowerChannel(LogAppender appender, PeerProxyMap<?> proxies) {
    this.appender = appender;
    this.proxies = proxies;
  }

  /** Call it on a vote request or a probe, which shows that the follower is reachable. */
  void replaceIfStalled() {
    FollowerInfo follower = appender.getFollower();
    long silenceNanos =
        follower.getLastRpcResponseTime().elapsedTime().toLong(TimeUnit.NANOSECONDS);
    long matchIndex = follower.getMatchIndex();
    if (!appender.isRunning()
        || silenceNanos < VoteFailures.MAX_SILENCE_NANOS
        || replacedAtMatchIndex.getAndSet(matchIndex) == matchIndex) {
      return;
    }
    Thread.ofPlatform()
        .name("genlock-registry-reconnect")
        .daemon()
        .start(
            () -> {
              // The interrupt skips the 6 s that Ratis would wait for the stalled streams to end.
              Thread.currentThread().interrupt();
              proxies.resetProxy(follower.getId());
            });
  }
}
