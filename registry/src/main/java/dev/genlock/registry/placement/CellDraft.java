package dev.genlock.registry.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The members and deployments of a cell in one planning pass. */
final class CellDraft {
  final int id;
  final List<String> nodeIds;
  final SortedSet<String> deployments;

  /** The fraction of all reads that the cell answers. */
  double readShare;

  CellDraft(int id, Collection<String> nodeIds, Collection<String> deployments) {
    this.id = id;
    this.nodeIds = new ArrayList<>(nodeIds);
    this.deployments = new TreeSet<>(deployments);
  }

  double getShareOfMember() {
    return readShare / nodeIds.size();
  }
}
