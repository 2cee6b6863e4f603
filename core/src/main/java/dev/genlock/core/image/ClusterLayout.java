package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.pcollections.TreePMap;

/**
 * The part of an image that gives meaning to the rows on store nodes' disks: keyspaces, sources,
 * rosters and erasures. Each store node saves it, so that its rows outlive the registry.
 *
 * @param lastViewId the highest table id of an unretired view generation, or 0
 * @param lastViewNumber the highest number of an unretired view generation, or 0
 * @param loadedSourceIds those with a READY view, and so an initial load; empty in a layout of
 *     release 0.2.0
 */
public record ClusterLayout(
    ImageDelta tables,
    int lastViewId,
    int lastViewNumber,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> loadedSourceIds) {
  public ClusterLayout {
    loadedSourceIds = loadedSourceIds == null ? List.of() : loadedSourceIds;
  }

  public static ClusterLayout fromImage(ClusterImage image) {
    ClusterImage part =
        new ClusterImage(
            image.epoch(),
            image.clusterVersion(),
            image.keyspaces(),
            image.sources(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            image.rosters(),
            image.erasures(),
            TreePMap.empty(),
            TreePMap.empty());
    return new ClusterLayout(
        part.computeDeltaFrom(ClusterImage.EMPTY),
        image.views().isEmpty() ? 0 : image.views().lastKey(),
        image.views().values().stream().mapToInt(ViewGeneration::number).max().orElse(0),
        listLoadedSourceIds(image));
  }

  /** Returns whether {@code image} needs another layout. Of the rosters, only the voters count. */
  public static boolean hasChanged(ClusterImage older, ClusterImage image) {
    return !older.keyspaces().equals(image.keyspaces())
        || !older.sources().equals(image.sources())
        || !listVoters(older).equals(listVoters(image))
        || !listLoadedSourceIds(older).equals(listLoadedSourceIds(image))
        || !older.erasures().equals(image.erasures())
        || !older.views().keySet().equals(image.views().keySet());
  }

  public long getEpoch() {
    return tables.epoch();
  }

  /** Returns an image without views, deployments and nodes. */
  public ClusterImage toImage() {
    return ClusterImage.EMPTY.apply(tables);
  }

  private static List<List<Roster.Voter>> listVoters(ClusterImage image) {
    return image.rosters().values().stream().map(Roster::voters).toList();
  }

  private static List<Integer> listLoadedSourceIds(ClusterImage image) {
    return image.views().values().stream()
        .filter(view -> view.state() == GenerationState.READY)
        .map(ViewGeneration::sourceId)
        .distinct()
        .sorted()
        .toList();
  }
}
