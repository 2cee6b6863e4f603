package dev.genlock.core.error;

import org.jspecify.annotations.Nullable;

/** The reason that a request failed. A wire number is never changed or reused. */
public enum ErrorCode {
  /** A defect, or an error code that this version does not know. */
  INTERNAL(1, false),
  /** The request is malformed; the message names the field and the value. */
  INVALID_ARGUMENT(2, false),
  /** The named definition, manifest, deployment or node does not exist. */
  NOT_FOUND(3, false),
  /** The request contradicts the current state, such as an expected epoch that has passed. */
  CONFLICT(4, false),
  /** The request exceeds a size or count limit. */
  LIMIT_EXCEEDED(5, false),
  /** The credentials are missing or invalid. */
  UNAUTHENTICATED(6, false),
  /** The caller may not make this request. */
  PERMISSION_DENIED(7, false),
  /** The request was not executed because a required node cannot be reached. */
  UNAVAILABLE(10, true),
  /** The request was rejected before execution because a queue is full. */
  OVERLOADED(11, true),
  /** The deadline passed before a reply arrived. */
  TIMEOUT(12, true),
  /** The change may have been applied. A retry with the same idempotency key is safe. */
  OUTCOME_UNKNOWN(13, true),
  /** The registry node is not the leader. */
  NOT_LEADER(20, true),
  /** The store node is not the shard's primary. */
  NOT_PRIMARY(21, true),
  /** The store node is not one of the shard's readers. */
  NOT_READER(22, true),
  /** The store node does not know the request's route. */
  ROUTE_UNKNOWN(23, true),
  /** The lease that covers the reply has ended. */
  LEASE_EXPIRED(24, true),
  /** The caller's wall clock and cluster time give different staleness results. */
  CLOCK_SKEW(25, false),
  /** The deployment does not admit the manifest, or has revoked it. */
  MANIFEST_NOT_ADMITTED(30, false),
  /** The request names a generation that its manifest does not accept. */
  GENERATION_NOT_IN_MANIFEST(31, false),
  /** The generation's backfill or initial load is incomplete. */
  GENERATION_NOT_READY(32, false),
  /** The generation is stopped, or its source is lagging or has a gap. */
  GENERATION_NOT_MAINTAINED(33, false),
  /** An admitted manifest or a rollback target needs the generation. */
  GENERATION_IN_USE(34, false),
  /** The generation has too few fresh rows compared with the one that it would replace. */
  INSUFFICIENT_COVERAGE(35, false),
  /** The write's revision differs from the source generation's. */
  SOURCE_REVISION_MISMATCH(36, false),
  /** A newer writer session holds the fencing token. */
  WRITER_FENCED(37, false),
  /** The backfill, load or write does not fit in the store nodes' memory. */
  INSUFFICIENT_MEMORY(38, false);

  private static final @Nullable ErrorCode[] BY_WIRE_NUMBER = new ErrorCode[256];

  static {
    for (ErrorCode code : values()) {
      BY_WIRE_NUMBER[code.wireNumber] = code;
    }
  }

  private final int wireNumber;
  private final boolean retryable;

  ErrorCode(int wireNumber, boolean retryable) {
    this.wireNumber = wireNumber;
    this.retryable = retryable;
  }

  /** Returns a number from 1 to 127. Zero is left for success. */
  public int getWireNumber() {
    return wireNumber;
  }

  /** Returns whether the same request can succeed later or on another node. */
  public boolean isRetryable() {
    return retryable;
  }

  /** Returns the code with {@code wireNumber}, or {@link #INTERNAL} if there is none. */
  public static ErrorCode fromWireNumber(int wireNumber) {
    boolean inRange = wireNumber >= 0 && wireNumber < BY_WIRE_NUMBER.length;
    ErrorCode code = inRange ? BY_WIRE_NUMBER[wireNumber] : null;
    return code == null ? INTERNAL : code;
  }
}
