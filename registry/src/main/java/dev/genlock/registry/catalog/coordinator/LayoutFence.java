package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.control.RegistryMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Delays the reply to an apply until the live store nodes have saved every lengthened retention,
 * because a salvage would restore the rows under the shorter one. A node's status waits for that.
 */
final class LayoutFence {
  private static final long POLL_INTERVAL_NANOS = 50_000_000L;

  private LayoutFence() {}

  /**
   * Completes when every live store node has applied the current epoch, or after {@link
   * LeaseTimes#FENCE_NANOS}. It waits if any source generation has {@code expiredBeforeMicros},
   * whichever apply set that value, so that a repeated apply also waits. It fails with UNAVAILABLE
   * if no node has saved the layout.
   */
  static CompletableFuture<Void> awaitRetentions(LeaderContext leader) {
    ClusterImage image = leader.host.getImage();
    if (image.sources().values().stream().allMatch(s -> s.expiredBeforeMicros() == null)) {
      return CompletableFuture.completedFuture(null);
    }
    long deadlineNanos = leader.host.getLoop().getNanoTime() + LeaseTimes.FENCE_NANOS;
    List<CompletableFuture<Boolean>> saves =
        image.nodes().keySet().stream()
            .map(nodeId -> awaitNode(leader, nodeId, image.epoch(), deadlineNanos))
            .toList();
    return CompletableFuture.allOf(saves.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (saves.stream().noneMatch(CompletableFuture::join)) {
                throw new GenlockException(
                    ErrorCode.UNAVAILABLE,
                    "the definitions are applied, but no store node has saved their retentions;"
                        + " check the store nodes' disks, and apply them again");
              }
            });
  }

  private static CompletableFuture<Boolean> awaitNode(
      LeaderContext leader, String nodeId, long epoch, long deadlineNanos) {
    if (!leader.host.getImage().isLive(nodeId)
        || leader.host.getLoop().getNanoTime() - deadlineNanos >= 0) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    leader.host.requestStatus(
        nodeId,
        RegistryMessage.StatusRequest.SHARDS_ONLY,
        status -> {
          if (status != null && status.epoch() >= epoch) {
            leader.resume(saved, true);
          } else {
            leader.host.getLoop().schedule(POLL_INTERVAL_NANOS, () -> leader.resume(saved, false));
          }
        });
    return saved.thenCompose(
        isSaved -> isSaved ? saved : awaitNode(leader, nodeId, epoch, deadlineNanos));
  }
}
