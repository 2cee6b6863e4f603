package dev.genlock.harness.history;

import org.jspecify.annotations.Nullable;

/** A broken promise, with the operation that shows it. */
public record Violation(Promise promise, String message, @Nullable Operation operation) {
  /** What the checker checks. */
  public enum Promise {
    /** An acknowledged generation is never lost, renumbered or changed. */
    P1,
    /** A value comes from the generation that it is tagged with, and the manifest accepts that. */
    P2,
    /** Each row is linearizable, so acknowledged writes are never lost. */
    P3,
    /** STALE and NOT_FOUND are reported exactly when they are true. */
    P4,
    /** Reads follow the routes of their epoch, and no older epoch answers 5 s after a change. */
    P5,
    /** Routes never move to a generation that is not maintained. */
    P6,
    /** An admitted manifest is served until it is revoked. */
    P7,
    /** A writer session resumes at its last checkpoint, and fences the one that it replaces. */
    WRITER_SESSION,
    /** A load is invisible unless it is sealed, and is not sealed once a newer one has begun. */
    DATA_VERSION,
    /** A write reports the number of its rows that lost. */
    SUPERSEDED_COUNT,
    /** The registry rolls back only a watched promotion, and only after reads under it. */
    WATCH,
    /** Calls succeed once the faults have ended. */
    LIVENESS
  }

  @Override
  public String toString() {
    return promise + ": " + message + (operation == null ? "" : "; in " + operation);
  }
}
