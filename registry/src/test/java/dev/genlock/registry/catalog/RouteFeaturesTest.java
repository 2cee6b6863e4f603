package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import org.junit.jupiter.api.Test;

class RouteFeaturesTest extends CatalogFixture {
  @Test
  void routesNameTheirFeaturesFromTheUpgradeOn() {
    host.resetImage(2);
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: never")
            + "views: [{name: pair, source: stats, max_staleness: never, features: [{name: seconds, type: float64},"
            + " {name: twice, type: float64, expression: seconds * 2.0}]}]");
    promote("old", createManifest("pair@1:twice"));
    assertThat(host.getImage().deployments().get("old").routes().getFirst().featureMasks())
        .isNull();

    call(new AdminRequest.UpgradeCluster());
    assertThat(host.getImage().deployments().get("old").routes().getFirst().decodeFeatures())
        .hasToString("[{1}]");
    promote("new", createManifest("pair@1:seconds", "other=pair@1:*"));
    assertThat(host.getImage().deployments().get("new").routes().getFirst().decodeFeatures())
        .hasToString("[{0}, {0, 1}]");
  }

  @Test
  void restoreLimitsTheRoutesOfAnEarlierVersion() {
    host.resetImage(2);
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: never") + formatView("prep", 1, "never"));
    promote("old", createManifest("prep@1:time"));
    CatalogFixture target = new CatalogFixture() {};

    target.call(
        new AdminRequest.BeginRestore(
            "backup", call(new AdminRequest.ExportCatalog()).catalog(), 0));

    assertThat(target.host.getImage().deployments().get("old").routes().getFirst().decodeFeatures())
        .hasToString("[{0}]");
  }
}
