package dev.genlock.protocol.control;

import java.util.SortedMap;

/**
 * What one replica holds, for the choice of the replica from which a forced recovery continues.
 *
 * @param hasDisk false for a cache, which holds no archives
 * @param timeMicros the cluster time of its newest entry that has one, or 0
 * @param outdatedVersionIds the table id of the data version that it serves, by the id of each
 *     source generation whose newest sealed version is another
 */
public record ReplicaReport(
    boolean hasDisk,
    long lastTerm,
    long lastIndex,
    long commitIndex,
    long timeMicros,
    SortedMap<Integer, Integer> outdatedVersionIds) {}
