package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The active model is named only while a node's lease has recently confirmed it. */
class ActiveModelTest extends ClientFixture {
  private final String restoredId = cluster.createManifest("prep@3:minutes").id();

  ActiveModelTest() {
    cluster.activeManifestId = manifest.id();
  }

  @Test
  void pingsKeepTheModelCurrentWithoutALookup() {
    FeatureReader reader = openReader();
    loop.runForMillis(60_000);

    assertThat(awaitResult(pollOnLoop(reader))).isEqualTo(manifest.id());
    assertThat(cluster.listRequests(ClientRequest.ResolveRoutes.class)).hasSize(1);
  }

  @Test
  void clientThatIsCutOffNamesNoModelUntilItReconnects() {
    FeatureReader reader = openReader();
    cluster.nodes.values().forEach(node -> node.silent = true);
    rollBack();
    loop.runForMillis(1900);
    List<String> notifiedIds = new ArrayList<>();
    reader.addActiveManifestListener(notifiedIds::add);

    awaitFailure(pollOnLoop(reader), ErrorCode.UNAVAILABLE);
    assertThat(notifiedIds).isEmpty();

    cluster.nodes.values().forEach(node -> node.silent = false);
    loop.runForMillis(10_000);
    assertThat(awaitResult(pollOnLoop(reader))).isEqualTo(restoredId);
    assertThat(notifiedIds).containsExactly(restoredId);
  }

  @Test
  void pingsOfANewNodeDoNotConfirmARouteThatItHasNotResolved() {
    FeatureReader reader = openReader();
    cluster.script =
        body ->
            body instanceof ClientRequest.ResolveRoutes
                ? new ClientReply.Failure(ErrorCode.UNAVAILABLE, "no leader", cluster.epoch)
                : null;
    findMetadataNode().kill();
    rollBack();
    loop.runForMillis(5000);

    assertThat(client.isConnected()).isTrue();
    awaitFailure(pollOnLoop(reader), ErrorCode.UNAVAILABLE);
  }

  @Test
  void readAfterAnOwnChangeNeedsNoLookupOnceAPingHasConfirmedItsRoute() {
    FeatureReader reader = openReader();
    readVector(reader);
    cluster.epoch++;
    cluster.nodes.values().forEach(FakeNode::publishWithoutRoutes);
    client.requireEpoch(cluster.epoch);
    loop.runForMillis(3000);
    findMetadataNode().silent = true;

    assertThat(readVector(reader).getValue(0)).isEqualTo(1.0);
    assertThat(cluster.listRequests(ClientRequest.ResolveRoutes.class)).hasSize(1);
  }

  private void rollBack() {
    cluster.activeManifestId = restoredId;
    cluster.epoch++;
  }

  private CompletableFuture<String> pollOnLoop(FeatureReader reader) {
    return CompletableFuture.supplyAsync(reader::getActiveManifestId, loop::execute);
  }
}
