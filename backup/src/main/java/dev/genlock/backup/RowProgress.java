package dev.genlock.backup;

/** Observes a backup or a restore. */
public interface RowProgress {

  default void startPhase(String name, long rowCount) {}

  /** Is called from several threads. */
  default void addRows(long rowCount) {}
}
