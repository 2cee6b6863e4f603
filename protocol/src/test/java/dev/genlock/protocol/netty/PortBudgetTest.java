package dev.genlock.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortBudgetTest {
  @Test
  void buffersOfAllPeersFitIntoTheHeap() {
    long heapBytes = 1L << 30;
    PortBudget budget = PortBudget.createForNodes(heapBytes);
    long acceptedBytes = 0;

    for (int peer = 0; peer < 16; peer++) {
      if (budget.tryAddConnection() && budget.updateUse(0, NettyConnection.MAX_UNSENT_BYTES)) {
        acceptedBytes += NettyConnection.MAX_UNSENT_BYTES;
      }
    }

    assertThat(acceptedBytes).isLessThan(heapBytes);
  }

  @Test
  void largestFrameOfOnePeerPassesWithTheSmallestHeap() {
    PortBudget budget = PortBudget.createForNodes(128 << 20);
    assertThat(budget.tryAddConnection()).isTrue();
    assertThat(budget.updateUse(0, 1 << 20)).isTrue();
    assertThat(budget.tryAddConnection()).isTrue();

    assertThat(budget.updateUse(0, NettyConnection.MAX_UNSENT_BYTES)).isTrue();
    assertThat(budget.updateUse(1 << 20, 2 << 20)).isTrue();
  }
}
