package dev.genlock.registry.catalog.generation;

import dev.genlock.registry.catalog.rollout.RouteFeatures;
import dev.genlock.registry.catalog.state.CatalogEditor;

/**
 * Brings the catalog of an earlier cluster version to the image's, after an upgrade or a restore.
 */
public final class StateConverter {
  private StateConverter() {}

  public static void convertState(CatalogEditor editor) {
    InputManager.convertProgress(editor);
    RouteFeatures.convertRoutes(editor);
  }
}
