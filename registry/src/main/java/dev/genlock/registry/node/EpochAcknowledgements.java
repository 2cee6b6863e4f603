package dev.genlock.registry.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.state.Command;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The epochs before which store processes no longer read. Such a statement stays true, and makes it
 * needless to wait for that process's lease. Without one, the fence time applies.
 */
final class EpochAcknowledgements {
  private final Map<String, NodeMessage.EpochAcknowledgement> newestByNodeId = new HashMap<>();
  private boolean mayClearReaders;

  void record(NodeMessage.EpochAcknowledgement message) {
    newestByNodeId.merge(
        message.nodeId(), message, (known, added) -> added.epoch() > known.epoch() ? added : known);
    mayClearReaders = true;
  }

  /** Returns whether {@code process} reads only what it may read at {@code epoch} or later. */
  boolean hasAcknowledged(Roster.Reader process, long epoch) {
    return getEpoch(process) >= epoch;
  }

  /** Returns a command that clears at least one departing reader, or null if there is none. */
  Command.@Nullable ClearFailedReaders createClearCommand(ClusterImage image) {
    if (!mayClearReaders) {
      return null;
    }
    Set<Roster.Reader> processes = new LinkedHashSet<>();
    for (Roster roster : image.rosters().values()) {
      for (Roster.Departing member : roster.departing()) {
        Roster.Reader process = new Roster.Reader(member.nodeId(), member.incarnation());
        if (hasAcknowledged(process, member.epoch())) {
          processes.add(process);
        }
      }
    }
    mayClearReaders = !processes.isEmpty();
    return processes.isEmpty()
        ? null
        : new Command.ClearFailedReaders(
            processes.stream().mapToLong(this::getEpoch).min().orElseThrow(),
            List.copyOf(processes));
  }

  private long getEpoch(Roster.Reader process) {
    NodeMessage.EpochAcknowledgement newest = newestByNodeId.get(process.nodeId());
    return newest != null && newest.incarnation() == process.incarnation() ? newest.epoch() : 0;
  }
}
