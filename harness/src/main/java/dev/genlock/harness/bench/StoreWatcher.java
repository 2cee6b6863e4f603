package dev.genlock.harness.bench;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.breakdown.Phase;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.NodesReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Times the store nodes' start and load, from what they report to the registry. */
final class StoreWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_JOIN_INTERVAL = Duration.ofSeconds(30);

  private final AdminCalls admin;

  StoreWatcher(AdminCalls admin) {
    this.admin = admin;
  }

  /**
   * Returns when {@code storeCount} nodes have been live, or 90% have and no other joins for 30 s.
   *
   * @param startNanos when the nodes were started
   */
  Phase waitForStores(int storeCount, long startNanos) {
    Map<String, Double> secondsByStore = new HashMap<>();
    long lastJoinNanos = System.nanoTime();
    while (true) {
      for (NodesReply.StoreNode node : admin.call(new AdminRequest.GetNodes()).storeNodes()) {
        if (node.live() && !secondsByStore.containsKey(node.address())) {
          lastJoinNanos = System.nanoTime();
          secondsByStore.put(node.address(), (lastJoinNanos - startNanos) / 1e9);
        }
      }
      int liveCount = secondsByStore.size();
      boolean hasTimedOut = System.nanoTime() - lastJoinNanos > MAX_JOIN_INTERVAL.toNanos();
      if (liveCount >= storeCount || (hasTimedOut && liveCount >= 0.9 * storeCount)) {
        return Phase.summarize("start", "stores", storeCount, secondsByStore);
      } else if (hasTimedOut) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "only %d of %d store nodes have joined, and none in the last %d s"
                .formatted(liveCount, storeCount, MAX_JOIN_INTERVAL.toSeconds()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns when {@code load} is done. A store finished when its tables last grew by 1%. */
  Phase watchLoad(CompletableFuture<?> load) {
    long startNanos = System.nanoTime();
    Map<String, Long> bytesByStore = new HashMap<>();
    Map<String, Double> secondsByStore = new HashMap<>();
    while (true) {
      boolean isDone = load.isDone();
      for (NodesReply.StoreNode node : admin.call(new AdminRequest.GetNodes()).storeNodes()) {
        if (node.memoryUsedBytes() > 1.01 * bytesByStore.getOrDefault(node.address(), -1L)) {
          bytesByStore.put(node.address(), node.memoryUsedBytes());
          secondsByStore.put(node.address(), (System.nanoTime() - startNanos) / 1e9);
        }
      }
      if (isDone) {
        load.join();
        return Phase.summarize("load", "stores", secondsByStore.size(), secondsByStore);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
