package dev.genlock.registry.membership;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The links between store nodes that have stalled for long, which show who is cut off. */
final class StalledLinks {
  private final Map<String, Set<String>> stalledPeersByNodeId = new HashMap<>();

  void addLink(String firstId, String secondId) {
    connectNodes(stalledPeersByNodeId, firstId, secondId);
  }

  /** Returns the nodes that have lost three quarters of the peers that they replicate with. */
  List<String> findCutOffNodes(ClusterImage image) {
    if (stalledPeersByNodeId.isEmpty()) {
      return List.of();
    }
    Map<String, Set<String>> peersByNodeId = new HashMap<>();
    for (Roster roster : image.rosters().values()) {
      for (Roster.Reader reader : roster.readers()) {
        connectNodes(peersByNodeId, roster.primary(), reader.nodeId());
      }
    }
    return stalledPeersByNodeId.entrySet().stream()
        .filter(
            entry ->
                4 * entry.getValue().size()
                    >= 3 * peersByNodeId.getOrDefault(entry.getKey(), Set.of()).size())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static void connectNodes(
      Map<String, Set<String>> graph, String firstId, String secondId) {
    if (!firstId.equals(secondId)) {
      graph.computeIfAbsent(firstId, _ -> new HashSet<>()).add(secondId);
      graph.computeIfAbsent(secondId, _ -> new HashSet<>()).add(firstId);
    }
  }
}
