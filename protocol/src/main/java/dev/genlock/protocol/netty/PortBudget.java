package dev.genlock.protocol.netty;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the connections of one port, and the bytes that they hold in incomplete frames and unsent
 * replies. Above the limit only a connection with more than an equal share is closed, so one peer
 * cannot displace the others. Thread-safe.
 */
final class PortBudget {
  private static final int MAX_CONNECTION_COUNT = 50_000;
  private static final long HEAP_BYTES_PER_CONNECTION = 256 << 10;

  private final int maxConnectionCount;
  private final long maxBytes;
  private final boolean exemptsOwnUse;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicLong usedBytes = new AtomicLong();

  PortBudget(int maxConnectionCount, long maxBytes, boolean exemptsOwnUse) {
    this.exemptsOwnUse = exemptsOwnUse;
    this.maxConnectionCount = maxConnectionCount;
    this.maxBytes = maxBytes;
  }

  static PortBudget createForClients(long heapBytes) {
    return new PortBudget(
        (int) Math.min(MAX_CONNECTION_COUNT, heapBytes / HEAP_BYTES_PER_CONNECTION),
        heapBytes / 8,
        /* exemptsOwnUse= */ false);
  }

  /**
   * Returns the budget of the peer port: a quarter of {@code heapBytes}. A connection's own buffers
   * do not count against it, because a node retransmits a large frame until it is accepted.
   */
  static PortBudget createForNodes(long heapBytes) {
    return new PortBudget(
        createForClients(heapBytes).maxConnectionCount, heapBytes / 4, /* exemptsOwnUse= */ true);
  }

  /** Returns the budget of all connections that a node opens. */
  static PortBudget createForOutbound(long heapBytes) {
    return new PortBudget(
        Integer.MAX_VALUE, createForNodes(heapBytes).maxBytes, /* exemptsOwnUse= */ true);
  }

  boolean tryAddConnection() {
    if (connectionCount.incrementAndGet() > maxConnectionCount) {
      removeConnection();
      return false;
    }
    return true;
  }

  void removeConnection() {
    connectionCount.decrementAndGet();
  }

  /** Records a connection's new use, and returns false if that connection must close. */
  boolean updateUse(long previousBytes, long bytes) {
    return usedBytes.addAndGet(bytes - previousBytes) - (exemptsOwnUse ? bytes : 0) <= maxBytes
        || bytes <= previousBytes
        || bytes <= maxBytes / Math.max(1, connectionCount.get());
  }

  int getMaxConnectionCount() {
    return maxConnectionCount;
  }

  long getMaxBytes() {
    return maxBytes;
  }
}
