package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client's reads require the epoch of its last change, which the store nodes may still lack. */
class LeaderLossAfterChangeTest extends SourceClusterFixture {
  @Test
  void readsOfTheChangingClientContinueDuringTheElection() {
    startCluster(3);
    Manifest manifest =
        callAdmin(new AdminRequest.CreateManifest(List.of("orders_view@1:text"), false));
    callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), null));
    FeatureReader reader = awaitResult(client.openReaderAsync("eta", manifest));
    runForMillis(1000);

    callAdmin(new AdminRequest.PromoteDeployments(Map.of("other", manifest.id()), null));
    cluster.consensus.findLeaderHost().findProcess().pause(CUT_NANOS);

    for (int readCount = 0; readCount < 30; readCount++) {
      CompletableFuture<?> read = reader.getVectorAsync(Map.of("id", readCount));
      runForMillis(100);
      assertThat(read).isCompleted();
    }
  }
}
