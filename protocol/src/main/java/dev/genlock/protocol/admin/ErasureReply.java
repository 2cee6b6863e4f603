package dev.genlock.protocol.admin;

import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.StringJoiner;

/**
 * One erasure and its progress. It names no key.
 *
 * @param epoch identifies the erasure
 * @param time writes to its keys that are dated up to this are ignored
 * @param keyCounts by entity. A key that two types of its entity spell differently counts twice.
 * @param pendingShardIds the shards that are not known to have removed its rows
 * @param pendingNodeIds the store nodes that are not known to have purged their directories
 */
public record ErasureReply(
    long epoch,
    Instant time,
    SortedMap<String, Integer> keyCounts,
    State state,
    List<Integer> pendingShardIds,
    List<String> pendingNodeIds) {
  private static final int MAX_LISTED_COUNT = 10;

  /** The states in their order. */
  public enum State {
    /** The registry has committed it, so the cluster completes it without the caller. */
    RECORDED,
    /** No read returns its rows. */
    EXECUTED,
    /** No file of a store node or of the history node holds its rows. */
    PURGED
  }

  /** Returns a text such as "2 keys of customer, 1 key of driver". */
  public static String formatKeyCounts(SortedMap<String, Integer> keyCounts) {
    StringJoiner text = new StringJoiner(", ");
    keyCounts.forEach(
        (entity, count) -> text.add(count + (count == 1 ? " key of " : " keys of ") + entity));
    return text.toString();
  }

  public boolean hasReached(State expectedState) {
    return state.compareTo(expectedState) >= 0;
  }

  /** Says what the next state waits for. */
  public String describePendingWork() {
    if (!pendingShardIds.isEmpty()) {
      return "shards " + formatIds(pendingShardIds) + " to remove the rows";
    }
    if (state == State.RECORDED) {
      return "the erasure's time, " + time;
    }
    return state == State.EXECUTED && !pendingNodeIds.isEmpty()
        ? "nodes " + formatIds(pendingNodeIds) + " to purge their directories"
        : "the registry's confirmation";
  }

  private static String formatIds(List<?> ids) {
    StringJoiner text = new StringJoiner(", ");
    ids.stream().limit(MAX_LISTED_COUNT).forEach(id -> text.add(id.toString()));
    int unlistedCount = ids.size() - MAX_LISTED_COUNT;
    return unlistedCount > 0 ? text + " and " + unlistedCount + " more" : text.toString();
  }
}
