package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest.CollectGarbage;
import dev.genlock.protocol.admin.AdminRequest.DrainNode;
import dev.genlock.protocol.admin.AdminRequest.GetHistory;
import dev.genlock.protocol.admin.AdminRequest.GetView;
import dev.genlock.protocol.admin.AdminRequest.PromoteDeployments;
import dev.genlock.protocol.admin.AdminRequest.Rollback;
import dev.genlock.protocol.admin.RolloutReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks results and sizes with many deployments and generations. It asserts no durations. */
@Tag("slow")
class ScaleTest extends CatalogFixture {
  private static final int VIEW_COUNT = 600;

  @BeforeEach
  void applySource() {
    host.checkReplica = false;
    apply(formatSource("initial_load: none, max_lag: never"));
  }

  /** The staleness bound distinguishes the generations, so no expression needs compiling. */
  private void applyViews(int generation) {
    StringBuilder text = new StringBuilder("views:\n");
    for (int i = 0; i < VIEW_COUNT; i++) {
      text.append(
          "- {name: v%d, source: stats, max_staleness: %dh, features: [{name: seconds, type: float64}]}\n"
              .formatted(i, generation));
    }
    applyAndBackfill(text.toString());
  }

  private Map<String, String> createManifests(int generation) {
    Map<String, String> manifests = new TreeMap<>();
    for (int i = 0; i < 2 * VIEW_COUNT; i++) {
      String[] features = new String[8];
      for (int j = 0; j < features.length; j++) {
        features[j] = "v%d@%d:*".formatted((i + j * (1 + i / VIEW_COUNT)) % VIEW_COUNT, generation);
      }
      manifests.put("model-" + i, createManifest(features));
    }
    return manifests;
  }

  @Test
  void allDeploymentsArePromotedAndRolledBackInOneEpochEach() {
    applyViews(1);
    applyViews(2);
    Map<String, String> oldManifests = createManifests(1);
    Map<String, String> newManifests = createManifests(2);
    long firstEpoch = call(new PromoteDeployments(oldManifests, null)).epoch();
    long epoch = call(new PromoteDeployments(newManifests, null)).epoch();
    int firstIndex = host.log.size();

    RolloutReply reply = call(new Rollback(null, epoch, null, false));

    assertThat(List.of(epoch, reply.epoch())).containsExactly(firstEpoch + 1, firstEpoch + 2);
    assertThat(reply.deployments()).hasSize(1200);
    oldManifests.forEach((name, id) -> assertThat(getActiveManifest(name)).isEqualTo(id));
    assertThat(host.log.stream().skip(firstIndex).mapToInt(entry -> entry.length).sum())
        .as("the bytes of all log entries of the rollback")
        .isBetween(1, 1200 * 550);
  }

  @Test
  void aYearOfRetiredGenerationsLeavesOnlyCompactDefinitions() {
    for (int generation = 1; generation <= 30; generation++) {
      applyViews(generation);
      call(new CollectGarbage());
    }
    byte[] snapshot = host.captureSnapshot();
    host.installSnapshot(snapshot);

    assertThat(host.getImage().views()).hasSize(VIEW_COUNT);
    assertThat(snapshot.length / (30 * VIEW_COUNT)).as("bytes per generation").isLessThan(400);
    assertThat(call(new GetView("v599", 1)).definition().maxStaleness()).isEqualTo(HOUR);
  }

  @Test
  void historyAndIdempotencyKeysStopGrowing() {
    int[] snapshotSizes = new int[2];
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 36_000; i++) {
        String key = "%d-%0250d".formatted(round, i);
        call(new DrainNode("store-1", i % 2 == 0), AdminOptions.DEFAULT.withIdempotencyKey(key));
        host.loop.runForMillis(10);
      }
      snapshotSizes[round] = host.captureSnapshot().length;
    }
    assertThat(snapshotSizes[1]).isLessThan((int) (snapshotSizes[0] * 1.01));
    assertThat(call(new GetHistory(null, 1_000_000)).entries()).hasSize(10_000);
  }
}
