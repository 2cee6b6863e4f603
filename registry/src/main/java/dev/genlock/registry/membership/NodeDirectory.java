package dev.genlock.registry.membership;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.roster.RosterRepair;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The replicated record of store node processes, and the commands that change the nodes.
 *
 * @param processIds the most recently registered ones of each node, the current one last
 * @param capabilities those of each node's current process, unless release 0.1.0 registered it
 */
public record NodeDirectory(
    PSortedMap<String, List<Long>> processIds, PSortedMap<String, NodeCapabilities> capabilities) {
  public static final NodeDirectory EMPTY = new NodeDirectory(TreePMap.empty(), TreePMap.empty());

  /** The limit on the store nodes of one cluster. */
  public static final int MAX_NODE_COUNT = 4096;

  private static final int RETAINED_PROCESS_COUNT = 8;

  /** Returns the smallest heap that any of the nodes has reported. */
  public long getMinHeapBytes(Collection<String> nodeIds) {
    return nodeIds.stream()
        .map(capabilities::get)
        .filter(Objects::nonNull)
        .mapToLong(NodeCapabilities::heapBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns true if the process was registered, even if another has superseded it since. */
  public boolean wasRegistered(NodeMessage.Register request) {
    return processIds.getOrDefault(request.nodeId(), List.of()).contains(request.processId());
  }

  public boolean isCurrent(NodeMessage.Register request) {
    List<Long> ids = processIds.get(request.nodeId());
    return ids != null && ids.getLast() == request.processId();
  }

  /**
   * Returns the directory with the new processes of {@code requests}, one for each node. A node
   * that is live is skipped: its previous process is declared failed first, together with all
   * others that failed at the same time.
   */
  public NodeDirectory register(ImageEditor editor, List<NodeMessage.Register> requests) {
    PSortedMap<String, List<Long>> newProcessIds = processIds;
    PSortedMap<String, NodeCapabilities> newCapabilities = capabilities;
    Set<String> registeredIds = new HashSet<>();
    for (NodeMessage.Register request : requests) {
      NodeInfo previous = editor.nodes.find(request.nodeId());
      NodeCapabilities reported = request.capabilities();
      if (wasRegistered(request)
          || (previous != null && previous.live())
          || (reported != null
              && !reported.clusterVersions().contains(editor.getClusterVersion()))) {
        continue;
      }
      if (reported != null) {
        newCapabilities = newCapabilities.plus(request.nodeId(), reported);
      }
      // A service manager restarts a removed node, which the operator is about to stop for good.
      boolean wasRemoved =
          previous == null
              && request.clusterId() != null
              && processIds.containsKey(request.nodeId());
      List<Long> ids = new ArrayList<>(processIds.getOrDefault(request.nodeId(), List.of()));
      ids.add(request.processId());
      if (ids.size() > RETAINED_PROCESS_COUNT) {
        ids.removeFirst();
      }
      newProcessIds = newProcessIds.plus(request.nodeId(), ids);
      registeredIds.add(request.nodeId());
      if (previous != null && previous.diskId().equals(request.diskId())) {
        // The new process holds the lock of the directory that the previous one held.
        Roster.Reader ended = new Roster.Reader(previous.id(), previous.incarnation());
        DelegateTerms.markStopped(editor, member -> member.toProcess().equals(ended));
      }
      editor.nodes.put(
          new NodeInfo(
              request.nodeId(),
              editor.getNextEpoch(),
              request.diskId(),
              request.zone(),
              request.clientAddress(),
              request.peerAddress(),
              request.memoryLimitBytes(),
              true,
              wasRemoved || (previous != null && previous.draining())));
    }
    new RosterRepair(editor).repairAll(registeredIds);
    return new NodeDirectory(newProcessIds, newCapabilities);
  }

  /** Refuses unless every store node, live or not, supports {@code version}. */
  public void raiseClusterVersion(ImageEditor editor, int version) {
    for (String nodeId : editor.nodes.getAll().keySet()) {
      NodeCapabilities reported = capabilities.get(nodeId);
      if (version > editor.getClusterVersion()
          && (reported == null || !reported.clusterVersions().contains(version))) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "store node %s does not support cluster version %d".formatted(nodeId, version));
      }
    }
    editor.raiseClusterVersion(version);
  }

  /** Marks processes as failed or live again, ignoring those that were superseded. */
  public static void setLiveness(
      ImageEditor editor, List<ProcessRef> failed, List<ProcessRef> returned) {
    for (ProcessRef process : failed) {
      setLive(editor, process, false);
    }
    Set<String> returnedIds = new HashSet<>();
    for (ProcessRef process : returned) {
      if (setLive(editor, process, true)) {
        returnedIds.add(process.nodeId());
      }
    }
    new RosterRepair(editor).repairAll(returnedIds);
  }

  private static boolean setLive(ImageEditor editor, ProcessRef process, boolean live) {
    NodeInfo node = editor.nodes.find(process.nodeId());
    if (node == null || !process.matches(node) || node.live() == live) {
      return false;
    }
    editor.nodes.put(copyNode(node, live, node.draining()));
    return true;
  }

  /** Refuses to drain a node if fewer than {@code replicationFactor} others could hold replicas. */
  public static void setDraining(
      ImageEditor editor, String nodeId, boolean draining, int replicationFactor) {
    NodeInfo node = getNode(editor, nodeId);
    long remainingCount =
        editor.nodes.getAll().values().stream()
            .filter(other -> other.live() && !other.draining() && !other.id().equals(nodeId))
            .count();
    if (draining && remainingCount < replicationFactor) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "draining node %s would leave %d live store nodes, but each shard needs %d; add a node first"
              .formatted(nodeId, remainingCount, replicationFactor));
    }
    if (draining
        && remainingCount == replicationFactor
        && editor.rosters.getAll().values().stream().anyMatch(Roster::isDelayed)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "draining node %s would leave no node for delayed replicas; add a node, or run 'genlock keyspace pin ID --caches all_nodes' for each delayed keyspace first"
              .formatted(nodeId));
    }
    editor.nodes.put(copyNode(node, node.live(), draining));
  }

  /** Refuses to remove a node that any roster names. */
  public void remove(ImageEditor editor, String nodeId) {
    getNode(editor, nodeId);
    long replicaCount =
        editor.rosters.getAll().values().stream().filter(r -> namesNode(r, nodeId)).count();
    if (replicaCount > 0) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "node %s is still a member of %d shards; drain it and wait for the replicas to move"
              .formatted(nodeId, replicaCount));
    }
    editor.nodes.remove(nodeId);
  }

  private static boolean namesNode(Roster roster, String nodeId) {
    return roster.findVoter(nodeId) != null
        || roster.target().contains(nodeId)
        || roster.readers().stream().anyMatch(reader -> reader.nodeId().equals(nodeId))
        || roster.departing().stream().anyMatch(member -> member.nodeId().equals(nodeId));
  }

  private static NodeInfo getNode(ImageEditor editor, String nodeId) {
    NodeInfo node = editor.nodes.find(nodeId);
    if (node == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "store node " + GenlockException.formatValue(nodeId) + " does not exist");
    }
    return node;
  }

  private static NodeInfo copyNode(NodeInfo node, boolean live, boolean draining) {
    return node.with().live(live).draining(draining).build();
  }
}
