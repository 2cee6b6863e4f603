package dev.genlock.registry.membership;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Chooses the lease delegates, and edits their terms in the image. */
public final class DelegateTerms {
  private DelegateTerms() {}

  /**
   * Returns up to five live processes that are not draining, spread evenly over the zones. It
   * prefers the present members.
   */
  public static List<DelegateTerm.Member> chooseMembers(ClusterImage image, int replicationFactor) {
    DelegateTerm current = image.getDelegateTerm();
    List<NodeInfo> candidates = new ArrayList<>(image.nodes().values());
    candidates.removeIf(node -> !node.live() || node.draining());
    // The loss of a sole delegate blocks all failovers, so only a sole store node may be one.
    if (candidates.size() == 1 && (image.nodes().size() > 1 || replicationFactor > 1)) {
      return List.of();
    }
    Map<String, Integer> countsByZone = new HashMap<>();
    Comparator<NodeInfo> preference =
        Comparator.<NodeInfo>comparingInt(node -> countsByZone.getOrDefault(node.zone(), 0))
            .thenComparing(
                node -> !current.hasMember(new Roster.Reader(node.id(), node.incarnation())));
    List<DelegateTerm.Member> members = new ArrayList<>();
    while (!candidates.isEmpty() && members.size() < DelegateTerm.MAX_MEMBER_COUNT) {
      NodeInfo node = candidates.stream().min(preference).orElseThrow();
      candidates.remove(node);
      countsByZone.merge(node.zone(), 1, Integer::sum);
      members.add(new DelegateTerm.Member(node.id(), node.incarnation(), false));
    }
    members.sort(Comparator.comparing(DelegateTerm.Member::nodeId));
    return members;
  }

  /**
   * Starts a term, unless one of {@code members} has failed or restarted since it was chosen. It
   * also removes the terms whose successor began at or before {@code fencedEpoch}.
   */
  public static void startTerm(
      ImageEditor editor, List<DelegateTerm.Member> members, long fencedEpoch) {
    ClusterImage image = editor.toImage();
    if (members.stream().allMatch(member -> image.isLive(member.toProcess()))) {
      image.delegateTerms().keySet().stream()
          .filter(epoch -> !image.listUnfencedTerms(fencedEpoch).containsKey(epoch))
          .forEach(editor.delegateTerms::remove);

      editor.delegateTerms.put(new DelegateTerm(editor.getNextEpoch(), members));
    }
  }

  /** Records an operator's statement that the processes of a node which are not live have ended. */
  public static void confirmStopped(ImageEditor editor, String nodeId) {
    ClusterImage image = editor.toImage();
    List<DelegateTerm.Member> members =
        image.delegateTerms().values().stream()
            .flatMap(term -> term.members().stream())
            .filter(member -> member.nodeId().equals(nodeId))
            .toList();
    if (members.isEmpty() && !image.nodes().containsKey(nodeId)) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "store node " + GenlockException.formatValue(nodeId) + " does not exist");
    }
    if (image.isLive(nodeId) && members.stream().allMatch(m -> image.isLive(m.toProcess()))) {
      throw new GenlockException(
          ErrorCode.CONFLICT, "store node %s is live; stop it first".formatted(nodeId));
    }
    markStopped(editor, member -> members.contains(member) && !image.isLive(member.toProcess()));
  }

  /**
   * Marks the failed processes of a shard's voters as stopped, because an operator who recovers the
   * shard without them has declared them lost.
   */
  public static void markVotersStopped(ImageEditor editor, int shardId) {
    ClusterImage image = editor.toImage();
    Roster roster = image.rosters().get(shardId);
    markStopped(
        editor,
        member ->
            roster != null
                && roster.findVoter(member.nodeId()) != null
                && !image.isLive(member.toProcess()));
  }

  static void markStopped(ImageEditor editor, Predicate<DelegateTerm.Member> hasStopped) {
    for (DelegateTerm term : editor.delegateTerms.getAll().values()) {
      editor.delegateTerms.put(
          new DelegateTerm(
              term.firstEpoch(),
              term.members().stream()
                  .map(
                      member ->
                          hasStopped.test(member)
                              ? new DelegateTerm.Member(member.nodeId(), member.incarnation(), true)
                              : member)
                  .toList()));
    }
  }
}
