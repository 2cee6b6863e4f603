package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Warns of promoting the active manifest again, without a new model version. That adds no step to
 * the deployment's history, so the next rollback undoes an earlier promotion.
 */
final class UnchangedPromotions {
  /** The reply is stored under its idempotency key, and may concern 10,000 deployments. */
  private static final int MAX_WARNING_COUNT = 10;

  private UnchangedPromotions() {}

  /** Returns the warnings for {@code plan}, which {@code editor} must not have applied yet. */
  static List<String> listWarnings(CatalogEditor editor, RoutePlan plan) {
    List<Deployment> unchanged =
        plan.getDeployments().stream()
            .filter(after -> after.equals(editor.image.deployments.find(after.name())))
            .toList();
    List<String> warnings = new ArrayList<>();
    for (Deployment deployment :
        unchanged.subList(0, Math.min(unchanged.size(), MAX_WARNING_COUNT))) {
      warnings.add(
          ("deployment %s is unchanged, because manifest %s is already active, so no rollback undoes"
                  + " this promotion; for a retrained model, name its version with --model. A rollback %s")
              .formatted(
                  deployment.name(),
                  deployment.activeManifestId(),
                  describeRollback(editor, deployment)));
    }
    if (unchanged.size() > MAX_WARNING_COUNT) {
      warnings.add(
          "%d more deployments are unchanged; 'genlock status' shows their rollback targets"
              .formatted(unchanged.size() - MAX_WARNING_COUNT));
    }
    return warnings;
  }

  private static String describeRollback(CatalogEditor editor, Deployment deployment) {
    Deployment restored;
    try {
      restored = RoutePlanner.planRollback(editor, deployment.name()).getDeployments().getFirst();
    } catch (GenlockException e) {
      return "would be refused: " + e.getMessage();
    }
    Route target = restored.findActiveRoute();
    if (target == null) {
      return "would leave no manifest active";
    }
    if (target.equals(deployment.findActiveRoute())
        && !Objects.equals(restored.activeModel(), deployment.activeModel())) {
      return "would restore the model before " + deployment.activeModel();
    }
    return target.manifestId().equals(deployment.activeManifestId())
        ? "would route that manifest to "
            + target.viewIds().stream().map(editor::getViewName).toList()
        : "would make manifest %s active, and with revoke would refuse every model that reads manifest %s"
            .formatted(target.manifestId(), deployment.activeManifestId());
  }
}
