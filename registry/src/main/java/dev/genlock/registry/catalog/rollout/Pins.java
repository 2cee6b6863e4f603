package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.core.row.Timestamps;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the view generations that must stay maintained. */
public final class Pins {
  private Pins() {}

  /**
   * Returns, for each needed view generation, what needs it: every generation that an admitted
   * manifest accepts, and those of each deployment's rollback target within the rollback window.
   */
  public static Map<Integer, Set<String>> compute(CatalogEditor editor) {
    return compute(editor, editor.views.byId().keySet());
  }

  /** Like {@link #compute(CatalogEditor)}, but may omit the generations that are not selected. */
  public static Map<Integer, Set<String>> compute(CatalogEditor editor, Set<Integer> selectedIds) {
    // A route has one generation of each view of its manifest, which excludes most without a
    // lookup.
    BitSet relatedIds = new BitSet();
    for (int id : selectedIds) {
      if (!relatedIds.get(id)) {
        editor.views.getAllIds(editor.views.get(id).name().name()).forEach(relatedIds::set);
      }
    }
    Map<Integer, Set<String>> pins = new HashMap<>();
    for (Deployment deployment : editor.image.deployments.getAll().values()) {
      for (Route route : deployment.routes()) {
        if (!route.usesAnyView(relatedIds)) {
          continue;
        }
        for (StoredManifest.Binding binding : editor.getManifest(route.manifestId()).views()) {
          if (containsSelected(editor, binding.viewIds(), selectedIds)) {
            String reason =
                "deployment " + deployment.name() + " admits manifest " + route.manifestId();
            addPins(editor, pins, binding.viewIds(), reason);
          }
        }
      }
      Rewinder rewinder = new Rewinder(editor, deployment);
      if (rewinder.remembersRevokedManifest() && rewinder.rewindToPreviousRoute()) {
        long endMicros = rewinder.getReplacedMicros() + editor.rollbackWindowMicros;
        Route target = rewinder.getDeployment(false).findActiveRoute();
        if (target != null
            && editor.nowMicros < endMicros
            && deployment.findRoute(target.manifestId()) == null) {
          String reason =
              "deployment %s can roll back to it until %s"
                  .formatted(deployment.name(), Timestamps.format(endMicros));
          addPins(editor, pins, target.viewIds(), reason);
        }
      }
    }
    return pins;
  }

  private static boolean containsSelected(
      CatalogEditor editor, List<Integer> viewIds, Set<Integer> selectedIds) {
    for (int viewId : viewIds) {
      if (selectedIds.contains(editor.resolveViewId(viewId))) {
        return true;
      }
    }
    return false;
  }

  /** Pins {@code viewIds}, or the generations that replaced them with the same fingerprints. */
  public static void addPins(
      CatalogEditor editor, Map<Integer, Set<String>> pins, List<Integer> viewIds, String reason) {
    for (int viewId : viewIds) {
      pins.computeIfAbsent(editor.resolveViewId(viewId), id -> new LinkedHashSet<>()).add(reason);
    }
  }
}
