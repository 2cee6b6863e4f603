package dev.genlock.ingest.load;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Positions of rows in a load's files, in at most a bit per row. Concurrent reads are safe. */
final class PositionSet {
  private static final int PAGE_BITS = 16;

  private final Map<Long, BitSet> positionsByPage = new HashMap<>();
  private long size;

  /** Requires that the set lacks {@code position}. */
  void add(long position) {
    positionsByPage
        .computeIfAbsent(position >>> PAGE_BITS, _ -> new BitSet())
        .set(getPageOffset(position));
    size++;
  }

  boolean contains(long position) {
    BitSet page = positionsByPage.get(position >>> PAGE_BITS);
    return page != null && page.get(getPageOffset(position));
  }

  long size() {
    return size;
  }

  private static int getPageOffset(long position) {
    return (int) position & ((1 << PAGE_BITS) - 1);
  }
}
