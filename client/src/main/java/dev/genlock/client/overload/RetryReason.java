package dev.genlock.client.overload;

/** Why the keys of an attempt would be sent a second time. */
public enum RetryReason {
  /** The reply is late, although the node answers other reads. */
  LATE_REPLY,
  /** The reply is late, and the node has sent nothing since the read. */
  SILENT_NODE,
  /** The node has been silent for several hedge delays. */
  OVERDUE_NODE,
  /** The node refused the read as OVERLOADED. */
  OVERLOADED_NODE
}
