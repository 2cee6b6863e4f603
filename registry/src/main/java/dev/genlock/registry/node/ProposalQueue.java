package dev.genlock.registry.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.roster.RosterEdit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The proposals of primaries that wait for the next command. Those that only add caches wait a
 * little for the other shards that those nodes are joining, so that a node joins all its shards in
 * one epoch instead of one for each.
 */
final class ProposalQueue {
  private static final long CACHE_COLLECTION_NANOS = 500_000_000L;

  private record Entry(RosterEdit edit, long dueNanos) {}

  private final Map<Integer, Entry> entriesByShardId = new TreeMap<>();

  /** Ignores a proposal that is outdated or waiting already. */
  void add(NodeMessage.ProposeRoster proposal, ClusterImage image, long nowNanos) {
    Roster roster = image.rosters().get(proposal.shardId());
    if (roster == null || roster.version() != proposal.expectedVersion()) {
      return;
    }
    RosterEdit edit = RosterEdit.fromProposal(proposal, roster);
    entriesByShardId.merge(
        edit.shardId(),
        new Entry(edit, nowNanos + (edit.onlyAddsCaches(roster) ? CACHE_COLLECTION_NANOS : 0)),
        (waiting, added) -> waiting.edit.equals(edit) ? waiting : added);
  }

  /** Removes and returns up to {@code maxCount} proposals once any is due, and else none. */
  List<RosterEdit> takeBatch(ClusterImage image, int maxCount, long nowNanos) {
    entriesByShardId.values().removeIf(entry -> !isCurrent(entry.edit, image));
    if (entriesByShardId.values().stream().allMatch(entry -> nowNanos - entry.dueNanos < 0)
        && expectsMoreProposals(image)) {
      return List.of();
    }
    List<RosterEdit> batch =
        entriesByShardId.values().stream().limit(maxCount).map(Entry::edit).toList();
    batch.forEach(edit -> entriesByShardId.remove(edit.shardId()));
    return batch;
  }

  private boolean expectsMoreProposals(ClusterImage image) {
    Set<String> joiningIds = new HashSet<>();
    entriesByShardId
        .values()
        .forEach(
            entry ->
                entry.edit.readers().added().forEach(reader -> joiningIds.add(reader.nodeId())));
    return !joiningIds.isEmpty()
        && image.rosters().values().stream()
            .filter(
                roster ->
                    !roster.listSynchronousCaches().isEmpty()
                        && !entriesByShardId.containsKey(roster.shardId()))
            .anyMatch(
                roster ->
                    joiningIds.stream()
                        .anyMatch(
                            id -> roster.target().hasCache(id) && roster.findReader(id) == null));
  }

  private static boolean isCurrent(RosterEdit edit, ClusterImage image) {
    Roster roster = image.rosters().get(edit.shardId());
    return roster != null && roster.version() == edit.expectedVersion();
  }
}
