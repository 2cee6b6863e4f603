package dev.genlock.store.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Reads entries at ascending log positions, given the start position of every segment. */
final class EntryReader {
  private EntryReader() {}

  /** Returns the first entry, and the following ones while they fit in {@code maxBytes}. */
  static List<byte[]> readEntries(
      DataDirectory directory, List<Long> segmentPositions, long[] positions, int maxBytes) {
    List<byte[]> entries = new ArrayList<>();
    long[] byteCount = {0};
    visitEntries(
        directory,
        segmentPositions,
        positions,
        entry -> {
          byteCount[0] += entry.payload().length;
          return (entries.isEmpty() || byteCount[0] <= maxBytes) && entries.add(entry.payload());
        });
    return entries;
  }

  /** Gives each entry to {@code visitor} until it returns false. */
  static void visitEntries(
      DataDirectory directory,
      List<Long> segmentPositions,
      long[] positions,
      Predicate<DiskRecord> visitor) {
    int next = 0;
    for (int segment = 0; next < positions.length; segment++) {
      long start = segmentPositions.get(segment);
      boolean isLast = segment + 1 == segmentPositions.size();
      long end = isLast ? Long.MAX_VALUE : segmentPositions.get(segment + 1);
      if (positions[next] >= end) {
        continue;
      }
      try (RecordFileReader reader = new RecordFileReader(directory.getSegment(start))) {
        for (; next < positions.length && positions[next] < end; next++) {
          if (!visitor.test(reader.readRecord(positions[next] - start))) {
            return;
          }
        }
      }
    }
  }
}
