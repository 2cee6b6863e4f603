package dev.genlock.store.scheduling;

import dev.genlock.protocol.transport.EventLoop;

/**
 * Passes tasks between the node loop and one shard loop, in order. If the two are the same loop,
 * the tasks run inline.
 */
public record Handoff(EventLoop nodeLoop, EventLoop shardLoop) {
  /**
   * Returns which of {@code loopCount} loops owns a shard. Consecutive ids take different loops,
   * and each such run is rotated, because a node often leads every n-th shard.
   */
  public static int getLoopIndex(int shardId, int loopCount) {
    int rotation = (shardId / loopCount * 0x9E3779B9) >>> 20;
    return Math.floorMod(shardId + rotation, loopCount);
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean isSameLoop() {
    return nodeLoop == shardLoop;
  }

  /** Must be called on the shard loop. */
  public void runOnNodeLoop(Runnable task) {
    runTask(nodeLoop, task);
  }

  /** Must be called on the node loop. */
  public void runOnShardLoop(Runnable task) {
    runTask(shardLoop, task);
  }

  private void runTask(EventLoop loop, Runnable task) {
    if (isSameLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
