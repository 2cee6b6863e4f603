package dev.genlock.client.read;

import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes that answer a set of keys. Each key considers only its fittest readers. Among
 * those, a greedy set cover repeatedly takes the node that reads the most remaining keys, and
 * breaks ties by {@link NodeLink#getCost}. Messages cost far more than rows, so fewer nodes is
 * better. Loop only.
 */
final class ReaderSelector {
  /** Receives each chosen node with its keys, which keep their order. */
  interface Sink {
    void send(ReadCall call, NodeLink link, KeyLookup[] lookups, long nowNanos);
  }

  private final Sink sink;
  private long round;

  ReaderSelector(Sink sink) {
    this.sink = sink;
  }

  /** Sends each key that has a reader of {@code worstFitness} or better, and returns how many. */
  int assign(ReadCall call, KeyLookup[] lookups, int worstFitness, long nowNanos) {
    Topology.ShardMap[] shardMaps = call.getPlan().shardMaps;
    NodeLink onlyLink =
        call.triedLinks == null ? findLinkForAll(shardMaps, lookups, nowNanos) : null;
    if (onlyLink != null) {
      sink.send(call, onlyLink, lookups, nowNanos);
      return lookups.length;
    }
    KeyLookup[] remaining = new KeyLookup[lookups.length];
    int remainingCount = 0;
    for (KeyLookup lookup : lookups) {
      lookup.readers =
          selectHealthiest(
              call,
              shardMaps[lookup.groupIndex].getShard(lookup.hash).readers,
              worstFitness,
              nowNanos);
      if (lookup.readers.length > 0) {
        remaining[remainingCount++] = lookup;
      }
    }
    int assignedCount = remainingCount;
    while (remainingCount > 0) {
      NodeLink link = chooseLink(remaining, remainingCount);
      KeyLookup[] covered = new KeyLookup[link.coverCount];
      int coveredCount = 0;
      int keptCount = 0;
      for (int i = 0; i < remainingCount; i++) {
        if (containsLink(remaining[i].readers, link)) {
          covered[coveredCount++] = remaining[i];
        } else {
          remaining[keptCount++] = remaining[i];
        }
      }
      remainingCount = keptCount;
      sink.send(call, link, covered, nowNanos);
    }
    return assignedCount;
  }

  /**
   * Returns the cheapest healthy reader of the key with the fewest readers, if it reads every key.
   * The set cover would choose it too, but only after visiting all links.
   */
  private static @Nullable NodeLink findLinkForAll(
      Topology.ShardMap[] shardMaps, KeyLookup[] lookups, long nowNanos) {
    NodeLink[] candidates = null;
    for (KeyLookup lookup : lookups) {
      lookup.readers = shardMaps[lookup.groupIndex].getShard(lookup.hash).readers;
      if (candidates == null || lookup.readers.length < candidates.length) {
        candidates = lookup.readers;
      }
    }
    if (candidates == null) {
      return null;
    }
    NodeLink best = null;
    for (NodeLink link : candidates) {
      if (link.getFitness(nowNanos) == NodeLink.HEALTHY
          && (best == null || link.getCost() < best.getCost())) {
        best = link;
      }
    }
    for (KeyLookup lookup : lookups) {
      if (best == null || !containsLink(lookup.readers, best)) {
        return null;
      }
    }
    return best;
  }

  /** Returns the fittest of {@code readers}, which is the same array when all are healthy. */
  private static NodeLink[] selectHealthiest(
      ReadCall call, NodeLink[] readers, int worstFitness, long nowNanos) {
    int bestFitness = worstFitness;
    int bestCount = 0;
    for (NodeLink link : readers) {
      int fitness = getFitness(call, link, nowNanos);
      if (fitness < bestFitness) {
        bestFitness = fitness;
        bestCount = 1;
      } else if (fitness == bestFitness) {
        bestCount++;
      }
    }
    if (bestCount == readers.length) {
      return readers;
    }
    NodeLink[] fittest = new NodeLink[bestCount];
    for (NodeLink link : readers) {
      if (getFitness(call, link, nowNanos) == bestFitness) {
        fittest[--bestCount] = link;
      }
    }
    return fittest;
  }

  private static int getFitness(ReadCall call, NodeLink link, long nowNanos) {
    int fitness = link.getFitness(nowNanos);
    return call.triedLinks != null && call.triedLinks.contains(link)
        ? Math.max(fitness, NodeLink.TRIED)
        : fitness;
  }

  private NodeLink chooseLink(KeyLookup[] lookups, int lookupCount) {
    round++;
    NodeLink best = lookups[0].readers[0];
    for (int i = 0; i < lookupCount; i++) {
      for (NodeLink link : lookups[i].readers) {
        link.coverCount = link.coverRound == round ? link.coverCount + 1 : 1;
        link.coverRound = round;
        if (link.coverCount > best.coverCount
            || (link.coverCount == best.coverCount && link.getCost() < best.getCost())) {
          best = link;
        }
      }
    }
    return best;
  }

  private static boolean containsLink(NodeLink[] links, NodeLink expected) {
    for (NodeLink link : links) {
      if (link == expected) {
        return true;
      }
    }
    return false;
  }
}
