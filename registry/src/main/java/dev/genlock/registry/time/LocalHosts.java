package dev.genlock.registry.time;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.NodeInfo;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the hosts in the nodes' addresses that are this machine, as those of containers are. The
 * leader saves them, so that a start does not wait for the clock of a node that shares its own.
 *
 * @param savedHosts hosts that shared one machine when their clocks were last read
 */
public record LocalHosts(
    String ownHost,
    List<Address> registryAddresses,
    Collection<NodeInfo> storeNodes,
    List<String> savedHosts) {
  /** Returns the hosts that are not known to be this machine. */
  public List<String> listOtherHosts() {
    SortedSet<String> hosts = collectAllHosts();
    hosts.removeAll(collectKnownHosts());
    return List.copyOf(hosts);
  }

  /** Returns the next value of {@link #savedHosts}, which is empty rather than one host. */
  public List<String> listCurrentHosts(ClusterClock clock) {
    Set<String> localHosts = collectKnownHosts();
    Set<String> remoteHosts = new HashSet<>();
    Map<String, Boolean> isLocalByAddress = clock.mapLocalRegistryNodes();
    for (Address address : registryAddresses) {
      Boolean isLocal = isLocalByAddress.get(address.toString());
      if (isLocal != null) {
        (isLocal ? localHosts : remoteHosts).add(address.host());
      }
    }
    Map<String, Boolean> isLocalByNodeId = clock.mapLocalStoreNodes();
    for (NodeInfo node : storeNodes) {
      Boolean isLocal = isLocalByNodeId.get(node.id());
      if (isLocal != null) {
        (isLocal ? localHosts : remoteHosts).add(node.peerAddress().host());
      }
    }
    localHosts.removeAll(remoteHosts);
    SortedSet<String> hosts = collectAllHosts();
    hosts.retainAll(localHosts);
    return hosts.size() > 1 ? List.copyOf(hosts) : List.of();
  }

  private Set<String> collectKnownHosts() {
    return new HashSet<>(savedHosts.contains(ownHost) ? savedHosts : List.of(ownHost));
  }

  private SortedSet<String> collectAllHosts() {
    SortedSet<String> hosts = new TreeSet<>();
    Stream.concat(registryAddresses.stream(), storeNodes.stream().map(NodeInfo::peerAddress))
        .forEach(address -> hosts.add(address.host()));
    return hosts;
  }
}
