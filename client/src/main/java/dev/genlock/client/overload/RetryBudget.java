package dev.genlock.client.overload;

import dev.genlock.client.connection.NodeLink;
import java.util.BitSet;

/**
 * A token bucket that bounds hedges and retries at a tenth of the calls, as gRPC's retry throttling
 * does. It holds every exemption from that bound.
 */
final class RetryBudget {
  private static final int CREDITS_PER_TOKEN = 10;
  private static final int MAX_CREDITS = 100 * CREDITS_PER_TOKEN;

  /** The silent nodes for which a token has been spent. */
  private final BitSet exemptLinkIndexes = new BitSet();

  private int credits = MAX_CREDITS;

  void recordCall() {
    credits = Math.min(MAX_CREDITS, credits + 1);
  }

  void recordRecovery(NodeLink link) {
    exemptLinkIndexes.clear(link.index);
  }

  /** Returns whether keys that were sent to {@code link} may be sent again, and charges for it. */
  boolean tryAcquire(RetryReason reason, NodeLink link, LoadState state) {
    // A silent node gets no more reads, so the reads that it holds cannot multiply the load.
    boolean isSilent = reason == RetryReason.SILENT_NODE;
    if (reason == RetryReason.OVERDUE_NODE || (isSilent && exemptLinkIndexes.get(link.index))) {
      return true;
    }
    if (state != LoadState.NORMAL || credits < CREDITS_PER_TOKEN) {
      return false;
    }
    credits -= CREDITS_PER_TOKEN;
    if (isSilent) {
      exemptLinkIndexes.set(link.index);
    }
    return true;
  }
}
