package dev.genlock.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.simulator.machine.SimulatedNetwork.Conditions;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Catalogs whose deltas, statuses and route updates each exceed one message. */
class LargeCatalogTest {
  private static final String TEXT = "x".repeat(4000);
  private static final List<String> LIMITED_TYPES =
      List.of("LeaseGrant", "ImagePart", "LeaseRequest", "StatusReply");

  private final ClusterFixture fixture = new ClusterFixture();
  private final SimulatedCluster cluster = fixture.cluster;
  private final Map<String, Integer> maxLengthsByType = new HashMap<>();

  @BeforeEach
  void recordFrameLengths() {
    cluster.network.setFrameFormatter(
        frame -> {
          if (frame[0] == FrameType.MESSAGE) {
            JsonNode message = MessageCodec.decodeFrame(frame, 0, frame.length, JsonNode.class);
            maxLengthsByType.merge(message.path("@type").asString(""), frame.length, Math::max);
          }
          return "";
        });
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
    assertThat(fixture.scheduler.getFailure()).isNull();
    for (String type : LIMITED_TYPES) {
      assertThat(maxLengthsByType.getOrDefault(type, 0))
          .as(type)
          .isLessThanOrEqualTo(ImageTransfer.WINDOW_BYTES);
    }
  }

  @Test
  void storeFetchesALargeImageThroughLossAndAChangeOfLeader() {
    applyDefinitions(formatSource(500, TEXT), formatViews(20));
    assertThat(maxLengthsByType).containsKey(RegistryMessage.ImagePart.class.getSimpleName());
    SimulatedStoreServer restarted = cluster.storeServers.getFirst();
    cluster.network.setConditions(new Conditions(0.03, 0.05, 0.1, 20_000_000));
    restarted.crash(false, 0);
    fixture.runForSeconds(1);
    cluster.registryServers.forEach(server -> server.crash(false, TimeUnit.SECONDS.toNanos(1)));
    fixture.runForSeconds(40);

    String nodeId = restarted.getHost().getName();
    long incarnation = cluster.getImage().nodes().get(nodeId).incarnation();
    assertThat(cluster.getImage().rosters().values())
        .isNotEmpty()
        .allMatch(roster -> roster.hasReader(nodeId, incarnation));
  }

  @Test
  void viewsShareTheNewestDefinitionOfTheirSource() {
    applyDefinitions(formatSource(100, "old"), formatViews(5));
    applyDefinitions(formatSource(100, "new"));

    assertThat(cluster.getImage().views().values())
        .hasSize(5)
        .allSatisfy(
            view ->
                assertThat(view.definition().source())
                    .isSameAs(cluster.getImage().sources().get(view.sourceId()).definition()));
    ViewGeneration served =
        fixture.awaitResult(fixture.client.getAdminClient().getViewAsync("v0", 1));
    assertThat(served.definition().source().columns().getFirst().description()).isEqualTo("new");
  }

  @Test
  void thousandsOfViewsBecomeReadyAndReportTheirRows() {
    applyDefinitions(formatSource(1, "a"), formatViews(2500));
    var writer = fixture.awaitResult(fixture.client.openWriterAsync("wide", 1, null));
    fixture.awaitResult(
        writer.writeAsync(List.of(Map.of("id", 1L, "event_time", Instant.EPOCH, "c0", 2.0))));
    fixture.runForSeconds(5);

    assertThat(fixture.callAdmin(AdminRequest.GetStatus.ALL).views())
        .hasSize(2500)
        .allMatch(view -> view.state() == GenerationState.READY && view.rowCount() == 1);
  }

  @Test
  void clientLearnsOfMoreRouteChangesThanOneUpdateHolds() {
    applyDefinitions(formatSource(1, "a"), formatViews(257));
    Manifest first = createManifest(0);
    Manifest second = createManifest(1);
    promoteInAllDeployments(first);
    List<FeatureReader> readers = new ArrayList<>();
    for (int index = 0; index < 260; index++) {
      readers.add(fixture.awaitResult(fixture.client.openReaderAsync("d" + index, first)));
    }

    promoteInAllDeployments(second);
    fixture.runForSeconds(2);

    assertThat(readers).extracting(FeatureReader::getActiveManifestId).containsOnly(second.id());
    assertThat(maxLengthsByType.get("")).as("client messages").isLessThan(1 << 20);
  }

  @Test
  void massRolloutsInQuickSuccessionAreDecodedOffTheLoopAndWaitForNoSlot() {
    applyDefinitions(formatSource(1, "a"), formatViews(1));
    Manifest manifest =
        fixture.callAdmin(new AdminRequest.CreateManifest(List.of("v0@1:c0"), false));
    maxLengthsByType.clear();
    long startNanos = fixture.scheduler.getNowNanos();

    for (int round = 0; round < 8; round++) {
      Map<String, String> deployments = new HashMap<>();
      for (int index = 0; index < 150; index++) {
        deployments.put("d" + round + "_" + index, manifest.id());
      }
      fixture.callAdmin(new AdminRequest.PromoteDeployments(deployments, 0.0));
    }

    assertThat(fixture.scheduler.getNowNanos() - startNanos)
        .isLessThan(TimeUnit.SECONDS.toNanos(1));
    assertThat(maxLengthsByType.get("LeaseGrant")).isLessThan(1000);
    assertThat(maxLengthsByType).containsKey("ImagePart").doesNotContainKey("ImageUpdate");
  }

  @Test
  void periodicPollOfLastReadsCarriesNoStatistics() {
    applyDefinitions(formatSource(1, "a"), formatViews(1));
    Manifest manifest =
        fixture.callAdmin(new AdminRequest.CreateManifest(List.of("v0@1:c0"), false));
    fixture.callAdmin(new AdminRequest.PromoteDeployments(Map.of("d", manifest.id()), 0.0));
    FeatureReader reader = fixture.awaitResult(fixture.client.openReaderAsync("d", manifest));
    List<String> statusReplies = new ArrayList<>();
    cluster.network.setFrameFormatter(
        frame -> {
          String text = new String(frame, StandardCharsets.ISO_8859_1);
          if (text.contains("StatusReply") && text.contains("lastReadMicros")) {
            statusReplies.add(text);
          }
          return "";
        });

    for (int count = 0; count < 7; count++) {
      fixture.awaitResult(reader.getVectorAsync(Map.of("id", 1L)));
      fixture.runForSeconds(10);
    }

    assertThat(statusReplies)
        .anyMatch(text -> text.contains(manifest.id()))
        .noneMatch(text -> text.contains("v0@1"));
    assertThat(fixture.callAdmin(AdminRequest.GetStatus.ALL).deployments().getFirst().reads())
        .isNotNull();
    assertThat(statusReplies).anyMatch(text -> text.contains("v0@1"));
  }

  private Manifest createManifest(int firstView) {
    List<String> features =
        IntStream.range(firstView, firstView + Manifest.MAX_BINDING_COUNT)
            .mapToObj(index -> "v" + index + "@1:c0")
            .toList();
    return fixture.callAdmin(new AdminRequest.CreateManifest(features, false));
  }

  private void promoteInAllDeployments(Manifest manifest) {
    Map<String, String> deployments = new HashMap<>();
    IntStream.range(0, 260).forEach(index -> deployments.put("d" + index, manifest.id()));
    fixture.callAdmin(new AdminRequest.PromoteDeployments(deployments, 0.0));
  }

  private void applyDefinitions(String... sections) {
    fixture.callAdmin(
        new AdminRequest.Apply(
            List.of(new AdminRequest.DefinitionFile("features.yaml", String.join("", sections)))));
    fixture.runForSeconds(8);
  }

  private static String formatSource(int columnCount, String description) {
    return """
        entities: [{name: item, key: id, type: int64}]
        sources:
          - {name: wide, entities: [item], timestamp_field: event_time, initial_load: none,
             max_lag: never, columns: [%s]}
        """
        .formatted(
            IntStream.range(0, columnCount)
                .mapToObj(
                    i -> "{name: c%d, type: float64, description: %s}".formatted(i, description))
                .collect(joining(", ")));
  }

  private static String formatViews(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            "  - {name: v%d, source: wide, max_staleness: never, features: [{name: c0, type: float64}]}\n"
                ::formatted)
        .collect(joining("", "views:\n", ""));
  }
}
