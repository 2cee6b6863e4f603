package dev.genlock.registry.catalog.continuity;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one partition that a generation has received: from its first one up to {@code
 * nextPosition}, except for {@code missingRanges}, which are disjoint and ascending.
 *
 * @param writerRanges at most one for each writer of the partition
 */
public record DeliveredPositions(
    long nextPosition,
    List<MissingRange> missingRanges,
    List<WriterRange> writerRanges,
    @Nullable UnconfirmedLoss unconfirmedLoss) {
  private static final int MAX_RANGE_COUNT = 8;

  static DeliveredPositions startAt(long position) {
    return new DeliveredPositions(position, List.of(), List.of(), null);
  }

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

  /** Records as missing the part of {@code range} that no writer but {@code writer} delivered. */
  DeliveredPositions retractRange(MissingRange range, WriterId writer) {
    List<MissingRange> retracted = List.of(range);
    for (WriterRange other : writerRanges) {
      if (!other.writer().equals(writer)) {
        retracted = subtractRange(retracted, other.from(), other.to());
      }
    }
    DeliveredPositions result = this;
    for (MissingRange part : retracted) {
      result = result.addMissing(part);
    }
    return result;
  }

  /**
   * Records the range that one checkpoint has delivered, and keeps only the ranges of {@code
   * otherWriters} beside it.
   *
   * @param followsLoss whether the writer's earlier range ends here
   */
  DeliveredPositions addWriterRange(
      WriterRange added, boolean followsLoss, List<WriterId> otherWriters) {
    List<WriterRange> ranges = new ArrayList<>();
    long from = added.from();
    for (WriterRange range : writerRanges) {
      if (!range.writer().equals(added.writer())) {
        if (otherWriters.contains(range.writer())) {
          ranges.add(range);
        }
      } else if (!followsLoss && range.to() >= from) {
        from = Math.min(from, range.from());
      }
    }
    WriterRange joined = new WriterRange(added.writer(), from, added.to());
    ranges.add(joined);
    return new DeliveredPositions(
        nextPosition,
        missingRanges,
        List.copyOf(ranges),
        unconfirmedLoss == null || unconfirmedLoss.isRefutedBy(joined) ? null : unconfirmedLoss);
  }

  DeliveredPositions withUnconfirmedLoss(UnconfirmedLoss loss) {
    return new DeliveredPositions(nextPosition, missingRanges, writerRanges, loss);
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
  private DeliveredPositions create(long nextPosition, List<MissingRange> ranges) {
    List<MissingRange> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparingLong(MissingRange::from));
    while (sorted.size() > MAX_RANGE_COUNT) {
      MissingRange first = sorted.removeFirst();
      sorted.set(0, first.mergeRange(sorted.getFirst()));
    }
    return new DeliveredPositions(nextPosition, List.copyOf(sorted), writerRanges, unconfirmedLoss);
  }
}
