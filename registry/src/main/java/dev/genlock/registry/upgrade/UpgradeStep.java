package dev.genlock.registry.upgrade;

import dev.genlock.registry.catalog.state.CatalogEditor;

/**
 * Converts one area of the catalog and the image from cluster version 4 to 5. Records of version 4
 * decode as they are, with a default in each new component, so a step edits objects, not trees.
 */
interface UpgradeStep {
  /** Edits a registry's state or a backup. {@code editor} has no rollback window. */
  void upgradeCatalog(CatalogEditor editor);
}
