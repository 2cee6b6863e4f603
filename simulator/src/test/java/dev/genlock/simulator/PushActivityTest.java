package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.SourceWriter;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer pushes more often than {@code max_lag}, but to each shard less often. */
class PushActivityTest extends SourceClusterFixture {
  private static final int OUTAGE_SECONDS = 90;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageOfTheRegistryNeitherMakesNorHidesAGap(boolean pauses) {
    startCluster(3);
    String text = DEFINITIONS.formatted("sparse").replace("max_lag: never", "max_lag: 2s");
    callAdmin(new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("s.yaml", text))));
    runForMillis(3000);
    SourceWriter producer = awaitResult(client.openWriterAsync("sparse", 1, null));
    List<Integer> keys = findKeysOfDistinctShards(producer);
    pushForSeconds(producer, keys, 6);

    cluster.registryServers.forEach(
        server -> server.crash(false, TimeUnit.SECONDS.toNanos(OUTAGE_SECONDS)));
    pushForSeconds(producer, keys, 9);
    runForMillis(pauses ? 3000 : 0);
    pushForSeconds(producer, keys, OUTAGE_SECONDS);

    StatusReply.Source source =
        callAdmin(AdminRequest.GetStatus.ALL).sources().stream()
            .filter(candidate -> candidate.name().equals("sparse"))
            .findFirst()
            .orElseThrow();
    assertThat(source.gaps()).hasSize(pauses ? 1 : 0);
  }

  private List<Integer> findKeysOfDistinctShards(SourceWriter producer) {
    Keyspace keyspace = cluster.getImage().keyspaces().get(producer.getSource().keyspaceId());
    Map<Integer, Integer> keysByShardId = new TreeMap<>();
    for (int key = 0; keysByShardId.size() < 3; key++) {
      byte[] bytes = KeyCodec.encodeInt64(key);
      keysByShardId.put(keyspace.getShardId(KeyHash.compute(bytes, 0, bytes.length)), key);
    }
    return List.copyOf(keysByShardId.values());
  }

  private void pushForSeconds(SourceWriter producer, List<Integer> keys, int seconds) {
    for (int second = 0; second < seconds; second++) {
      awaitResult(producer.writeAsync(createRows(keys.get(second % keys.size()), 1, "value")));
      runForMillis(1000);
    }
  }
}
