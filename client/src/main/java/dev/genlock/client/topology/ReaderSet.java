package dev.genlock.client.topology;

import dev.genlock.client.connection.NodeLink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The readers of a shard, in the client's own stable order. All shards share that order, so their
 * first readers coincide as far as their readers do. Immutable.
 */
public final class ReaderSet {
  /** This many readers lead the order, and span two zones if the shard's readers do. */
  public static final int MIN_SUBSET_SIZE = 3;

  public static final ReaderSet EMPTY = new ReaderSet(new NodeLink[0], null);

  public final NodeLink[] links;

  /** The readers to use only if none of these is usable. */
  public final @Nullable ReaderSet fallback;

  private final BitSet linkIndexes = new BitSet();

  ReaderSet(NodeLink[] readers, @Nullable ReaderSet fallback) {
    this.fallback = fallback;
    links = readers.clone();
    Arrays.sort(links, Comparator.comparingInt(link -> link.cost.getStaticOrder()));
    int otherZoneIndex = 1;
    while (otherZoneIndex < links.length
        && links[otherZoneIndex].getZone().equals(links[0].getZone())) {
      otherZoneIndex++;
    }
    if (otherZoneIndex >= MIN_SUBSET_SIZE && otherZoneIndex < links.length) {
      NodeLink otherZoneLink = links[otherZoneIndex];
      int lastIndex = MIN_SUBSET_SIZE - 1;
      System.arraycopy(links, lastIndex, links, MIN_SUBSET_SIZE, otherZoneIndex - lastIndex);
      links[lastIndex] = otherZoneLink;
    }
    for (NodeLink link : links) {
      linkIndexes.set(link.index);
    }
  }

  public boolean contains(NodeLink link) {
    return linkIndexes.get(link.index);
  }

  /** Returns the end of the prefix of {@link #links} that has {@code size} nodes that are up. */
  public int findSubsetEnd(int size) {
    int end = 0;
    for (int upCount = 0; upCount < size && end < links.length; end++) {
      upCount += links[end].health.isDown() ? 0 : 1;
    }
    return end;
  }
}
