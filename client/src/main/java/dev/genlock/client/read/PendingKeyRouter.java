package dev.genlock.client.read;

import dev.genlock.client.connection.NodeLink;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses where to read a key that a reader has reported as pending. Loop only.
 *
 * <p>The shard's primary has no pending rows, so it answers from its read loop, whereas a reader
 * that waits for the commit index depends on the protocol loops of two nodes. A budget limits these
 * reads to an eighth of the keys. Beyond it the readers wait, so that a hot key that is written
 * continuously does not move all its reads to one node.
 */
public final class PendingKeyRouter {
  private static final int CREDITS_PER_PENDING_KEY = 8;
  public static final int MAX_BURST_KEY_COUNT = 4096;
  private static final int MAX_CREDITS = MAX_BURST_KEY_COUNT * CREDITS_PER_PENDING_KEY;

  private long credits = MAX_CREDITS;

  void recordKeys(int keyCount) {
    credits = Math.min(MAX_CREDITS, credits + keyCount);
  }

  /** Returns whether the next attempt of {@code call} asks its reader to report pending keys. */
  boolean maySkipPendingKeys(ReadCall call) {
    return credits > 0 && call.triedLinks == null;
  }

  /**
   * Groups the keys that {@code attempt} did not get by their primary. A key whose primary is not a
   * usable reader stays with the attempt's node.
   */
  Map<NodeLink, List<KeyLookup>> assignPendingKeys(ReadAttempt attempt) {
    Map<NodeLink, List<KeyLookup>> lookupsByLink = new LinkedHashMap<>();
    for (KeyLookup lookup : ReadCall.findMissing(attempt.lookups, attempt)) {
      credits -= CREDITS_PER_PENDING_KEY;
      NodeLink primary = attempt.call.getPlan().getShard(lookup).findPrimaryReader();
      NodeLink link = primary != null && !primary.health.isSuspect() ? primary : attempt.link;
      lookupsByLink.computeIfAbsent(link, unused -> new ArrayList<>()).add(lookup);
    }
    return lookupsByLink;
  }
}
