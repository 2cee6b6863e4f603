package dev.genlock.client.read;

import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.ReaderSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes that answer a set of keys. Each key considers only the healthiest in a subset
 * of its readers. Among those, a greedy set cover repeatedly takes the node that reads the most
 * remaining keys, and breaks ties by cost. Messages cost far more than rows, so fewer nodes is
 * better. Loop only.
 *
 * <p>The subset grows with the client's reads in flight, like the aperture of Finagle's load
 * balancer, so a quiet client of a large cluster keeps few connections.
 */
final class ReaderSelector {
  private static final int IN_FLIGHT_READS_PER_LINK = 2;

  /** Receives each chosen node with its keys, which keep their order. */
  interface Sink {
    void send(ReadCall call, NodeLink link, KeyLookup[] lookups, long nowNanos);
  }

  final VoterBackoff voterBackoff = new VoterBackoff();

  private final Sink sink;
  private final ReaderBalancer balancer;
  private double meanInFlightCount;
  private int subsetSize = ReaderSet.MIN_SUBSET_SIZE;

  /** Scratch space, by link index. Zero between two uses. */
  private int[] coverCounts = new int[0];

  ReaderSelector(Sink sink, ReaderBalancer balancer) {
    this.sink = sink;
    this.balancer = balancer;
  }

  /** Records the number of attempts in flight at the start of a call. */
  void recordInFlightCount(int attemptCount) {
    meanInFlightCount += (attemptCount - meanInFlightCount) / 256;
    subsetSize =
        Math.max(ReaderSet.MIN_SUBSET_SIZE, (int) meanInFlightCount / IN_FLIGHT_READS_PER_LINK);
  }

  /** Sends each key that has a reader of {@code worstHealth} or better, and returns how many. */
  int assignKeys(ReadCall call, KeyLookup[] lookups, LinkHealth worstHealth, long nowNanos) {
    for (KeyLookup lookup : lookups) {
      lookup.readers = call.getPlan().getReaderSet(lookup);
    }
    NodeLink onlyLink = call.triedLinks == null ? findLinkForAll(lookups, nowNanos) : null;
    if (onlyLink != null) {
      sink.send(call, onlyLink, lookups, nowNanos);
      return lookups.length;
    }
    KeyLookup[] remaining = new KeyLookup[lookups.length];
    int remainingCount = 0;
    for (KeyLookup lookup : lookups) {
      lookup.readers = selectReaderSet(call, lookup, nowNanos);
      lookup.candidates = selectHealthiest(call, lookup.readers, worstHealth, nowNanos);
      if (lookup.candidates.length > 0) {
        remaining[remainingCount++] = lookup;
      }
    }
    int assignedCount = remainingCount;
    while (remainingCount > 0) {
      NodeLink link = chooseLink(remaining, remainingCount);
      LinkHealth health = getHealth(call, link, nowNanos);
      KeyLookup[] covered = new KeyLookup[remainingCount];
      int coveredCount = 0;
      int keptCount = 0;
      for (int i = 0; i < remainingCount; i++) {
        KeyLookup lookup = remaining[i];
        if (lookup.readers.contains(link)
            && !getHealth(call, lookup.candidates[0], nowNanos).isBetterThan(health)) {
          covered[coveredCount++] = lookup;
        } else {
          remaining[keptCount++] = lookup;
        }
      }
      remainingCount = keptCount;
      sink.send(call, link, Arrays.copyOf(covered, coveredCount), nowNanos);
    }
    return assignedCount;
  }

  /** Returns whether some key has a reader of {@code worstHealth} or better. */
  boolean canAssignAnyKey(
      ReadCall call, KeyLookup[] lookups, LinkHealth worstHealth, long nowNanos) {
    for (KeyLookup lookup : lookups) {
      ReaderSet readers = selectReaderSet(call, lookup, nowNanos);
      if (selectHealthiest(call, readers, worstHealth, nowNanos).length > 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the cheapest healthy reader of the key with the fewest readers, if it reads every key.
   * The set cover would choose it too, but only after visiting all links.
   */
  private @Nullable NodeLink findLinkForAll(KeyLookup[] lookups, long nowNanos) {
    ReaderSet fewest = lookups[0].readers;
    for (KeyLookup lookup : lookups) {
      if (lookup.readers.links.length < fewest.links.length) {
        fewest = lookup.readers;
      }
    }
    NodeLink best = null;
    int bestCost = Integer.MAX_VALUE;
    for (int i = 0, end = fewest.findSubsetEnd(subsetSize); i < end; i++) {
      NodeLink link = fewest.links[i];
      int cost = link.cost.getCost();
      if (cost < bestCost && link.getHealth(nowNanos) == LinkHealth.HEALTHY) {
        best = link;
        bestCost = cost;
      }
    }
    if (best == null) {
      return null;
    }
    for (KeyLookup lookup : lookups) {
      if (!lookup.readers.contains(best)) {
        return null;
      }
    }
    if (fewest.links.length > 1) {
      balancer.recordRead(fewest, best, nowNanos);
    }
    return best;
  }

  /**
   * Returns the key's cells, the reserve or the voters of a delayed shard. A late or overloaded
   * replica is no reason for the voters, whose overload would make every replica refuse reads.
   */
  private ReaderSet selectReaderSet(ReadCall call, KeyLookup lookup, long nowNanos) {
    ReaderSet first = call.getPlan().getReaderSet(lookup);
    ReaderSet replicas =
        first.fallback == null ? first : selectBetter(call, first, first.fallback, nowNanos);
    ReaderSet voters = call.getPlan().getShard(lookup).voters;
    return voters == null || mayAnswer(call, first, nowNanos) || voterBackoff.isPaused(nowNanos)
        ? replicas
        : selectBetter(call, replicas, voters, nowNanos);
  }

  /** Returns {@code fallback} if all {@code readers} are tried or suspect, and it is better. */
  private ReaderSet selectBetter(
      ReadCall call, ReaderSet readers, ReaderSet fallback, long nowNanos) {
    LinkHealth health = findBestHealth(call, readers, nowNanos);
    return !health.isBetterThan(LinkHealth.TRIED)
            && findBestHealth(call, fallback, nowNanos).isBetterThan(health)
        ? fallback
        : readers;
  }

  /** Returns whether the subset of {@code readers} or of their fallback may yet answer the call. */
  private boolean mayAnswer(ReadCall call, ReaderSet readers, long nowNanos) {
    for (int i = 0, end = readers.findSubsetEnd(subsetSize); i < end; i++) {
      if (!readers.links[i].health.isUnresponsive(nowNanos)
          && !call.wasRefusedBy(readers.links[i])) {
        return true;
      }
    }
    return readers.fallback != null && mayAnswer(call, readers.fallback, nowNanos);
  }

  private LinkHealth findBestHealth(ReadCall call, ReaderSet readers, long nowNanos) {
    NodeLink[] links = selectHealthiest(call, readers, LinkHealth.UNUSABLE, nowNanos);
    return links.length == 0 ? LinkHealth.UNUSABLE : getHealth(call, links[0], nowNanos);
  }

  private NodeLink[] selectHealthiest(
      ReadCall call, ReaderSet readers, LinkHealth worstHealth, long nowNanos) {
    NodeLink[] healthiest = new NodeLink[readers.findSubsetEnd(subsetSize)];
    LinkHealth bestHealth = worstHealth;
    int count = 0;
    for (int i = 0; i < healthiest.length; i++) {
      LinkHealth health = getHealth(call, readers.links[i], nowNanos);
      if (health.isBetterThan(bestHealth)) {
        bestHealth = health;
        count = 0;
      }
      if (health == bestHealth) {
        healthiest[count++] = readers.links[i];
      }
    }
    return count == healthiest.length ? healthiest : Arrays.copyOf(healthiest, count);
  }

  private static LinkHealth getHealth(ReadCall call, NodeLink link, long nowNanos) {
    LinkHealth health = link.getHealth(nowNanos);
    return health.isBetterThan(LinkHealth.TRIED) && call.hasTried(link) ? LinkHealth.TRIED : health;
  }

  /**
   * Returns the candidate of the most keys. Keys with twice as many readers as the others do not
   * count, because the node of another key probably reads them too.
   */
  private NodeLink chooseLink(KeyLookup[] lookups, int lookupCount) {
    int maxReaderCount = Integer.MAX_VALUE;
    for (int i = 0; i < lookupCount; i++) {
      maxReaderCount = Math.min(maxReaderCount, lookups[i].readers.links.length);
    }
    maxReaderCount = 2 * Math.max(maxReaderCount, subsetSize) - 1;
    NodeLink best = lookups[0].candidates[0];
    int bestCount = 0;
    for (int i = 0; i < lookupCount; i++) {
      if (lookups[i].readers.links.length > maxReaderCount) {
        continue;
      }
      for (NodeLink link : lookups[i].candidates) {
        if (link.index >= coverCounts.length) {
          coverCounts = Arrays.copyOf(coverCounts, 2 * link.index + 1);
        }
        int count = ++coverCounts[link.index];
        if (count > bestCount
            || (count == bestCount && link.cost.getCost() < best.cost.getCost())) {
          best = link;
          bestCount = count;
        }
      }
    }
    Arrays.fill(coverCounts, 0);
    return best;
  }
}
