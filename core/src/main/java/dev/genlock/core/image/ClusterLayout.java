package dev.genlock.core.image;

import org.pcollections.TreePMap;

/**
 * The part of an image that gives meaning to the rows on store nodes' disks: keyspaces, sources,
 * rosters and erasures. Each store node saves it, so that its rows outlive the registry.
 *
 * @param lastViewId the highest table id of an unretired view generation, or 0
 * @param lastViewNumber the highest number of an unretired view generation, or 0
 */
public record ClusterLayout(ImageDelta tables, int lastViewId, int lastViewNumber) {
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
            image.erasures());
    return new ClusterLayout(
        part.computeDeltaFrom(ClusterImage.EMPTY),
        image.views().isEmpty() ? 0 : image.views().lastKey(),
        image.views().values().stream().mapToInt(ViewGeneration::number).max().orElse(0));
  }

  /** Returns whether the layout of {@code image} differs from that of {@code older}. */
  public static boolean hasChanged(ClusterImage older, ClusterImage image) {
    return !older.keyspaces().equals(image.keyspaces())
        || !older.sources().equals(image.sources())
        || !older.rosters().equals(image.rosters())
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
}
