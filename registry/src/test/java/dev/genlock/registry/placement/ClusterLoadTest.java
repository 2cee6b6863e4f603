package dev.genlock.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.control.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterLoadTest {
  private final ClusterLoad load = new ClusterLoad(_ -> 0);

  @Test
  void logReplayOfAJoinerIsNotAWriteRate() {
    recordStatus("primary", 0, 0);
    recordStatus("joiner", 0, 0);
    recordStatus("primary", 2, 2_000);
    recordStatus("joiner", 2, 500_000);

    assertThat(load.getShard(1).writeRate()).isEqualTo(1_000);
  }

  private void recordStatus(String nodeId, long seconds, long writtenRowCount) {
    NodeStatus.Shard shard =
        new NodeStatus.Shard(1, 1, nodeId.equals("primary"), 0, 0, 0, writtenRowCount, 0);
    load.recordStatus(
        nodeId,
        new NodeStatus(1, List.of(shard), List.of(), List.of(), List.of(), 0),
        seconds * 1_000_000_000);
  }
}
