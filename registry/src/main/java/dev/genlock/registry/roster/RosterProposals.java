package dev.genlock.registry.roster;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates and applies the compare-and-set proposals of primaries, within one command. */
public final class RosterProposals {
  private static final Logger LOG = LoggerFactory.getLogger(RosterProposals.class);

  private final ImageEditor editor;
  private final int replicationFactor;
  private final MemberHealth health;
  private final RosterRepair repair;

  public RosterProposals(ImageEditor editor, int replicationFactor) {
    this.editor = editor;
    this.replicationFactor = replicationFactor;
    this.health = new MemberHealth(editor.nodes.getAll());
    this.repair = new RosterRepair(editor);
  }

  /** As {@link #apply(NodeMessage.ProposeRoster)}. */
  public void applyEdit(RosterEdit edit) {
    Roster roster = editor.rosters.find(edit.shardId());
    if (roster != null) {
      apply(edit.toProposal(roster));
    }
  }

  /** Raises the version if it matches, and changes the members if they are also valid. */
  public void apply(NodeMessage.ProposeRoster proposal) {
    Roster roster = editor.rosters.find(proposal.shardId());
    if (roster == null || roster.version() != proposal.expectedVersion()) {
      return;
    }
    RosterDraft draft = new RosterDraft(roster);
    String violation = findViolation(roster, proposal);
    if (violation != null) {
      LOG.warn("Rejected {} because {}", RosterEdit.fromProposal(proposal, roster), violation);
      editor.rosters.put(draft.build());
      return;
    }
    draft.voters.clear();
    draft.voters.addAll(proposal.voters());
    draft.durable.clear();
    draft.durable.addAll(proposal.durable());
    draft.setReaders(proposal.readers(), editor.getNextEpoch());
    if (roster.recovering() || !proposal.primary().equals(roster.primary())) {
      draft.startTerm(proposal.primary(), false);
    }
    editor.rosters.put(repair.repair(draft.build(), false));
  }

  private @Nullable String findViolation(Roster roster, NodeMessage.ProposeRoster proposal) {
    List<String> voterIds = proposal.voters().stream().map(Roster.Voter::nodeId).toList();
    List<String> readerIds = proposal.readers().stream().map(Roster.Reader::nodeId).toList();
    if (hasDuplicate(voterIds) || hasDuplicate(readerIds) || hasDuplicate(proposal.durable())) {
      return "a node is listed twice";
    }
    if (voterIds.size() < Math.min(replicationFactor, roster.voters().size())) {
      return "it has fewer voters than the replication factor " + replicationFactor;
    }
    if (!voterIds.containsAll(proposal.durable())
        || proposal.durable().size() <= voterIds.size() / 2) {
      return "durable is not a majority of the voters";
    }
    if (!proposal.durable().contains(proposal.primary())
        || !readerIds.contains(proposal.primary())) {
      return "the primary is not in both durable and readers";
    }
    if (roster.recovering()) {
      if (readerIds.size() != 1 || !roster.durable().contains(proposal.primary())) {
        return "recovery must end with one durable member as the only reader";
      }
    } else if (!health.findPrimaryCandidates(roster).contains(roster.primary())) {
      return "the shard has no live primary";
    }
    for (Roster.Reader reader : proposal.readers()) {
      if (!roster.hasReader(reader.nodeId(), reader.incarnation()) && !health.isCurrent(reader)) {
        return reader + " is not the current process of a live node";
      }
    }
    for (Roster.Voter voter : proposal.voters()) {
      String nodeId = voter.nodeId();
      boolean mustBeCurrent =
          !roster.voters().contains(voter)
              || nodeId.equals(proposal.primary())
              || (proposal.durable().contains(nodeId) && !roster.durable().contains(nodeId));
      if (mustBeCurrent && !health.isCurrent(voter)) {
        return voter + " is not the current disk of a live node";
      }
    }
    return null;
  }

  private static boolean hasDuplicate(List<String> nodeIds) {
    return new HashSet<>(nodeIds).size() != nodeIds.size();
  }
}
