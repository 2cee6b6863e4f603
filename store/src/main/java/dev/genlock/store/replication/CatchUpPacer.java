package dev.genlock.store.replication;

/**
 * Makes a joining voter gain on the log. While the joiner itself limits its catch-up, the shard may
 * commit half as many bytes as the last message to it had. An entry beyond that waits for two of
 * the joiner's acknowledgements, where it will wait for one after the join.
 *
 * <p>The first pass, which copies what the joiner lacked at the start, delays no commit. The joiner
 * then divides its time among all its shards, so a busy shard falls behind although the node gains.
 * That pass ends early once the shard has committed as many entries as the joiner lacked.
 */
final class CatchUpPacer {
  private static final int CATCH_UP_FACTOR = 2;

  private long firstPassEndIndex = PeerStream.UNKNOWN_INDEX;
  private long maxUnpacedIndex;
  private boolean hasEndedFirstPass;
  private boolean isActive;
  private long allowedBytes;
  private int awaitedAckCount;

  void recordMessage(int byteCount) {
    allowedBytes = byteCount / CATCH_UP_FACTOR;
  }

  /** The joiner has stored a message, and needs more to get from {@code matchIndex} to the end. */
  void recordAck(long matchIndex, long commitIndex) {
    if (firstPassEndIndex == PeerStream.UNKNOWN_INDEX) {
      firstPassEndIndex = commitIndex;
      maxUnpacedIndex = commitIndex + (commitIndex - matchIndex);
    }
    hasEndedFirstPass |= matchIndex >= firstPassEndIndex || commitIndex >= maxUnpacedIndex;
    isActive = hasEndedFirstPass;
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
