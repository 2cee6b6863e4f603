package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.SourceWriter;
import dev.genlock.core.image.Reshard;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.store.replication.VisibilitySettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReshardProgressTest extends SourceClusterFixture {
  /** The rows fill about 100 entries of the new shard, which would take 255 ms each. */
  @Test
  void copyDoesNotWaitForVisibilityTimes() {
    visibility = new VisibilitySettings(0, 0, 255_000_000);
    startCluster(3);
    for (int firstKey = 0; firstKey < 8000; firstKey += 500) {
      awaitResult(writer.writeAsync(createRows(firstKey, 500, "value")));
    }

    callAdmin(new AdminRequest.ReshardKeyspace(1, 1));
    runForMillis(5000);

    assertThat(cluster.getImage().keyspaces().get(1).shardIds())
        .as("the serving shards")
        .doesNotContain(1);
  }

  @Test
  void reshardEndsAlthoughErasuresArriveFasterThanSweepsEnd() {
    batchBytes = 64;
    startCluster(3);
    for (int firstKey = 0; firstKey < 20_000; firstKey += 500) {
      awaitResult(writer.writeAsync(createRows(firstKey, 500, "value")));
    }
    callAdmin(new AdminRequest.ReshardKeyspace(1, 2));

    List<CompletableFuture<?>> erasures = new ArrayList<>();
    while (cluster.getImage().keyspaces().get(1).reshard() != null) {
      assertThat(erasures).hasSizeLessThan(900);
      erasures.add(
          client.callAdminAsync(
              new AdminRequest.Erase(Map.of("customer", List.of("" + erasures.size())))));
      runForMillis(100);
    }

    erasures.forEach(this::awaitResult);
  }

  @Test
  @ExpectedToFail(
      value = "outage-during-reshard-seal-stops-writes",
      withExceptions = AssertionError.class)
  void writesContinueIfTheRegistryFailsDuringTheSeal() {
    startCluster(3);
    callAdmin(new AdminRequest.ReshardKeyspace(1, 2));
    runUntil(
        () -> cluster.getImage().keyspaces().get(1).reshard().phase() == Reshard.Phase.SWITCHED);

    cluster.registryServers.forEach(server -> server.crash(false, CUT_NANOS));

    assertWritesSucceedWithin(15_000);
  }

  @Test
  void pushShortlyBeforeTheSwitchIsProgress() {
    startCluster(3);
    for (int shardCount = 4; shardCount <= 7; shardCount++) {
      callAdmin(new AdminRequest.ReshardKeyspace(1, shardCount));
      Instant pushTime = getNow();
      awaitResult(writeAllKeys());
      runUntil(() -> cluster.getImage().keyspaces().get(1).reshard() == null);
      runForMillis(4500);

      assertThat(callAdmin(AdminRequest.GetStatus.ALL).sources().getFirst().lastProgress())
          .isAfter(pushTime.minusSeconds(1));
    }
  }

  @Test
  void gcKeepsAGenerationThatWasWrittenShortlyBeforeTheSwitch() {
    startCluster(3);
    for (int shardCount = 4; shardCount <= 7; shardCount++) {
      String name = "source" + shardCount;
      SourceWriter superseded = createSource(name);
      String definition =
          """
          entities: [{name: customer, key: id, type: int64}]
          sources: [{name: %s, entities: [customer], timestamp_field: time, max_lag: never, columns: [{name: text, type: int64}]}]
          """
              .formatted(name);
      callAdmin(
          new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("b.yaml", definition))));
      callAdmin(new AdminRequest.RetireView(name + "_view", 1, false));
      callAdmin(new AdminRequest.ReshardKeyspace(1, shardCount));
      awaitResult(superseded.writeAsync(createRows(0, KEY_COUNT, "value")));
      runUntil(() -> cluster.getImage().keyspaces().get(1).reshard() == null);

      assertThat(callAdmin(new AdminRequest.CollectGarbage()).generations())
          .noneMatch(GarbageReply.Generation::retired);
    }
  }
}
