package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReshardProgressTest extends SourceClusterFixture {
  @Test
  @ExpectedToFail("reshard-loses-push-progress")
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
}
