package dev.genlock.harness.bench;

import dev.genlock.harness.load.RunSchedule;
import java.time.Duration;

/** What happens to the system during a full run, besides the load. */
interface BackgroundOperations {
  BackgroundOperations NONE =
      new BackgroundOperations() {
        @Override
        public void schedule(RunSchedule schedule) {}

        @Override
        public void finish() {}
      };

  /** Called before the run starts. */
  void schedule(RunSchedule schedule);

  /** Returns for how long {@link #isInProgress} may prolong the run. */
  default Duration getMaxExtension() {
    return Duration.ZERO;
  }

  /** Returns whether the run should continue past its planned duration. */
  default boolean isInProgress() {
    return false;
  }

  /** Called after the run. Cancels what has not begun, and returns when the rest has ended. */
  void finish();
}
