package dev.genlock.store.serving;

import dev.genlock.core.definition.Names;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Several generations of one source that one route reads. A replace load or rollback gives each a
 * version with an id of its own, so replies name them as one source, whose version id is the
 * highest of theirs. The changes of a source are serial and ids only increase, so equal ids imply
 * that the rows reflect the same changes.
 *
 * @param sourceIds the id of each generation's first grouping
 */
record SourceFamily(SortedSet<Integer> sourceIds) {
  /** Returns the family of each source id that has one. */
  static Map<Integer, SourceFamily> groupSources(List<ViewGeneration> views) {
    Map<String, SortedSet<Integer>> idsByName = HashMap.newHashMap(views.size());
    Map<Integer, SourceFamily> families = new HashMap<>();
    for (ViewGeneration view : views) {
      SortedSet<Integer> ids =
          idsByName.computeIfAbsent(
              Names.removeGroupingSuffix(view.definition().source().name()), _ -> new TreeSet<>());
      if (ids.add(view.sourceId() - view.definition().source().getGroupingIndex())
          && ids.size() > 1) {
        ids.forEach(id -> families.put(id, new SourceFamily(ids)));
      }
    }
    return Map.copyOf(families);
  }

  int getId() {
    return sourceIds.getFirst();
  }

  /**
   * Returns the family's id for version {@code versionId} of {@code sourceId}. If the image is
   * older or newer than that version, it returns {@code versionId}, which no other state has as its
   * id.
   */
  int computeVersionId(Map<Integer, SourceGeneration> sources, int sourceId, int versionId) {
    SourceGeneration source = sources.get(sourceId);
    if (source != null && source.getSealedVersion().tableId() == versionId) {
      return computeMaxId(sources, SourceGeneration::getSealedVersion);
    }
    return source != null && source.getServedVersion().tableId() == versionId
        ? computeMaxId(sources, SourceGeneration::getServedVersion)
        : versionId;
  }

  private int computeMaxId(
      Map<Integer, SourceGeneration> sources, Function<SourceGeneration, DataVersion> getVersion) {
    int maxId = 0;
    for (int sourceId : sourceIds) {
      SourceGeneration source = sources.get(sourceId);
      maxId = source == null ? maxId : Math.max(maxId, getVersion.apply(source).tableId());
    }
    return maxId;
  }
}
