package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members of one shard. Lists are sorted by node id.
 *
 * @param version grows with every change, including a change of {@code target}
 * @param term grows with every change of primary, and when cold recovery starts or ends
 * @param primary a member of {@code durable} and, unless {@code recovering}, of {@code readers}
 * @param recovering true during cold recovery: {@code readers} is empty, and {@code primary} only
 *     finds the highest log
 * @param durable the node ids of the voters that each commit waits for on disk; at least a majority
 * @param readers the processes that each commit waits for in memory, and that may answer reads
 *     while their nodes are live
 * @param departing removed readers that may still hold a lease; commits wait for them too
 * @param target where the placement wants the shard; the primary moves the roster towards it
 * @param forcedRecoveryEpoch the epoch of the last recovery that may have lost committed entries,
 *     or 0
 * @param delayedReaders null unless the shard is delayed, which never changes. The target's caches
 *     are then delayed replicas, for which no commit waits, and this lists those that clients use.
 * @param recoveryStart null unless a recovery of release 0.4.1 or later may have lost entries
 */
public record Roster(
    int shardId,
    int keyspaceId,
    long version,
    long term,
    String primary,
    boolean recovering,
    List<Voter> voters,
    List<String> durable,
    List<Reader> readers,
    List<Departing> departing,
    Target target,
    long forcedRecoveryEpoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Reader> delayedReaders,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RecoveryStart recoveryStart) {

  /** Creates the roster of a shard that is not delayed and has lost no entry. */
  public Roster(
      int shardId,
      int keyspaceId,
      long version,
      long term,
      String primary,
      boolean recovering,
      List<Voter> voters,
      List<String> durable,
      List<Reader> readers,
      List<Departing> departing,
      Target target) {
    this(
        shardId,
        keyspaceId,
        version,
        term,
        primary,
        recovering,
        voters,
        durable,
        readers,
        departing,
        target,
        0,
        null,
        null);
  }

  public static final Comparator<Reader> READER_ORDER = Comparator.comparing(Reader::nodeId);
  static final Comparator<Departing> DEPARTING_ORDER =
      Comparator.comparing(Departing::nodeId).thenComparingLong(Departing::incarnation);

  /** Sorts the lists of members, so that they can be searched and merged. */
  public Roster {
    durable = sortIfNeeded(durable, Comparator.naturalOrder());
    readers = sortIfNeeded(readers, READER_ORDER);
    departing = sortIfNeeded(departing, DEPARTING_ORDER);
    delayedReaders = delayedReaders == null ? null : sortIfNeeded(delayedReaders, READER_ORDER);
  }

  /** A replica with a disk. */
  public record Voter(String nodeId, String diskId) {}

  /** One process of a node. */
  public record Reader(String nodeId, long incarnation) {}

  /** A reader that was removed at {@code epoch}. */
  public record Departing(String nodeId, long incarnation, long epoch) {}

  /**
   * Where the log continues after a forced recovery.
   *
   * @param term the recovery's own, which is above that of every discarded entry
   * @param index the last index of the replica that the recovery has chosen
   */
  public record RecoveryStart(long term, long index) {}

  /** The desired members by node id. {@code caches} and {@code voters} are disjoint. */
  public record Target(String primary, List<String> voters, List<String> caches) {
    public Target {
      caches = sortIfNeeded(caches, Comparator.naturalOrder());
    }

    public boolean contains(String nodeId) {
      return voters.contains(nodeId) || hasCache(nodeId);
    }

    public boolean hasCache(String nodeId) {
      return Collections.binarySearch(caches, nodeId) >= 0;
    }

    public Target withCaches(List<String> newCaches) {
      return new Target(primary, voters, newCaches);
    }
  }

  public boolean isDelayed() {
    return delayedReaders != null;
  }

  public List<Reader> listDelayedReaders() {
    return delayedReaders == null ? List.of() : delayedReaders;
  }

  public boolean hasDelayedReader(String nodeId) {
    return Collections.binarySearch(listDelayedReaders(), new Reader(nodeId, 0), READER_ORDER) >= 0;
  }

  /** Returns the readers that clients use. The voters of a delayed shard answer only slowly. */
  public List<Reader> listServingReaders() {
    return listDelayedReaders().isEmpty() ? readers : listDelayedReaders();
  }

  /** Returns the target's caches for which commits wait. */
  public List<String> listSynchronousCaches() {
    return isDelayed() ? List.of() : target.caches();
  }

  public boolean hasSynchronousCache(String nodeId) {
    return !isDelayed() && target.hasCache(nodeId);
  }

  /** Returns whether the target names the node, and it answers no reads yet. */
  public boolean isJoining(String nodeId) {
    return target.contains(nodeId) && findReader(nodeId) == null && !hasDelayedReader(nodeId);
  }

  /**
   * Returns whether a durable member's log, which ends as given, cannot continue the last forced
   * recovery: it may hold discarded entries, or lack those that the recovery has kept. The chosen
   * replica stays the only voter until an entry of a later term has committed.
   */
  public boolean precedesRecovery(long lastTerm, long lastIndex) {
    return recoveryStart != null
        && lastTerm < recoveryStart.term
        && (voters.size() > 1 || lastIndex < recoveryStart.index);
  }

  public int getMajority() {
    return voters.size() / 2 + 1;
  }

  public @Nullable Voter findVoter(String nodeId) {
    for (Voter voter : voters) {
      if (voter.nodeId().equals(nodeId)) {
        return voter;
      }
    }
    return null;
  }

  /** Returns the process of the node that is a reader. */
  public @Nullable Reader findReader(String nodeId) {
    int index = Collections.binarySearch(readers, new Reader(nodeId, 0), READER_ORDER);
    return index < 0 ? null : readers.get(index);
  }

  public boolean hasReader(String nodeId, long incarnation) {
    Reader reader = findReader(nodeId);
    return reader != null && reader.incarnation() == incarnation;
  }

  public boolean hasDeparting(String nodeId, long incarnation) {
    return Collections.binarySearch(
            departing, new Departing(nodeId, incarnation, 0), DEPARTING_ORDER)
        >= 0;
  }

  Roster withMembers(
      long newVersion,
      List<Reader> newReaders,
      List<Departing> newDeparting,
      List<String> newCaches,
      List<String> newDurable,
      List<Reader> newDelayedReaders) {
    return new Roster(
        shardId,
        keyspaceId,
        newVersion,
        term,
        primary,
        recovering,
        voters,
        newDurable,
        newReaders,
        newDeparting,
        target.withCaches(newCaches),
        forcedRecoveryEpoch,
        isDelayed() ? newDelayedReaders : null,
        recoveryStart);
  }

  private static <T> List<T> sortIfNeeded(List<T> elements, Comparator<T> order) {
    for (int index = 1; index < elements.size(); index++) {
      if (order.compare(elements.get(index - 1), elements.get(index)) > 0) {
        return elements.stream().sorted(order).toList();
      }
    }
    return List.copyOf(elements);
  }
}
