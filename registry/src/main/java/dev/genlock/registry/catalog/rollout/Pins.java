package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.core.row.Timestamps;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Finds the view generations that must stay maintained. */
public final class Pins {
  private Pins() {}

  /**
   * Returns, for each needed view generation, what needs it: every generation that an admitted
   * manifest accepts, and those of each deployment's rollback target within the rollback window,
   * and the inputs of request views.
   */
  public static Map<Integer, PinReasons> compute(CatalogEditor editor) {
    return compute(editor, editor.views.byId().keySet());
  }

  /** Like {@link #compute(CatalogEditor)}, but may omit the generations that are not selected. */
  public static Map<Integer, PinReasons> compute(CatalogEditor editor, Set<Integer> selectedIds) {
    // A route has one generation of each view of its manifest, which excludes most without a
    // lookup.
    BitSet relatedIds = new BitSet();
    for (int id : selectedIds) {
      if (!relatedIds.get(id)) {
        editor.views.getAllIds(editor.views.get(id).name().name()).forEach(relatedIds::set);
      }
    }
    Map<Integer, PinReasons> pins = new HashMap<>();
    Map<String, List<PinReasons>> pinsByManifest = new HashMap<>();
    for (Deployment deployment : editor.image.deployments.getAll().values()) {
      for (Route route : deployment.routes()) {
        if (route.mayUseAnyView(relatedIds)) {
          Supplier<String> formatReason =
              () -> "deployment " + deployment.name() + " admits manifest " + route.manifestId();
          pinsByManifest
              .computeIfAbsent(
                  route.manifestId(),
                  id -> selectPins(editor, pins, editor.getManifest(id).listViewIds()))
              .forEach(reasons -> reasons.add(formatReason));
        }
      }
      RollbackPlanner rollbackPlanner = new RollbackPlanner(editor, deployment);
      if (rollbackPlanner.remembersRevokedManifest() && rollbackPlanner.rollBackToPreviousRoute()) {
        long endMicros = rollbackPlanner.getReplacedMicros() + editor.rollbackWindowMicros;
        Route target = rollbackPlanner.getDeployment(false).findActiveRoute();
        if (target != null
            && editor.nowMicros < endMicros
            && deployment.findRoute(target.manifestId()) == null) {
          String reason =
              "deployment %s can roll back to it until %s"
                  .formatted(deployment.name(), Timestamps.format(endMicros));
          addPins(editor, pins, target.viewIds(), reason);
          addPins(editor, pins, editor.listRequestViewIds(target), reason);
        }
      }
    }
    for (int id : editor.views.unretiredIds().values()) {
      if (editor.views.isRequestView(id)) {
        addPins(
            editor,
            pins,
            editor.listStoredViewIds(id),
            "request view " + editor.getViewName(id) + " reads it");
      }
    }
    return pins;
  }

  /** Pins {@code viewIds}, or the generations that replaced them with the same fingerprints. */
  public static void addPins(
      CatalogEditor editor, Map<Integer, PinReasons> pins, List<Integer> viewIds, String reason) {
    selectPins(editor, pins, viewIds).forEach(reasons -> reasons.add(() -> reason));
  }

  private static List<PinReasons> selectPins(
      CatalogEditor editor, Map<Integer, PinReasons> pins, List<Integer> viewIds) {
    return viewIds.stream()
        .map(editor::resolveViewId)
        .distinct()
        .map(id -> pins.computeIfAbsent(id, _ -> new PinReasons()))
        .toList();
  }
}
