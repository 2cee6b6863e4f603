package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An event source with one sale for each customer and shop switches to an empty snapshot. */
class GroupingSwitchTest extends EventClusterFixture {
  private static final String VIEWS =
      """
        - {name: by_customer, source: sales, group_by: [customer], max_staleness: never,
           features: [{name: count, type: int64, function: count, window: 10m}]}
        - {name: by_shop, source: sales, group_by: [shop], max_staleness: never,
           features: [{name: count, type: int64, function: count, window: 10m}]}
      """;

  @Test
  void groupingsOfOneVectorHaveOneDataVersion() {
    startEventCluster(6, VIEWS);
    long timeMicros = Timestamps.toMicros(getNow().minusSeconds(1));
    writeRows(
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> new Sale(key, "shop " + key, timeMicros, key, 1.0).toRow())
            .toList());
    List.of("by_customer", "by_shop").forEach(view -> openReadyView(view, 1));
    Manifest manifest =
        callAdmin(
            new AdminRequest.CreateManifest(List.of("by_customer@1:*", "by_shop@1:*"), false));
    callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), 0.0));
    FeatureReader reader = awaitResult(client.openReaderAsync("eta", manifest));
    assertThat(readCounts(reader)).containsOnly(List.of(1L, 1L));
    Instant asOf = getNow();
    CompletableFuture<?> seal =
        awaitResult(
                client
                    .getDataVersionClient()
                    .beginReplaceAsync(
                        sales,
                        new AdminRequest.BeginReplace("sales", 1, asOf, asOf, 0, 0, 1.0, List.of()),
                        AdminOptions.DEFAULT))
            .sealAsync();

    while (!seal.isDone()) {
      assertThat(readCounts(reader))
          .noneMatch(counts -> counts.contains(1L) && !counts.equals(List.of(1L, 1L)));
    }
    awaitResult(seal);
    assertThat(readCounts(reader)).noneMatch(counts -> counts.contains(1L));
  }

  private List<List<Object>> readCounts(FeatureReader reader) {
    List<CompletableFuture<FeatureVector>> reads =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> reader.getVectorAsync(Map.of("id", key, "shop_id", "shop " + key)))
            .toList();
    return reads.stream().map(read -> listValues(awaitResult(read))).toList();
  }
}
