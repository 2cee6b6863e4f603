package dev.genlock.backup;

/** Observes a backup or a restore. */
public interface RowProgress {
  RowProgress NONE = new RowProgress() {};

  default void startPhase(String name, long rowCount) {}

  /** Is called from several threads. */
  default void addRows(long rowCount) {}
}
