package dev.genlock.ingest.kafka;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The lost offsets that no checkpoint has reported yet, merged to one range for each partition. */
final class SkippedOffsets {
  /** {@code toOffset} is exclusive. */
  record Range(String partition, long fromOffset, long toOffset, String cause) {}

  private final Map<String, Range> ranges = new LinkedHashMap<>();

  void addRange(String partition, long fromOffset, long toOffset, String cause) {
    ranges.merge(
        partition,
        new Range(partition, fromOffset, toOffset, cause),
        (earlier, _) ->
            new Range(
                partition,
                Math.min(earlier.fromOffset(), fromOffset),
                Math.max(earlier.toOffset(), toOffset),
                earlier.cause()));
  }

  /** Removes and returns the offsets before {@code positions}. */
  List<Range> drainRanges(Map<String, Long> positions) {
    List<Range> drained = new ArrayList<>();
    for (Range range : List.copyOf(ranges.values())) {
      String partition = range.partition();
      long endOffset =
          Math.min(range.toOffset(), positions.getOrDefault(partition, Long.MAX_VALUE));
      if (range.fromOffset() < endOffset) {
        drained.add(new Range(partition, range.fromOffset(), endOffset, range.cause()));
        ranges.remove(partition);
        if (endOffset < range.toOffset()) {
          addRange(partition, endOffset, range.toOffset(), range.cause());
        }
      }
    }
    return drained;
  }
}
