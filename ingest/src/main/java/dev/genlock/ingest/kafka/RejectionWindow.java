package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.CheckpointMarker.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    List<Rejection> saved =
        rejections.size() > maxMarkerCount ? listRecentRejections() : List.copyOf(rejections);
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

  /**
   * Shares about {@code markerCount} markers among the windows of a topic, by partition. Rejections
   * share a marker only if the recent ones of all partitions exceed that count.
   */
  static List<CheckpointMarker> allocateMarkers(
      Map<String, RejectionWindow> windows, int markerCount) {
    Map<String, Integer> recentCounts = new HashMap<>();
    windows.forEach(
        (partition, window) -> recentCounts.put(partition, window.listRecentRejections().size()));
    int neededCount = recentCounts.values().stream().mapToInt(Integer::intValue).sum();
    List<String> partitions =
        windows.keySet().stream().sorted(Comparator.comparingInt(recentCounts::get)).toList();
    List<CheckpointMarker> markers = new ArrayList<>();
    for (int index = 0; index < partitions.size(); index++) {
      String partition = partitions.get(index);
      int recentCount = Objects.requireNonNull(recentCounts.get(partition));
      neededCount -= recentCount;
      int freeCount = markerCount - markers.size();
      int shareCount = Math.min(recentCount, Math.ceilDiv(freeCount, partitions.size() - index));
      int maxCount = Math.max(1, Math.max(shareCount, freeCount - neededCount));
      markers.addAll(
          Objects.requireNonNull(windows.get(partition)).getMarkers(partition, maxCount));
    }
    return markers;
  }

  private List<Rejection> listRecentRejections() {
    return rejections.stream().dropWhile(old -> !old.sharesWindow(rejections.getLast())).toList();
  }

  private void removeRejectionsFrom(long offset) {
    while (!rejections.isEmpty() && rejections.getLast().offset() >= offset) {
      rejections.removeLast();
    }
  }
}
