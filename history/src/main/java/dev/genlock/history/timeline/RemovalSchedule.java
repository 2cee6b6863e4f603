package dev.genlock.history.timeline;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.LeaseTimes;

/** When stores remove expired rows, for inputs that do not record it. */
public final class RemovalSchedule {
  private RemovalSchedule() {}

  /**
   * Returns whether the scan that removes a row dated {@code expiryMicros} has ended by {@code
   * timeMicros}, if it began when it was due and took less than its interval.
   */
  public static boolean isRemoved(SourceDefinition source, long expiryMicros, long timeMicros) {
    if (source.retention() == null) {
      return false;
    }
    long delayMicros =
        (LeaseTimes.FENCE_NANOS + 2 * source.computeExpiryScanIntervalNanos()) / 1000;
    return expiryMicros < source.computeRetentionFloorMicros(timeMicros - delayMicros);
  }
}
