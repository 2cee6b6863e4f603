package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.serving.ClientRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Opens and closes many readers at once, as a process does after a mass rollout. */
class RouteTableTest extends ClientFixture {
  private static final int DEPLOYMENT_COUNT = 256;

  RouteTableTest() {
    for (int index = 0; index < DEPLOYMENT_COUNT; index++) {
      cluster.admit("model_" + index, manifest, "prep@1", "zone@1");
    }
  }

  @Test
  void idleClientResolvesRoutesInLargeRequests() {
    connect();

    openAllReaders().forEach(this::awaitResult);

    assertThat(cluster.listRequests(ClientRequest.ResolveRoutes.class))
        .hasSize(DEPLOYMENT_COUNT / 32);
  }

  @Test
  void readingClientResolvesAboutAThousandRoutesASecond() {
    FeatureReader reader = openReader();
    List<CompletableFuture<FeatureReader>> opened = openAllReaders();

    readForMillis(reader, 100);
    assertThat(opened).filteredOn(CompletableFuture::isDone).hasSizeBetween(50, 150);

    readForMillis(reader, 400);
    assertThat(opened).allMatch(CompletableFuture::isDone);
  }

  @Test
  void routeThatAReadWaitsForOvertakesThoseOfOpeningReaders() {
    FeatureReader reader = openReader();
    List<CompletableFuture<FeatureReader>> opened = openAllReaders();
    readForMillis(reader, 10);
    long oldRouteId = reader.binding.route.state.routeId();
    cluster.admit("eta", manifest, "prep@2", "zone@1");
    cluster.servedRoutes.remove(oldRouteId);

    assertThat(readVector(reader).getGeneration(0)).isEqualTo(2);
    assertThat(opened.get(DEPLOYMENT_COUNT - 1)).isNotDone();
  }

  @Test
  void routeThatAnIsolatedHomeCannotResolveIsResolvedAtAnotherNode() {
    connect();
    findMetadataNode().isolatedAtEpoch = cluster.epoch;
    cluster.admit("promoted", manifest, "prep@1", "zone@1");
    cluster.publish();

    CompletableFuture<FeatureReader> opened = client.openReaderAsync("promoted", manifest);
    loop.runForMillis(500);

    assertThat(opened).isCompleted();
  }

  @Test
  void readersThatCloseTogetherShareOneRelease() {
    connect();
    List<FeatureReader> readers = openAllReaders().stream().map(this::awaitResult).toList();

    readers.forEach(FeatureReader::close);
    loop.runForMillis(1);

    assertThat(cluster.listRequests(ClientRequest.ReleaseRoutes.class))
        .singleElement()
        .satisfies(release -> assertThat(release.keys()).hasSize(DEPLOYMENT_COUNT));
  }

  private List<CompletableFuture<FeatureReader>> openAllReaders() {
    return IntStream.range(0, DEPLOYMENT_COUNT)
        .mapToObj(index -> client.openReaderAsync("model_" + index, manifest))
        .toList();
  }

  private void readForMillis(FeatureReader reader, long millis) {
    long endNanos = loop.getNanoTime() + millis * 1_000_000;
    while (loop.getNanoTime() < endNanos) {
      readVector(reader);
    }
  }
}
