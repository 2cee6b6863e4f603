package dev.genlock.launcher.cluster;

import java.util.List;

/** Where each node of a local cluster runs, such as in a network namespace of its own. */
public interface NodeHosts {
  /** Runs every node on the loopback interface. */
  NodeHosts LOOPBACK = new NodeHosts() {};

  /** Returns the address on which the node listens. Only this machine may be able to reach it. */
  default String getHost(String nodeId) {
    return Ports.HOST;
  }

  /** Returns the words that precede the node's Java command. */
  default List<String> getCommandPrefix(String nodeId) {
    return List.of();
  }
}
