package dev.genlock.harness.bench;

import dev.genlock.harness.load.RunSchedule;

/** What happens to the system during a full run, besides the load. */
interface Disturbances {
  Disturbances NONE =
      new Disturbances() {
        @Override
        public void schedule(RunSchedule schedule) {}

        @Override
        public void finish() {}
      };

  /** Called before the run starts. */
  void schedule(RunSchedule schedule);

  /** Called after the run. Cancels what has not begun, and returns when the rest has ended. */
  void finish();
}
