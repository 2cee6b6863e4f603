package dev.genlock.protocol.admin;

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
}
