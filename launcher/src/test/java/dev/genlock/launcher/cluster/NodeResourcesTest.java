package dev.genlock.launcher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeResourcesTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest
  @CsvSource({"3, 1, 3", "19, 2, 3", "19, 2, 12", "100, 32, 6"})
  void localClusterFitsTheMachine(long usableGib, int processorCount, int storeNodeCount) {
    ClusterOptions options = ClusterOptions.DEFAULT.withStoreNodeCount(storeNodeCount);
    Map<NodeRole, Integer> nodeCounts =
        Map.of(NodeRole.REGISTRY, 3, NodeRole.STORE, storeNodeCount, NodeRole.GATEWAY, 1);

    long totalBytes = 0;
    for (NodeRole role : nodeCounts.keySet()) {
      NodeResources share =
          NodeResources.computeShare(role, options, usableGib * GIB, processorCount);
      assertThat(share.processorCount()).isBetween(1, processorCount);
      totalBytes += share.memoryBytes() * nodeCounts.get(role);
    }

    assertThat(totalBytes).isLessThanOrEqualTo(usableGib * GIB);
  }

  @ParameterizedTest
  @CsvSource({"1", "3", "32", "400"})
  void storeLeavesMemoryBeyondItsHeapAndTables(long memoryGib) {
    NodeResources store = new NodeResources(NodeRole.STORE, memoryGib * GIB, 1);

    assertThat(store.getHeapBytes() + store.getTableMemoryBytes())
        .isLessThanOrEqualTo(store.memoryBytes() - GIB / 4);
  }

  @ParameterizedTest
  // The kernel of a machine with 4 GiB leaves about 3,930 MiB.
  @CsvSource({"3930", "4096", "8192", "9830", "65536", "524288"})
  void tablesMayUseSixtyFivePercentOfAMachine(long machineMib) {
    long memoryBytes = NodeResources.computeDefaultMemoryBytes(NodeRole.STORE, machineMib << 20);
    NodeResources store = new NodeResources(NodeRole.STORE, memoryBytes, 1);

    assertThat(store.getTableMemoryBytes() >> 20).isGreaterThanOrEqualTo(machineMib * 65 / 100);
    assertThat(store.getHeapBytes() >> 20).isGreaterThanOrEqualTo(Math.min(2048, machineMib / 5));
  }

  @Test
  void overridingTheMaximumHeapDropsTheSizesDerivedFromIt() {
    for (int processorCount : new int[] {1, 8}) {
      NodeResources resources = new NodeResources(NodeRole.STORE, 16L << 30, processorCount);
      String derivedSize = "-Xms.*|-XX:SoftMaxHeapSize.*";
      assertThat(resources.createJvmOptions(List.of()))
          .anyMatch(option -> option.matches(derivedSize));
      assertThat(resources.createJvmOptions(List.of("-Xmx256m")))
          .noneMatch(option -> option.matches(derivedSize));
    }
  }

  @ParameterizedTest
  @CsvSource({"512, 32, 2", "512, 1, 1", "16384, 32, 24"})
  void readLoopsAreLimitedByProcessorsAndHeap(long memoryMib, int processorCount, int expected) {
    assertThat(
            new NodeResources(NodeRole.STORE, memoryMib << 20, processorCount).getReadLoopCount())
        .isEqualTo(expected);
  }
}
