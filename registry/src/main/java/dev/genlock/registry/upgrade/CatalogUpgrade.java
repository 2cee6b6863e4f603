package dev.genlock.registry.upgrade;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.registry.catalog.generation.AsOfTimes;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.generation.TieOrderRules;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import java.util.List;

/**
 * Runs every {@link UpgradeStep}: in the first transaction that a leader of this release commits,
 * and whenever an earlier release's backup is decoded. The state of release 0.3.0 or earlier has
 * passed {@code CatalogConversion} by then.
 */
public final class CatalogUpgrade {
  private CatalogUpgrade() {}

  /** Returns the steps in the order in which they run. */
  private static List<UpgradeStep> listSteps() {
    return List.of(
        TieOrderRules::alignLinkedGenerations,
        SourceManager::upgradeSources,
        AsOfTimes::roundEarlierVersions);
  }

  /** Returns {@code state} at cluster version 5, and raises {@code image} to that version. */
  public static CatalogState upgradeCatalog(
      CatalogState state, ImageEditor image, long timeMicros) {
    if (image.getClusterVersion() >= ClusterVersion.RELEASE_0_4_1) {
      return state;
    }
    CatalogEditor editor =
        new CatalogEditor(state, image, timeMicros, /* rollbackWindowMicros= */ 0, false);
    listSteps().forEach(step -> step.upgradeCatalog(editor));
    image.raiseClusterVersion(ClusterVersion.RELEASE_0_4_1);
    return editor.toState();
  }
}
