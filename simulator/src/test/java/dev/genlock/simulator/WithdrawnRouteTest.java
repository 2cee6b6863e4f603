package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An idle reader's generation is stopped, and its manifest is revoked. */
class WithdrawnRouteTest extends SourceClusterFixture {
  private static final Map<String, Object> KEYS = Map.of("id", 1L);

  private FeatureReader reader;

  @BeforeEach
  void revokeManifestOfOpenReader() {
    startCluster(3);
    Manifest manifest =
        callAdmin(new AdminRequest.CreateManifest(List.of("orders_view@1:*"), false));
    callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), 0.0));
    reader = awaitResult(client.openReaderAsync("eta", manifest));
    awaitResult(reader.getVectorAsync(KEYS));
    callAdmin(new AdminRequest.RevokeManifest(manifest.id(), null, true));
  }

  @Test
  void readOfAStoppedGenerationNamesTheRevocation() {
    callAdmin(new AdminRequest.StopView("orders_view", 1, true));
    assertLaterReadIsRefusedAsRevoked();
  }

  @Test
  void readOfARetiredGenerationNamesTheRevocation() {
    callAdmin(new AdminRequest.RetireView("orders_view", 1, true));
    assertLaterReadIsRefusedAsRevoked();
  }

  private void assertLaterReadIsRefusedAsRevoked() {
    runForMillis(10_000);
    CompletableFuture<?> read = reader.getVectorAsync(KEYS);
    runUntil(read::isDone);
    assertThat(((GenlockException) read.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.MANIFEST_NOT_ADMITTED);
  }
}
