package dev.genlock.core.image;

/**
 * The changes that lead from the image at {@code fromEpoch} to the one at {@code epoch}. A delta
 * whose {@code fromEpoch} is 0 holds a whole image.
 */
public record ImageDelta(
    long fromEpoch,
    long epoch,
    TableDelta<Integer, Keyspace> keyspaces,
    TableDelta<Integer, SourceGeneration> sources,
    TableDelta<Integer, ViewGeneration> views,
    TableDelta<String, Deployment> deployments,
    TableDelta<String, NodeInfo> nodes,
    TableDelta<Integer, Roster> rosters) {}
