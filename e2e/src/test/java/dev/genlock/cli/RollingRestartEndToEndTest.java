package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.log.FeatureLog;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts one node at a time with SIGTERM, under reads and writes. */
class RollingRestartEndToEndTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<String> requestIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger lastWrittenKey = new AtomicInteger();
  private final Semaphore gatewayRestarts = new Semaphore(0);
  private volatile boolean stopping;

  @Test
  void noRequestFailsAndEveryWriteAndLoggedReadIsKept(@TempDir Path history) throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            ClusterOptions.DEFAULT.withFreeBasePort().withHistoryLocation(history.toString()))) {
      Path manifestFile = cluster.applyView("prep", "s");
      Manifest manifest = Manifest.read(manifestFile);
      cluster.runForJson("promote", "eta", manifestFile);
      cluster.runForJson("deployment", "log", "eta", "--sample=1");

      try (GenlockClient client = cluster.connectClient();
          ExecutorService callers = Executors.newCachedThreadPool()) {
        SourceWriter writer = client.openWriter("prep_stats", 1, null);
        FeatureReader reader = client.openReader("eta", manifest);
        URI url = cluster.getProcesses().getUrl().resolve("/v1/vectors");
        writeNextKey(writer);
        List<Future<?>> results =
            List.of(
                callers.submit(repeatCall(() -> writeNextKey(writer))),
                callers.submit(repeatCall(() -> readLastKey(reader))),
                callers.submit(repeatCall(() -> readLastKeyOverHttp(url, manifest))));
        try {
          restartNodes(cluster);
        } finally {
          stopping = true;
          gatewayRestarts.release();
        }
        for (Future<?> result : results) {
          result.get();
        }
        for (int key = 1; key <= lastWrittenKey.get(); key++) {
          assertThat(reader.getVector(Map.of("restaurant_id", key)).getDouble(0)).isEqualTo(key);
        }
      }

      cluster.getProcesses().stop();
      HistoryDirectory directory = new HistoryDirectory(DataLocation.of(history));
      List<String> loggedIds = new ArrayList<>();
      new FeatureLog(directory, directory.readNewestIndex(), "eta")
          .readRequests(requestIds, read -> loggedIds.add(read.read().requestId()));
      Set<String> lostIds = new HashSet<>(requestIds);
      loggedIds.forEach(lostIds::remove);
      assertThat(lostIds.size()).as("lost records of %d", requestIds.size()).isZero();
      assertThat(loggedIds.size()).as("records, with duplicates").isEqualTo(requestIds.size());
    }
  }

  private void restartNodes(TestCluster cluster) {
    LocalCluster processes = cluster.getProcesses();
    restartNode(processes, cluster.findRegistryLeader());
    for (LocalNode store : processes.getNodes(NodeRole.STORE)) {
      restartNode(processes, store.getId());
      HttpRequest probe =
          HttpRequest.newBuilder(store.getMetricsUrl().resolve("/replicated")).build();
      await()
          .atMost(CheckedLoad.TIMEOUT)
          .until(
              () -> http.send(probe, HttpResponse.BodyHandlers.discarding()).statusCode() == 200);
      assertThat(cluster.runForJson("status").at("/cluster/shards/under_replicated_count"))
          .hasToString("0");
    }
    restartNode(processes, "history-1");
    restartNode(processes, "gateway-1");
    assertThat(gatewayRestarts.hasQueuedThreads()).as("the gateway ended the connection").isTrue();
  }

  private static void restartNode(LocalCluster processes, String nodeId) {
    processes.stopNode(nodeId);
    processes.startNode(nodeId);
  }

  private Callable<Void> repeatCall(Call call) {
    return () -> {
      while (!stopping) {
        call.run();
        Thread.sleep(Duration.ofMillis(1));
      }
      return null;
    };
  }

  private void writeNextKey(SourceWriter writer) {
    int key = lastWrittenKey.get() + 1;
    writer.write(
        List.of(Map.of("restaurant_id", key, "event_time", Instant.now(), "prep_seconds", key)));
    lastWrittenKey.set(key);
  }

  private void readLastKey(FeatureReader reader) {
    int key = lastWrittenKey.get();
    String requestId = "java-" + System.nanoTime();
    assertThat(
            reader
                .getVectors(
                    reader
                        .convertKeys(List.of(Map.of("restaurant_id", key)))
                        .setRequestId(requestId))
                .getVector(0)
                .getDouble(0))
        .isEqualTo(key);
    requestIds.add(requestId);
  }

  /** Keeps its connection until the gateway ends it. A load balancer would then choose another. */
  private void readLastKeyOverHttp(URI url, Manifest manifest)
      throws IOException, InterruptedException {
    int key = lastWrittenKey.get();
    String requestId = "http-" + System.nanoTime();
    String body =
        """
        {"deployment": "eta", "manifest": "%s", "request_id": "%s",
         "entities": [{"restaurant_id": %d}]}"""
            .formatted(manifest.id(), requestId, key);
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.ofString(body)).build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.body()).contains("[" + key + ".0]");
    requestIds.add(requestId);
    if (response.headers().allValues("Connection").contains("close")) {
      gatewayRestarts.acquire();
    }
  }

  private interface Call {
    void run() throws IOException, InterruptedException;
  }
}
