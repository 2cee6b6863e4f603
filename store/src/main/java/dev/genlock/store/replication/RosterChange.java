package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage.ProposeRoster;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes the next step from a roster towards its target. */
final class RosterChange {
  private final Roster roster;
  private final Roster.Target target;
  private final Predicate<String> isLive;
  private final UnaryOperator<String> getZone;
  private final TreeMap<String, Roster.Voter> voters = new TreeMap<>();
  private final TreeMap<String, Roster.Reader> readers = new TreeMap<>();
  private final TreeSet<String> durable;

  /** A process that holds the whole log and that commits already wait for. */
  record Joiner(Roster.Reader process, String diskId, ReplicaKind kind) {}

  private RosterChange(Roster roster, Predicate<String> isLive, UnaryOperator<String> getZone) {
    this.roster = roster;
    this.isLive = isLive;
    this.getZone = getZone;
    target = roster.target();
    durable = new TreeSet<>(roster.durable());
    roster.voters().forEach(voter -> voters.put(voter.nodeId(), voter));
    roster.readers().forEach(reader -> readers.put(reader.nodeId(), reader));
  }

  /**
   * Returns the proposal, or null if nothing can change now.
   *
   * @param mayHandOver whether the target's primary may take over from one that could stay
   */
  static @Nullable ProposeRoster propose(
      Roster roster,
      Predicate<String> isLive,
      UnaryOperator<String> getZone,
      List<Joiner> joiners,
      boolean mayHandOver) {
    RosterChange change = new RosterChange(roster, isLive, getZone);
    joiners.forEach(change::addJoiner);
    change.removeSurplusMembers();
    return change.toProposal(mayHandOver && joiners.isEmpty());
  }

  private void addJoiner(Joiner joiner) {
    String nodeId = joiner.process.nodeId();
    if (voters.containsKey(nodeId) || target.voters().contains(nodeId)) {
      if (joiner.kind != ReplicaKind.VOTER) {
        return;
      }
      voters.put(nodeId, new Roster.Voter(nodeId, joiner.diskId));
      durable.add(nodeId);
    }
    readers.put(nodeId, joiner.process);
  }

  private void removeSurplusMembers() {
    // Voters without the data go first, then those that share a zone, so that a move never puts a
    // majority into one zone. Among equals the primary goes last.
    while (voters.size() > target.voters().size()) {
      String nodeId =
          voters.keySet().stream()
              .filter(id -> !target.voters().contains(id))
              .min(
                  Comparator.<String, Boolean>comparing(this::isLiveReader)
                      .thenComparingLong(id -> -countVotersInZone(getZone.apply(id)))
                      .thenComparing(roster.primary()::equals))
              .orElseThrow();
      voters.remove(nodeId);
      durable.remove(nodeId);
    }
    // This also removes a cache that must become a voter. It joins again with the archives.
    readers.keySet().removeIf(id -> !voters.containsKey(id) && !roster.hasSynchronousCache(id));
  }

  private @Nullable ProposeRoster toProposal(boolean mayHandOver) {
    List<String> candidates = durable.stream().filter(this::isLiveReader).toList();
    if (candidates.isEmpty() || durable.size() <= voters.size() / 2) {
      return null;
    }
    String primary = roster.primary();
    boolean mustHandOver = !candidates.contains(primary);
    if ((mayHandOver || mustHandOver) && candidates.contains(target.primary())) {
      primary = target.primary();
    } else if (mustHandOver) {
      primary =
          Collections.min(candidates, Comparator.comparing(id -> !target.voters().contains(id)));
    }
    boolean unchanged =
        primary.equals(roster.primary())
            && hasSameElements(voters.values(), roster.voters())
            && hasSameElements(durable, roster.durable())
            && hasSameElements(readers.values(), roster.readers());
    return unchanged
        ? null
        : new ProposeRoster(
            roster.shardId(),
            roster.version(),
            primary,
            List.copyOf(voters.values()),
            List.copyOf(durable),
            List.copyOf(readers.values()));
  }

  private long countVotersInZone(String zone) {
    return voters.keySet().stream().map(getZone).filter(zone::equals).count();
  }

  private boolean isLiveReader(String nodeId) {
    return readers.containsKey(nodeId) && isLive.test(nodeId);
  }

  private static <T> boolean hasSameElements(Collection<T> first, Collection<T> second) {
    return first.size() == second.size() && new HashSet<>(first).containsAll(second);
  }
}
