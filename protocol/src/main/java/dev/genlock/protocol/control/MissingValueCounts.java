package dev.genlock.protocol.control;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The values that were read under one manifest of a watched promotion. Each array has an element
 * for each feature, in the manifest's order, and is never changed.
 *
 * @param watchEpoch the epoch of the promotion
 * @param missingCounts those of {@code valueCounts} that were not PRESENT
 * @param sequencesByStream for the most recent streams, the number of the last report in these
 *     counts. A stream is what one client sends during one subscription. Release 0.4.0 sends none.
 * @param isRepeat whether this is one report that its client has sent to another node before
 */
@SuppressWarnings("ArrayRecordComponent")
public record MissingValueCounts(
    long watchEpoch,
    long[] valueCounts,
    long[] missingCounts,
    @Nullable Map<Long, Long> sequencesByStream,
    boolean isRepeat) {
  /** The time between a client's reports. */
  public static final long REPORT_INTERVAL_NANOS = 1_000_000_000;

  private static final int MAX_STREAM_COUNT = 256;

  public MissingValueCounts(long watchEpoch, long[] valueCounts, long[] missingCounts) {
    this(watchEpoch, valueCounts, missingCounts, null, false);
  }

  public MissingValueCounts {
    if (sequencesByStream != null && sequencesByStream.size() > MAX_STREAM_COUNT) {
      sequencesByStream =
          sequencesByStream.entrySet().stream()
              .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
              .limit(MAX_STREAM_COUNT)
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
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

  /** Returns these counts as a report. {@code sequence} rises with time, in every stream. */
  public MissingValueCounts toReport(long streamId, long sequence) {
    return new MissingValueCounts(
        watchEpoch, valueCounts, missingCounts, Map.of(streamId, sequence), false);
  }

  public MissingValueCounts toRepeat() {
    return new MissingValueCounts(watchEpoch, valueCounts, missingCounts, sequencesByStream, true);
  }

  /** Returns whether these counts have the original of {@code repeat}. */
  public boolean includesReport(MissingValueCounts repeat) {
    return repeat.getSequences().entrySet().stream()
        .allMatch(
            entry ->
                getSequences().getOrDefault(entry.getKey(), Long.MIN_VALUE) >= entry.getValue());
  }

  public Map<Long, Long> getSequences() {
    return sequencesByStream == null ? Map.of() : sequencesByStream;
  }

  /** Returns the sum, or the counts of the later watch if the two epochs differ. */
  public MissingValueCounts add(MissingValueCounts other) {
    if (watchEpoch != other.watchEpoch) {
      return watchEpoch > other.watchEpoch ? this : other;
    }
    Map<Long, Long> sequences = new HashMap<>(getSequences());
    other
        .getSequences()
        .forEach((streamId, sequence) -> sequences.merge(streamId, sequence, Math::max));
    return new MissingValueCounts(
        watchEpoch,
        addCounts(valueCounts, other.valueCounts),
        addCounts(missingCounts, other.missingCounts),
        sequences,
        false);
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
