package dev.genlock.launcher.cluster;

import dev.genlock.core.image.Address;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The fixed identity, ports and files of one node of a local cluster.
 *
 * @param number counts from 1 within the role
 */
public record LocalNode(
    NodeRole role,
    int number,
    int basePort,
    Path clusterDirectory,
    NodeHosts hosts,
    boolean secure) {
  private static final int ZONE_COUNT = 3;
  private static final int PORTS_PER_NODE = 3;

  /** Returns an id such as {@code store-2}. */
  public String getId() {
    return role + "-" + number;
  }

  public String getZone() {
    return "zone-" + ((number - 1) % ZONE_COUNT + 1);
  }

  public Path getDataDirectory() {
    return clusterDirectory.resolve(getId());
  }

  public Path getLogFile() {
    return clusterDirectory.resolve("logs").resolve(getId() + ".log");
  }

  /** Returns the client port of a store, the service port of a registry, or the gateway's port. */
  public Address getAddress() {
    return new Address(
        hosts.getHost(getId()), basePort + role.getPortOffset() + (number - 1) * PORTS_PER_NODE);
  }

  /** Returns the HTTP root under which the node serves {@code /metrics} and {@code /health}. */
  public URI getMetricsUrl() {
    return URI.create(
        (secure ? "https://" : "http://")
            + new Address(hosts.getHost(getId()), getPorts().getLast()));
  }

  /** Returns the node's process if it is running. */
  public Optional<ProcessHandle> findProcess() {
    return PidFile.findProcess(getPidFile());
  }

  Path getPidFile() {
    return clusterDirectory.resolve("run").resolve(getId() + ".pid");
  }

  /** Returns the port of {@link #getAddress}, then the peer and metrics ports, if any. */
  List<Integer> getPorts() {
    int port = getAddress().port();
    return role == NodeRole.GATEWAY ? List.of(port) : List.of(port, port + 1, port + 2);
  }
}
