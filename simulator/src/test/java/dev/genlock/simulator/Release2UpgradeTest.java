package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.VersionRange;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.UpgradeReply;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A rolling upgrade of a cluster that was created at version 2. */
class Release2UpgradeTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: item, key: item_id, type: int64}]
      sources: [{name: stats, entities: [item], timestamp_field: ts, initial_load: none, max_lag: never, columns: [{name: count, type: int64}]}]
      views: [{name: counts, source: stats, max_staleness: never, features: [{name: count, type: int64}]}]
      """;

  private final ClusterFixture fixture =
      new ClusterFixture(new VersionRange(ClusterVersion.INITIAL, ClusterVersion.INITIAL));
  private final SimulatedCluster cluster = fixture.cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** A registry node of release 0.2.0 cannot decode them. */
  @Test
  void storeNodesReportNewStatusFieldsOnlyAfterTheUpgrade() {
    String failingFeature = "{name: count, type: int64, expression: 1 / count}";
    String definitions =
        DEFINITIONS.replace(
            "features: [{name: count, type: int64}", "features: [" + failingFeature);
    for (String text : List.of(definitions, DEFINITIONS)) {
      fixture.callAdmin(
          new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", text))));
    }
    fixture.runForSeconds(5);
    String manifestId =
        fixture.callAdmin(new AdminRequest.CreateManifest(List.of("counts@1,2:count"), true)).id();
    fixture.callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifestId), null));
    String nextId =
        fixture.callAdmin(new AdminRequest.CreateManifest(List.of("counts@2:count"), false)).id();
    var promotion = new AdminRequest.PromoteDeployments(Map.of("eta", nextId), null);
    fixture.awaitResult(
        fixture
            .awaitResult(fixture.client.openWriterAsync("stats", 1, null))
            .writeAsync(List.of(Map.of("item_id", 1L, "ts", Instant.EPOCH, "count", 0L))));
    for (Server server : cluster.listServers()) {
      server.setCapabilities(Server.CAPABILITIES);
      server.crash(false, 0);
      fixture.runForSeconds(6);
    }
    List<String> newFields = List.of("latestRowMicros", "failedRowCount");
    Set<String> sentFields = new HashSet<>();
    cluster.network.setFrameFormatter(
        frame -> {
          newFields.stream()
              .filter(new String(frame, StandardCharsets.ISO_8859_1)::contains)
              .forEach(sentFields::add);
          return "";
        });

    fixture.awaitResult(
        fixture.client.callAdminAsync(promotion, AdminOptions.DEFAULT.withDryRun(true)));
    assertThat(sentFields).isEmpty();

    fixture.callAdmin(new AdminRequest.UpgradeCluster());
    fixture.runForSeconds(10);
    fixture.callAdmin(promotion);
    assertThat(sentFields).containsExactlyInAnyOrderElementsOf(newFields);
  }

  @Test
  void versionRisesAfterTheLastRestartAndConvertsTheCatalog() {
    fixture.callAdmin(
        new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", DEFINITIONS))));
    fixture.runForSeconds(5);
    String manifestId =
        fixture.callAdmin(new AdminRequest.CreateManifest(List.of("counts@1:count"), false)).id();
    fixture.callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifestId), null));

    for (Server server : cluster.listServers()) {
      assertThat(cluster.getImage().clusterVersion()).isEqualTo(ClusterVersion.INITIAL);
      server.setCapabilities(Server.CAPABILITIES);
      server.crash(false, 0);
      fixture.runForSeconds(6);
    }
    assertThat(cluster.getImage().deployments().get("eta").findActiveRoute().featureMasks())
        .isNull();
    UpgradeReply reply = fixture.callAdmin(new AdminRequest.UpgradeCluster());
    fixture.runForSeconds(10);

    assertThat(reply)
        .extracting(UpgradeReply::previousVersion, UpgradeReply::version)
        .containsExactly(ClusterVersion.INITIAL, ClusterVersion.RELEASE_0_3);
    assertThat(cluster.getImage().deployments().get("eta").findActiveRoute().decodeFeatures())
        .hasToString("[{0}]");
    StatusReply status = fixture.callAdmin(AdminRequest.GetStatus.ALL);
    assertThat(status.warnings()).isEmpty();
    assertThat(status.views().getFirst().refusals()).isEmpty();
    assertThat(cluster.getImage().nodes().values()).allMatch(NodeInfo::live);
    assertThat(fixture.scheduler.getFailure()).isNull();
  }
}
