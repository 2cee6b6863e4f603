package dev.genlock.registry.ratis;

import static dev.genlock.registry.ratis.LagMonitor.MAX_LAG_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LagMonitorTest {
  private static final Address STUCK = new Address("stuck", 1);
  private static final Address FOLLOWING = new Address("following", 1);

  @Test
  void listsAVoterOnlyWhileItLacksAnOldEntry() {
    LagMonitor monitor = new LagMonitor();
    monitor.recordCommitIndexes(10, Map.of(STUCK, 9L, FOLLOWING, 9L), 0);
    monitor.recordCommitIndexes(20, Map.of(STUCK, 9L, FOLLOWING, 19L), MAX_LAG_NANOS);
    assertThat(monitor.listLaggingVoters(MAX_LAG_NANOS)).isEmpty();
    assertThat(monitor.listLaggingVoters(MAX_LAG_NANOS + 1)).containsExactly(STUCK);

    monitor.recordCommitIndexes(21, Map.of(STUCK, 20L, FOLLOWING, 20L), MAX_LAG_NANOS + 2);
    assertThat(monitor.listLaggingVoters(MAX_LAG_NANOS + 2)).isEmpty();
  }
}
