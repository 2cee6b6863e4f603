package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.SourceWriter;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IsolatedPrimaryTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: item, key: id, type: int64}]
      sources:
        - {name: stats, entities: [item], timestamp_field: event_time, initial_load: none,
           max_lag: never, columns: [{name: x, type: float64}]}
      """;

  /** Its tables may be outdated: a newer primary may have corrected the superseding row. */
  @Test
  void primaryWithoutPeersDoesNotAcknowledgeASupersededWrite() {
    ClusterFixture fixture = new ClusterFixture();
    try (SimulatedCluster cluster = fixture.cluster) {
      fixture.callAdmin(
          new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", DEFINITIONS))));
      fixture.runForSeconds(3);
      SourceWriter writer = fixture.awaitResult(fixture.client.openWriterAsync("stats", 1, null));
      fixture.awaitResult(writeRow(writer, 2));
      for (SimulatedStoreServer from : cluster.storeServers) {
        for (SimulatedStoreServer to : cluster.storeServers) {
          cluster.network.cut(
              from.getHost(), to.getHost(), TimeUnit.MILLISECONDS.toNanos(1100), true);
        }
      }

      CompletableFuture<?> supersededWrite = writeRow(writer, 1);
      fixture.runForSeconds(1);

      assertThat(supersededWrite).isNotDone();
      fixture.awaitResult(supersededWrite);
    }
  }

  private static CompletableFuture<?> writeRow(SourceWriter writer, long eventSeconds) {
    return writer.writeAsync(
        List.of(Map.of("id", 7, "event_time", Instant.ofEpochSecond(eventSeconds), "x", 1.0)));
  }
}
