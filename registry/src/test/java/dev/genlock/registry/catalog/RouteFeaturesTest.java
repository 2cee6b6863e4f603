package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RouteFeaturesTest extends CatalogFixture {
  @Test
  void routesNameTheirFeatures() {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: never")
            + "views: [{name: pair, source: stats, max_staleness: never, features: [{name: seconds, type: float64},"
            + " {name: twice, type: float64, expression: seconds * 2.0}]}]");
    promote("old", createManifest("pair@1:twice"));

    assertThat(host.getImage().deployments().get("old").routes().getFirst().decodeFeatures())
        .hasToString("[{1}]");
    promote("new", createManifest("pair@1:seconds", "other=pair@1:*"));
    assertThat(host.getImage().deployments().get("new").routes().getFirst().decodeFeatures())
        .hasToString("[{0}, {0, 1}]");
    assertThat(getStatus().deployments())
        .allSatisfy(
            deployment ->
                assertThat(deployment.manifests().getFirst().generations())
                    .containsExactly("pair@1"));
  }
}
