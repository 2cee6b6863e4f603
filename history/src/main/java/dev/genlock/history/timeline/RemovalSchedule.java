package dev.genlock.history.timeline;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.history.file.HistoryIndex.Source;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** When stores remove expired rows, for inputs that do not record it. */
public final class RemovalSchedule {
  private RemovalSchedule() {}

  /** Like {@link #isRemoved}, whichever of its recorded retentions the source had at that time. */
  static boolean isRemovedUnderEachRetention(Source source, long expiryMicros, long timeMicros) {
    long retentionMicros = source.computeMaxRetentionMicros();
    return retentionMicros != Long.MAX_VALUE
        && isRemoved(
            source.definition().withRetention(Duration.of(retentionMicros, ChronoUnit.MICROS)),
            expiryMicros,
            timeMicros);
  }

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
