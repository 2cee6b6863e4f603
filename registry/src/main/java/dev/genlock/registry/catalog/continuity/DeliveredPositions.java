package dev.genlock.registry.catalog.continuity;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The positions of one partition that a generation has received: from its first one up to {@code
 * nextPosition}, except for {@code missingRanges}, which are disjoint and ascending.
 */
public record DeliveredPositions(long nextPosition, List<MissingRange> missingRanges) {
  private static final int MAX_RANGE_COUNT = 8;

  /**
   * The positions from {@code from}, inclusive, to {@code to}, exclusive.
   *
   * @param endMicros when the range was found to be missing, so none of its records is newer
   * @param writer the writer that skipped the range or started after it
   */
  public record MissingRange(long from, long to, long startMicros, long endMicros, String writer) {
    private List<MissingRange> subtractRange(long otherFrom, long otherTo) {
      List<MissingRange> parts = new ArrayList<>();
      if (from < otherFrom) {
        parts.add(new MissingRange(from, Math.min(to, otherFrom), startMicros, endMicros, writer));
      }
      if (otherTo < to) {
        parts.add(new MissingRange(Math.max(from, otherTo), to, startMicros, endMicros, writer));
      }
      return parts;
    }

    private MissingRange mergeRange(MissingRange next) {
      return new MissingRange(
          from,
          next.to,
          Math.min(startMicros, next.startMicros),
          Math.max(endMicros, next.endMicros),
          next.writer);
    }
  }

  /** Records the delivery of a range, which must not start after {@code nextPosition}. */
  DeliveredPositions addDelivered(long from, long to) {
    return from >= to
        ? this
        : create(Math.max(nextPosition, to), subtractRange(missingRanges, from, to));
  }

  /** Records {@code range} as missing. The parts that were missing already keep their times. */
  DeliveredPositions addMissing(MissingRange range) {
    if (range.from >= range.to) {
      return this;
    }
    List<MissingRange> added = List.of(range);
    for (MissingRange known : missingRanges) {
      added = subtractRange(added, known.from, known.to);
    }
    List<MissingRange> ranges = new ArrayList<>(missingRanges);
    ranges.addAll(added);
    return create(Math.max(nextPosition, range.to), ranges);
  }

  /** Forgets the positions from {@code position} on, which a truncated log assigns again. */
  DeliveredPositions truncateAt(long position) {
    return create(
        Math.min(nextPosition, position), subtractRange(missingRanges, position, Long.MAX_VALUE));
  }

  private static List<MissingRange> subtractRange(List<MissingRange> ranges, long from, long to) {
    return ranges.stream().flatMap(range -> range.subtractRange(from, to).stream()).toList();
  }

  /** Bounds the size by merging the lowest ranges, so no missing position is forgotten. */
  private static DeliveredPositions create(long nextPosition, List<MissingRange> ranges) {
    List<MissingRange> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparingLong(MissingRange::from));
    while (sorted.size() > MAX_RANGE_COUNT) {
      MissingRange first = sorted.removeFirst();
      sorted.set(0, first.mergeRange(sorted.getFirst()));
    }
    return new DeliveredPositions(nextPosition, List.copyOf(sorted));
  }
}
