package dev.genlock.store.disk;

import java.util.ArrayList;
import java.util.List;

/** Reads entries at known log positions, for a replica that catches up. */
final class EntryReader {
  private EntryReader() {}

  /**
   * Returns the first entry, and the following ones while they fit in {@code maxBytes}.
   *
   * @param segmentPositions the start of every segment, ascending
   * @param positions the position of each entry, ascending
   */
  static List<byte[]> readEntries(
      DataDirectory directory, List<Long> segmentPositions, long[] positions, int maxBytes) {
    List<byte[]> entries = new ArrayList<>();
    long byteCount = 0;
    for (int segment = 0; entries.size() < positions.length; segment++) {
      long start = segmentPositions.get(segment);
      long end =
          segment + 1 < segmentPositions.size()
              ? segmentPositions.get(segment + 1)
              : Long.MAX_VALUE;
      if (positions[entries.size()] >= end) {
        continue;
      }
      try (RecordFileReader reader = new RecordFileReader(directory.getSegment(start))) {
        while (entries.size() < positions.length && positions[entries.size()] < end) {
          byte[] entry = reader.readRecord(positions[entries.size()] - start).payload();
          byteCount += entry.length;
          if (byteCount > maxBytes && !entries.isEmpty()) {
            return entries;
          }
          entries.add(entry);
        }
      }
    }
    return entries;
  }
}
