package dev.genlock.store.replication;

/**
 * Makes a joining voter gain on the log. While the joiner itself limits its catch-up, the shard may
 * commit half as many bytes as the last message to it had. An entry beyond that waits for two of
 * the joiner's acknowledgements, where it will wait for one after the join.
 */
final class CatchUpPacer {
  private static final int CATCH_UP_FACTOR = 2;

  private boolean isActive;
  private long allowedBytes;
  private int awaitedAckCount;

  void recordMessage(int byteCount) {
    allowedBytes = byteCount / CATCH_UP_FACTOR;
  }

  /** The joiner has stored a message, and needs more. */
  void recordAck() {
    isActive = true;
    awaitedAckCount = Math.max(0, awaitedAckCount - 1);
  }

  void recordEntry(int byteCount) {
    allowedBytes -= byteCount;
    awaitedAckCount = isActive && allowedBytes < 0 ? CATCH_UP_FACTOR : 0;
  }

  /** Delays no commit until the next {@link #recordAck}, and returns whether one was delayed. */
  boolean suspendPacing() {
    boolean wasDelaying = isDelayingCommit();
    isActive = false;
    awaitedAckCount = 0;
    return wasDelaying;
  }

  boolean isDelayingCommit() {
    return awaitedAckCount > 0;
  }
}
