package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.read.RoutePlan;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback revokes the manifest that the client reads. Durations are virtual time. */
class RevocationTest extends ClientFixture {
  private final Manifest restored = cluster.createManifest("prep@3:minutes");

  RevocationTest() {
    cluster.admit("eta", restored, "prep@3");
  }

  /** The nodes still answer the revoked route, under their last lease on an earlier epoch. */
  private void rollBackAndRevoke() {
    cluster.admittedRoutes.remove(new RouteKey("eta", manifest.id()));
    cluster.activeManifestId = restored.id();
    cluster.publish();
    cluster.nodes.values().forEach(node -> node.epochLag = 1);
    loop.runForMillis(1);
  }

  private void failRequestsThatNeedTheRegistry() {
    cluster.script =
        body ->
            body instanceof ClientRequest.ResolveRoutes
                ? new ClientReply.Failure(ErrorCode.UNAVAILABLE, "no leader", cluster.epoch)
                : null;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void callerIsRefusedAndSwitchesWithoutTheRegistry(boolean hasReadRecently) {
    FeatureReader reader = openReader();
    readVector(reader);
    loop.runForMillis(hasReadRecently ? 10 : 10_000);
    rollBackAndRevoke();
    failRequestsThatNeedTheRegistry();
    long startNanos = loop.getNanoTime();

    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.MANIFEST_NOT_ADMITTED);
    assertThat(reader.getActiveManifestId()).isEqualTo(restored.id());
    FeatureVector vector = readVector(awaitResult(client.openReaderAsync("eta", restored)));

    assertThat(vector.getGeneration(0)).isEqualTo(3);
    assertThat(loop.getNanoTime() - startNanos).isLessThan(1_000_000);
  }

  @Test
  void warmupReachesTheRefusalOfARevokedRead() {
    assertThat(RolloutWarmup.runRevocation(manifest).getCode())
        .isEqualTo(ErrorCode.MANIFEST_NOT_ADMITTED);
  }

  @Test
  void reopenedManifestKeepsItsDecoders() {
    FeatureReader reader = openReader();
    var decoders = bindRoute(reader).decoders;
    reader.close();

    assertThat(bindRoute(openReader()).decoders).isSameAs(decoders);
  }

  private static RoutePlan bindRoute(FeatureReader reader) {
    Topology topology = new Topology(List.of(), address -> null);
    return reader.binding.bindRoute(reader.binding.route.state, topology);
  }

  @Test
  void replacementIsRegisteredForUpdates() {
    readVector(openReader());
    rollBackAndRevoke();

    awaitResult(client.openReaderAsync("eta", restored));
    loop.runForMillis(10);

    assertThat(findMetadataNode().connections.get(0).routeKeys)
        .contains(new RouteKey("eta", restored.id()));
  }

  /** The voters of a delayed shard withhold their replies beyond the end of the last lease. */
  @Test
  void replyAfterTheLastLeaseLeadsToTheRefusal() {
    FeatureReader reader = openReader();
    rollBackAndRevoke();
    for (var node : cluster.nodes.values()) {
      node.leaseMillis = 5;
      node.replyDelayMillis = 10;
    }

    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.MANIFEST_NOT_ADMITTED);
  }

  @Test
  void admissionAfterTheLastLeaseIsSeenWithoutAnUpdate() {
    FeatureReader reader = openReader();
    readVector(reader);
    rollBackAndRevoke();
    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.MANIFEST_NOT_ADMITTED);
    loop.runForMillis(3000);

    cluster.servedRoutes.clear();
    cluster.admit("eta", manifest, "prep@2", "zone@1");

    assertThat(readVector(reader).getGeneration(0)).isEqualTo(2);
  }

  @Test
  void refusalThatWaitsForTheRegistryDoesNotDelayOtherRoutes() {
    FeatureReader reader = openReader();
    rollBackAndRevoke();
    cluster.servedRoutes.clear();
    cluster.admit("other", manifest, "prep@1", "zone@1");
    findMetadataNode().isolatedAtEpoch = cluster.epoch;
    CompletableFuture<FeatureVector> refused = reader.getVectorAsync(KEYS);
    loop.runForMillis(10);
    findMetadataNode().isolatedAtEpoch = Long.MAX_VALUE;

    CompletableFuture<FeatureReader> opened = client.openReaderAsync("other", manifest);
    loop.runForMillis(1);

    assertThat(opened).isCompleted();
    assertThat(refused).isNotDone();
  }
}
