package dev.genlock.core.image;

import dev.genlock.core.record.Copyable;

/**
 * A store node.
 *
 * @param incarnation the epoch that registered the current process, so it grows with every start
 * @param live false while the registry considers the node failed
 * @param draining true if the placement must move every replica off the node
 */
@Copyable
public record NodeInfo(
    String id,
    long incarnation,
    String diskId,
    String zone,
    Address clientAddress,
    Address peerAddress,
    long memoryLimitBytes,
    boolean live,
    boolean draining)
    implements NodeInfoBuilder.With {}
