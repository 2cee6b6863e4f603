package dev.genlock.ingest.kafka;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Tells a few invalid records of one partition from sustained rejection, which is a gap. */
final class RejectionWindow {
  static final int MAX_REJECTION_COUNT = 100;
  private static final long WINDOW_MILLIS = TimeUnit.HOURS.toMillis(1);

  private record Rejection(long offset, long timestampMillis) {}

  private final ArrayDeque<Rejection> rejections = new ArrayDeque<>();

  /**
   * Returns the offset of the window's first rejection if this one exceeds the limit, within an
   * hour or within the offsets that a restarted node reads again.
   */
  OptionalLong addRejection(long offset, long timestampMillis) {
    while (!rejections.isEmpty() && rejections.getLast().offset() >= offset) {
      rejections.removeLast();
    }
    rejections.add(new Rejection(offset, timestampMillis));
    if (rejections.size() <= MAX_REJECTION_COUNT) {
      return OptionalLong.empty();
    }
    Rejection first = rejections.removeFirst();
    return offset - first.offset() < TopicReader.REREAD_OFFSET_COUNT
            || Math.abs(timestampMillis - first.timestampMillis()) < WINDOW_MILLIS
        ? OptionalLong.of(first.offset())
        : OptionalLong.empty();
  }

  int getRejectionCount() {
    return rejections.size();
  }
}
