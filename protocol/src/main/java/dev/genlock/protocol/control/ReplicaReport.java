package dev.genlock.protocol.control;

import java.util.List;

/**
 * What one replica holds, for the choice of the survivor of a forced recovery.
 *
 * @param hasDisk false for a cache, which holds no archives
 * @param timeMicros the cluster time of its newest entry that has one, or 0
 * @param outdatedSourceIds the source generations whose newest sealed data version it has not
 *     switched to
 */
public record ReplicaReport(
    boolean hasDisk,
    long lastTerm,
    long lastIndex,
    long commitIndex,
    long timeMicros,
    List<Integer> outdatedSourceIds) {}
