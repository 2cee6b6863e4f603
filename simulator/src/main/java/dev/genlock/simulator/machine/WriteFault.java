package dev.genlock.simulator.machine;

import java.util.Locale;
import java.util.Set;

/**
 * A fault of a disk's next write of one of {@code kinds}.
 *
 * @param torn true if the write is incomplete, and false if it is complete but its sync fails
 * @param onInjected must stop the process, at once or later
 */
public record WriteFault(Set<Kind> kinds, boolean torn, Runnable onInjected) {
  /** What is written. A registry node writes entries, and its snapshot as a checkpoint's end. */
  public enum Kind {
    ENTRY,
    CHECKPOINT_CHUNK,
    CHECKPOINT_END,
    DELETION,
    IDENTITY
  }

  void inject(Scheduler scheduler, String counterPrefix, Kind kind) {
    scheduler.incrementCounter(
        counterPrefix
            + (torn ? ".torn_" : ".failed_sync_of_")
            + kind.name().toLowerCase(Locale.ROOT));
    scheduler.schedule(0, onInjected);
  }
}
