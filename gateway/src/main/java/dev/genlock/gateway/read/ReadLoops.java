package dev.genlock.gateway.read;

import dev.genlock.client.GenlockClient;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The event loops that serve a gateway's connections. Each has a client of its own, so that a read
 * stays on one thread from its request to its reply; see journal/gateway-reads.md. Thread-safe.
 */
public final class ReadLoops implements AutoCloseable {
  /** Each loop has its own connections to store nodes, and its own readers. */
  private static final int MAX_LOOP_COUNT = 8;

  private final List<EventLoop> loops = new ArrayList<>();
  private final List<GenlockClient> clients = new ArrayList<>();
  private final InheritableThreadLocal<Integer> clientIndex = new InheritableThreadLocal<>();

  /** Starts a loop for each processor. {@code mainClient} makes the changes and writes. */
  public ReadLoops(NettyNetwork network, GenlockClient mainClient) {
    clients.add(mainClient);
    int loopCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_LOOP_COUNT);
    for (int number = 1; number <= loopCount; number++) {
      int index = number;
      EventLoop loop = network.createLoop("genlock-gateway-" + number);
      loop.execute(() -> clientIndex.set(index));
      loops.add(loop);
      clients.add(mainClient.createSecondaryClient(loop));
    }
  }

  public EventLoopGroup createGroup() {
    return NettyNetwork.createGroup(loops);
  }

  /** Returns the main client, and then that of each loop. */
  public List<GenlockClient> listClients() {
    return List.copyOf(clients);
  }

  /**
   * Returns the index in {@link #listClients} for the loop that runs, or that started, the current
   * thread; otherwise 0.
   */
  int getClientIndex() {
    Integer index = clientIndex.get();
    return index == null ? 0 : index;
  }

  /** Returns whether every client receives updates from a store node that holds a lease. */
  public boolean isConnected() {
    return clients.stream().allMatch(GenlockClient::isConnected);
  }

  /** Closes all clients, the main one included, once they have sent their feature logs. */
  @Override
  public void close() {
    CompletableFuture.allOf(
            clients.stream().map(GenlockClient::flushFeatureLogs).toArray(CompletableFuture[]::new))
        .join();
    clients.forEach(GenlockClient::close);
  }
}
