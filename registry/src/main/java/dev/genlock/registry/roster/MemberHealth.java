package dev.genlock.registry.roster;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Judges the members of a roster against the nodes of an image. */
public record MemberHealth(Map<String, NodeInfo> nodes) {
  public boolean isLive(String nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node != null && node.live();
  }

  /** Returns true if {@code reader} is the current process of a live node. */
  public boolean isCurrent(Roster.Reader reader) {
    return isLive(reader.nodeId()) && isNewestProcess(reader);
  }

  /** Returns true if no later process of the node has registered, whether or not it is live. */
  boolean isNewestProcess(Roster.Reader reader) {
    NodeInfo node = nodes.get(reader.nodeId());
    return node != null && node.incarnation() == reader.incarnation();
  }

  /** Returns true if {@code voter} names the current disk of a live node. */
  public boolean isCurrent(Roster.@Nullable Voter voter) {
    NodeInfo node = voter == null ? null : nodes.get(voter.nodeId());
    return voter != null && node != null && node.live() && node.diskId().equals(voter.diskId());
  }

  /** Returns the members of {@code durable} that are live and carry their recorded disk. */
  public List<String> findIntactDurable(Roster roster) {
    return roster.durable().stream().filter(id -> isCurrent(roster.findVoter(id))).toList();
  }

  /** Returns the nodes that hold every committed entry on disk and in their current process. */
  public List<String> findPrimaryCandidates(Roster roster) {
    return roster.durable().stream()
        .filter(
            id -> {
              Roster.Reader reader = roster.findReader(id);
              return reader != null && isCurrent(reader) && isCurrent(roster.findVoter(id));
            })
        .toList();
  }

  /**
   * Returns true if a majority of the voters in {@code roster} are intact durable members. A commit
   * waits for every durable member, so the roster must keep such a majority.
   */
  boolean hasDurableMajority(Roster roster) {
    return findIntactDurable(roster).size() >= roster.getMajority();
  }

  /**
   * Returns whether {@code roster} can continue without any one member of {@code durable}. A cold
   * recovery needs a live majority, but only one recorded disk.
   */
  public boolean canSpareDurableMember(Roster roster) {
    int intactCount = findIntactDurable(roster).size();
    return roster.recovering()
        ? intactCount > 1
            && roster.durable().stream().filter(this::isLive).count() > roster.getMajority()
        : intactCount > roster.getMajority();
  }

  /**
   * Returns whether some shard cannot commit without {@code nodeId}, once {@code absentIds} have
   * left.
   */
  public boolean isRequiredForQuorum(
      String nodeId, Collection<Roster> rosters, Set<String> absentIds) {
    Predicate<String> remains = id -> !id.equals(nodeId) && !absentIds.contains(id);
    for (Roster roster : rosters) {
      if (roster.findVoter(nodeId) != null
          && (findIntactDurable(roster).stream().filter(remains).count() < roster.getMajority()
              || findPrimaryCandidates(roster).stream().noneMatch(remains))) {
        return true;
      }
    }
    return false;
  }
}
