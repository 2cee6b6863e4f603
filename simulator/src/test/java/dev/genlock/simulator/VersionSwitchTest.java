package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VersionSwitchTest extends SourceClusterFixture {
  @Test
  @ExpectedToFail("read-mixes-data-versions")
  void oneReadHasRowsOfOneDataVersion() {
    startCluster(3);
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    List<Map<String, Integer>> keys =
        IntStream.range(0, KEY_COUNT).mapToObj(key -> Map.of("id", key)).toList();
    Instant asOf = getNow();
    ReplaceLoad emptyLoad =
        awaitResult(
            client
                .getDataVersionClient()
                .beginReplaceAsync(
                    writer,
                    new AdminRequest.BeginReplace("orders", 1, asOf, asOf, 0, 0, 1.0, List.of()),
                    AdminOptions.DEFAULT));

    var seal = emptyLoad.sealAsync();

    while (!seal.isDone()) {
      FeatureBatch batch = awaitResult(reader.getVectorsAsync(keys));
      assertThat(
              IntStream.range(0, KEY_COUNT)
                  .filter(index -> batch.getVector(index).isPresent(0))
                  .count())
          .as("rows of the replaced version")
          .isIn(0L, (long) KEY_COUNT);
    }
    awaitResult(seal);
  }
}
