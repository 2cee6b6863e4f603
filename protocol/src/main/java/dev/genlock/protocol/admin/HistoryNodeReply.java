package dev.genlock.protocol.admin;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;

/**
 * The cluster's history node.
 *
 * @param location the directory or S3 prefix of its files
 * @param url the root of its HTTP API
 * @param purgedErasureEpoch the newest erasure of which its files hold no row
 */
public record HistoryNodeReply(String location, String url, long purgedErasureEpoch) {
  /** Its name in {@code node remove}, and among the nodes that an erasure waits for. */
  public static final String NODE_ID = "history";

  /** Throws CONFLICT unless a node that writes to {@code otherLocation} may replace this one. */
  public void checkSuccessor(String otherLocation) {
    if (!location.equals(otherLocation)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the cluster's history is in %s, not %s; to change that, stop its node and run 'genlock node remove %s'"
              .formatted(location, otherLocation, NODE_ID));
    }
  }
}
