package dev.genlock.registry.membership;

import dev.genlock.core.image.NodeInfo;
import org.jspecify.annotations.Nullable;

/** One process of a store node. */
public record ProcessRef(String nodeId, long incarnation) {
  public static ProcessRef of(NodeInfo node) {
    return new ProcessRef(node.id(), node.incarnation());
  }

  public boolean matches(@Nullable NodeInfo node) {
    return node != null && node.incarnation() == incarnation && node.id().equals(nodeId);
  }
}
