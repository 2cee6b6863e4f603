package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.CheckpointMarker.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Tells a few invalid records of one partition from sustained rejection, which is a gap. */
final class RejectionWindow {
  static final int MAX_REJECTION_COUNT = 100;
  private static final long WINDOW_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final int WINDOW_OFFSET_COUNT = 1000;

  /** A marker's value is a timestamp times this, plus a count. */
  private static final int COUNT_RADIX = 128;

  private static final long MAX_TIMESTAMP_MILLIS = 1L << 51;

  private record Rejection(long offset, long timestampMillis) {
    boolean sharesWindow(Rejection later) {
      return later.offset - offset < WINDOW_OFFSET_COUNT
          || Math.abs(later.timestampMillis - timestampMillis) < WINDOW_MILLIS;
    }
  }

  private final ArrayDeque<Rejection> rejections = new ArrayDeque<>();

  /** Returns the offset of the window's first rejection if this one exceeds the limit. */
  OptionalLong addRejection(long offset, long timestampMillis) {
    removeRejectionsFrom(offset);
    rejections.add(new Rejection(offset, Math.clamp(timestampMillis, 0, MAX_TIMESTAMP_MILLIS)));
    if (rejections.size() <= MAX_REJECTION_COUNT) {
      return OptionalLong.empty();
    }
    Rejection first = rejections.removeFirst();
    return first.sharesWindow(rejections.getLast())
        ? OptionalLong.of(first.offset())
        : OptionalLong.empty();
  }

  /** Takes the results of {@link #getMarkers} in the order of their offsets. */
  void restoreMarker(CheckpointMarker marker) {
    removeRejectionsFrom(marker.offset());
    for (long count = marker.value() % COUNT_RADIX; count > 0; count--) {
      rejections.add(new Rejection(marker.offset(), marker.value() / COUNT_RADIX));
      if (rejections.size() > MAX_REJECTION_COUNT) {
        rejections.removeFirst();
      }
    }
  }

  /**
   * Returns the rejections that a later one may share a window with. Beyond {@code maxMarkerCount},
   * consecutive ones share a marker with their first offset and their latest timestamp.
   */
  List<CheckpointMarker> getMarkers(String partition, int maxMarkerCount) {
    List<Rejection> saved = List.copyOf(rejections);
    if (saved.size() > maxMarkerCount) {
      saved = saved.stream().dropWhile(old -> !old.sharesWindow(rejections.getLast())).toList();
    }
    List<CheckpointMarker> markers = new ArrayList<>();
    int groupSize = Math.ceilDiv(saved.size(), maxMarkerCount);
    for (int index = 0; index < saved.size(); index += groupSize) {
      List<Rejection> group = saved.subList(index, Math.min(saved.size(), index + groupSize));
      long millis = group.stream().mapToLong(Rejection::timestampMillis).max().orElseThrow();
      markers.add(
          new CheckpointMarker(
              Kind.REJECTIONS,
              partition,
              group.getFirst().offset(),
              millis * COUNT_RADIX + group.size()));
    }
    return markers;
  }

  private void removeRejectionsFrom(long offset) {
    while (!rejections.isEmpty() && rejections.getLast().offset() >= offset) {
      rejections.removeLast();
    }
  }
}
