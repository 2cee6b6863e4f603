package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.VersionRange;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.UpgradeReply;
import dev.genlock.protocol.control.NodeCapabilities;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A rolling upgrade from version 5 to a release that supports versions 5 to 7. */
class ClusterVersionTest {
  private static final VersionRange OLD_RELEASE = new VersionRange(5, 5);
  private static final VersionRange NEW_RELEASE = new VersionRange(5, 7);
  private static final AdminRequest.UpgradeCluster UPGRADE = new AdminRequest.UpgradeCluster();

  private final ClusterFixture fixture = new ClusterFixture();
  private final SimulatedCluster cluster = fixture.cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void versionRisesOnlyOnceEveryNodeSupportsIt() {
    assertThat(fixture.callAdmin(UPGRADE).version()).isEqualTo(5);

    cluster.storeServers.forEach(server -> restart(server, NEW_RELEASE));
    cluster.registryServers.subList(0, 2).forEach(server -> restart(server, NEW_RELEASE));
    assertUpgradeIsRefused("no cluster version above 5 is supported by registry node registry-3");

    restart(cluster.registryServers.getLast(), new VersionRange(5, 6));
    restart(cluster.storeServers.getFirst(), OLD_RELEASE);
    assertUpgradeIsRefused("no cluster version above 5 is supported by store node store-1;");

    restart(cluster.storeServers.getFirst(), NEW_RELEASE);
    cluster.registryServers.getLast().crash(false, TimeUnit.SECONDS.toNanos(10));
    fixture.runForSeconds(5);
    assertUpgradeIsRefused("versions of registry node registry-3:1 are unknown");

    fixture.runForSeconds(10);
    fixture.awaitResult(
        fixture.client.callAdminAsync(UPGRADE, AdminOptions.DEFAULT.withDryRun(true)));
    assertThat(cluster.getImage().clusterVersion()).isEqualTo(5);
    assertThat(fixture.callAdmin(UPGRADE))
        .extracting(UpgradeReply::previousVersion, UpgradeReply::version)
        .containsExactly(5, 6);

    fixture.runForSeconds(30);
    cluster.registryServers.forEach(server -> restart(server, NEW_RELEASE));
    assertThat(fixture.callAdmin(AdminRequest.GetStatus.ALL).cluster().clusterVersion())
        .isEqualTo(6);
    assertThat(fixture.scheduler.getFailure()).isNull();
  }

  @Test
  void nodesWithoutTheClusterVersionAreRefused() {
    cluster.listServers().forEach(server -> restart(server, NEW_RELEASE));
    assertThat(fixture.callAdmin(UPGRADE).version()).isEqualTo(7);

    restart(cluster.storeServers.getFirst(), OLD_RELEASE);
    assertThat(cluster.getImage().isLive("store-1")).isFalse();
    assertThat(fixture.trace)
        .anyMatch(
            line ->
                line.contains(
                    "store node store-1 supports cluster version 5, but the cluster is at version"
                        + " 7; start it with a newer release"));
    assertThat(fixture.scheduler.getFailure()).isNull();

    restart(cluster.registryServers.getFirst(), OLD_RELEASE);
    assertThat(fixture.scheduler.getFailure())
        .hasStackTraceContaining(
            "registry node registry-1:1 supports cluster version 5, but the cluster is at version 7");
  }

  @Test
  void nodesThatSkipAVersionAreRefused() {
    restart(cluster.storeServers.getFirst(), new VersionRange(6, 7));
    assertThat(cluster.getImage().isLive("store-1")).isFalse();

    restart(cluster.registryServers.getFirst(), new VersionRange(6, 7));
    assertThat(fixture.scheduler.getFailure())
        .hasStackTraceContaining("run 'genlock cluster upgrade' on the previous release first");
  }

  private void restart(Server server, VersionRange versions) {
    server.setCapabilities(new NodeCapabilities(versions, Server.CAPABILITIES.heapBytes()));
    server.crash(false, 0);
    fixture.runForSeconds(6);
  }

  private void assertUpgradeIsRefused(String message) {
    assertThatThrownBy(() -> fixture.callAdmin(UPGRADE)).hasMessageContaining(message);
  }
}
