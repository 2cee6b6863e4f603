package dev.genlock.ingest.load;

/** Observes a load. */
public interface LoadProgress {
  LoadProgress NONE = new LoadProgress() {};

  /** The steps of a load, in order. Only a replace has the last. */
  enum Phase {
    VALIDATE,
    WRITE,
    SWITCH
  }

  /** Starts a phase of {@code rowCount} rows, which is -1 if unknown. */
  default void onPhaseStarted(Phase phase, long rowCount) {}

  /** Reports {@code rowCount} more rows of the current phase. Called from several threads. */
  default void onRowsProcessed(long rowCount) {}
}
