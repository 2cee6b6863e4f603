package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.protocol.admin.AdminRequest;
import org.junit.jupiter.api.Test;

/** An upgrade keeps the effect of a snapshot that was loaded after a retention was lengthened. */
class RetentionUpgradeTest extends DataVersionFixture {
  @Test
  void snapshotBetweenTheRetentionChangeAndTheUpgradePermitsAPromotion() {
    host.resetImage(ClusterVersion.INITIAL);
    String settings = "initial_load: none, max_lag: never";
    apply(formatSource(settings + ", retention: 1h"));
    replace(1, getNow());
    advanceTime(MINUTE);
    applyAndBackfill(formatSource(settings) + formatView("prep", 1, "never"));
    String manifest = createManifest("prep@1:*");
    advanceTime(MINUTE);
    replace(1, getNow());
    advanceTime(MINUTE);

    call(new AdminRequest.UpgradeCluster());

    assertThat(call(createPromotion("eta", manifest), LOADER.withDryRun(true)).deployments())
        .hasSize(1);
  }
}
