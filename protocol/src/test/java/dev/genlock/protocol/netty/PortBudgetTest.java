package dev.genlock.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PortBudgetTest {
  @Test
  @ExpectedToFail("peer-buffers-have-no-total")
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
}
