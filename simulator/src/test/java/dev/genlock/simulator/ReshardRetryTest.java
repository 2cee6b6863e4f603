package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReshardRetryTest extends SourceClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6, 8, 10})
  void replyMatchesTheOutcomeWheneverTheLeaderIsLost(int delayMillis) {
    startCluster(3);
    runForMillis(30_000);
    long epoch = cluster.getImage().epoch();
    var reply =
        client.callAdminAsync(
            new AdminRequest.ReshardKeyspace(1, 5),
            AdminOptions.DEFAULT.withIdempotencyKey("key").withExpectedEpoch(epoch));
    runForMillis(delayMillis);

    cluster.consensus.findLeaderHost().stopProcess(true);

    runUntil(reply::isDone);
    assertThat(cluster.getImage().keyspaces().get(1).countTargetShards() == 5)
        .as("whether the reshard started, after %s", reply)
        .isEqualTo(!reply.isCompletedExceptionally());
  }
}
