package dev.genlock.core.image;

import java.util.List;
import java.util.Map;

/**
 * Delayed replicas that hold only the sources of some deployments. A delayed replica in no cell
 * holds every source. Any content is safe, because a replica refuses the sources that it lacks.
 *
 * @param epoch that of the last change of {@code nodeIds} or {@code targetSources}
 * @param targetSources by keyspace id, what the members must hold; everything if it is absent
 * @param servedSources the same for what clients read from them
 */
public record Cell(
    int id,
    long epoch,
    List<String> nodeIds,
    List<String> deployments,
    Map<Integer, SourceSet> targetSources,
    Map<Integer, SourceSet> servedSources) {

  public SourceSet getTargetSources(int keyspaceId) {
    return targetSources.getOrDefault(keyspaceId, SourceSet.ALL);
  }

  public SourceSet getServedSources(int keyspaceId) {
    return servedSources.getOrDefault(keyspaceId, SourceSet.ALL);
  }

  /** Replaces the cell with this id in {@code editor}, and sets the epoch. */
  public void putInto(ImageEditor editor) {
    Cell before = editor.cells.find(id);
    boolean keepsTarget =
        before != null
            && before.nodeIds.equals(nodeIds)
            && before.targetSources.equals(targetSources);
    long newEpoch = before != null && keepsTarget ? before.epoch : editor.getNextEpoch();
    editor.cells.put(new Cell(id, newEpoch, nodeIds, deployments, targetSources, servedSources));
  }
}
