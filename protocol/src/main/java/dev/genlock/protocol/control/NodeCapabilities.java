package dev.genlock.protocol.control;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.VersionRange;

/**
 * What one store or registry process can take part in.
 *
 * @param heapBytes its maximum heap, which bounds the catalog
 */
public record NodeCapabilities(VersionRange clusterVersions, long heapBytes) {
  public static final NodeCapabilities OF_THIS_PROCESS =
      new NodeCapabilities(ClusterVersion.SUPPORTED, Runtime.getRuntime().maxMemory());

  /** Explains why {@code nodeName} cannot be a member at {@code clusterVersion}. */
  public String describeMismatch(String nodeName, int clusterVersion) {
    return "%s supports cluster %s, but the cluster is at version %d; %s"
        .formatted(
            nodeName,
            clusterVersions,
            clusterVersion,
            clusterVersion > clusterVersions.max()
                ? "start it with a newer release"
                : "run 'genlock cluster upgrade' on the previous release first");
  }
}
