package dev.genlock.protocol.control;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import java.util.Arrays;

/**
 * The values that were read under one manifest of a watched promotion. Each array has an element
 * for each feature, in the manifest's order, and is never changed.
 *
 * @param watchEpoch the epoch of the promotion
 * @param missingCounts those of {@code valueCounts} that were not PRESENT
 */
@SuppressWarnings("ArrayRecordComponent")
public record MissingValueCounts(long watchEpoch, long[] valueCounts, long[] missingCounts) {
  /** The time between a client's reports. */
  public static final long REPORT_INTERVAL_NANOS = 1_000_000_000;

  public MissingValueCounts {
    if (valueCounts.length != missingCounts.length
        || valueCounts.length > Manifest.MAX_FEATURE_COUNT) {
      throw GenlockException.invalidArgument(
          "valueCounts has %d elements and missingCounts %d; expected equal lengths of at most %d"
              .formatted(valueCounts.length, missingCounts.length, Manifest.MAX_FEATURE_COUNT));
    }
    for (int index = 0; index < valueCounts.length; index++) {
      if (missingCounts[index] < 0 || missingCounts[index] > valueCounts[index]) {
        throw GenlockException.invalidArgument(
            "missingCounts[%d] is %d; expected 0 to %d"
                .formatted(index, missingCounts[index], valueCounts[index]));
      }
    }
  }

  /** Returns the sum, or the counts of the later watch if the two epochs differ. */
  public MissingValueCounts add(MissingValueCounts other) {
    if (watchEpoch != other.watchEpoch) {
      return watchEpoch > other.watchEpoch ? this : other;
    }
    return new MissingValueCounts(
        watchEpoch,
        addCounts(valueCounts, other.valueCounts),
        addCounts(missingCounts, other.missingCounts));
  }

  /** A sum that overflows stays at {@link Long#MAX_VALUE}. */
  private static long[] addCounts(long[] first, long[] second) {
    long[] sums = Arrays.copyOf(first, Math.max(first.length, second.length));
    for (int index = 0; index < second.length; index++) {
      sums[index] += Math.min(second[index], Long.MAX_VALUE - sums[index]);
    }
    return sums;
  }
}
