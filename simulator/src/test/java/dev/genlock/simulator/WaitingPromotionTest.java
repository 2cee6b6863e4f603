package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The deployment eta has a cell, which must copy the source of a third manifest. */
class WaitingPromotionTest extends DelayedClusterFixture {
  private static final int REPLICA_COUNT = 9;

  private String firstId;
  private String thirdId;

  @BeforeEach
  void formCells() {
    visibility = visibility.withMaxFanOut(2);
    startDelayedCluster(2 * REPLICA_COUNT, REPLICA_COUNT);
    awaitResult(createSource("trips").writeAsync(createRows(0, KEY_COUNT, "trips")));
    firstId = createManifest("orders_view@1:*");
    thirdId = createManifest("trips_view@1:*");
    awaitResult(startPromotion(firstId));
    awaitResult(startPromotion(createManifest("second=orders_view@1:*")));
    // Cells form only once a deployment is read.
    FeatureReader etaReader =
        awaitResult(
            client.openReaderAsync("eta", callAdmin(new AdminRequest.GetManifest(firstId))));
    awaitResult(etaReader.getVectorAsync(Map.of("id", 1)));
    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(null, CacheMode.CELLS)));
    runUntil(() -> !cluster.getImage().cells().isEmpty());

    runUntil(
        () ->
            cluster.getImage().cells().values().stream()
                .noneMatch(cell -> cell.getTargetSources(1).isAll()));
    runForMillis(1000);
  }

  @Test
  void promotionThatWaitsForItsCellIsRefusedAfterARollback() {
    CompletableFuture<?> promotion = startPromotion(thirdId);
    runForMillis(20);
    assertThat(promotion).isNotDone();
    callAdmin(new AdminRequest.Rollback(List.of("eta"), null, null, false));

    assertThatThrownBy(() -> awaitResult(promotion))
        .hasMessageContaining("while this command waited");
    runForMillis(10_000);
    assertThat(cluster.getImage().deployments().get("eta").activeManifestId()).isEqualTo(firstId);
  }

  @Test
  void promotionThatWaitsForItsCellDoesNotUndoARevocation() {
    CompletableFuture<?> promotion =
        client.callAdminAsync(
            new AdminRequest.PromoteDeployments(Map.of("eta", firstId, "other", thirdId), 0.0));
    runForMillis(20);
    assertThat(promotion).isNotDone();
    callAdmin(new AdminRequest.RevokeManifest(firstId, null, true));

    assertThatThrownBy(() -> awaitResult(promotion)).hasMessageContaining("was revoked");
  }

  private CompletableFuture<?> startPromotion(String manifestId) {
    return client.callAdminAsync(
        new AdminRequest.PromoteDeployments(Map.of("eta", manifestId), 0.0));
  }

  private String createManifest(String feature) {
    return callAdmin(new AdminRequest.CreateManifest(List.of(feature), false)).id();
  }
}
