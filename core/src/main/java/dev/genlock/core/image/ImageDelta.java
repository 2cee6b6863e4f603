package dev.genlock.core.image;

import java.util.List;

/**
 * The changes that lead from the image at {@code fromEpoch} to the one at {@code epoch}. A delta
 * whose {@code fromEpoch} is 0 holds a whole image.
 */
public record ImageDelta(
    long fromEpoch,
    long epoch,
    int clusterVersion,
    TableDelta<Integer, Keyspace> keyspaces,
    TableDelta<Integer, SourceGeneration> sources,
    TableDelta<Integer, ViewEntry> views,
    DeploymentDelta deployments,
    TableDelta<String, NodeInfo> nodes,
    RosterDelta rosters,
    TableDelta<Long, Erasure> erasures,
    TableDelta<Long, DelegateTerm> delegateTerms,
    TableDelta<Integer, Cell> cells) {

  /** Images that earlier releases stored lack the newer components. */
  public ImageDelta {
    clusterVersion = clusterVersion == 0 ? ClusterVersion.UNVERSIONED : clusterVersion;
    erasures = erasures == null ? new TableDelta<Long, Erasure>(List.of(), List.of()) : erasures;
    delegateTerms =
        delegateTerms == null
            ? new TableDelta<Long, DelegateTerm>(List.of(), List.of())
            : delegateTerms;
    cells = cells == null ? new TableDelta<Integer, Cell>(List.of(), List.of()) : cells;
  }

  /** Returns the number of added or changed sources, views and deployments. */
  public int countCatalogEntries() {
    return sources.updated().size()
        + views.updated().size()
        + deployments.updated().size()
        + deployments.edits().size();
  }
}
