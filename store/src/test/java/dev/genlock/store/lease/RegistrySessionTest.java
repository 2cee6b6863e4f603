package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RegistrySessionTest {
  private final AtomicInteger connectionCount = new AtomicInteger();

  /** The node of the JIT warm-up has the real node's id and disk, and is never started. */
  @Test
  void requestThatNeedsARenewalDoesNotRegisterASessionBeforeItsStart() {
    try (NettyNetwork network = new NettyNetwork()) {
      EventLoop loop = network.createLoop("test");
      CompletableFuture<Integer> countBeforeStart = new CompletableFuture<>();
      CompletableFuture<Integer> countAfterStart = new CompletableFuture<>();
      network.setUncaughtExceptionHandler(
          (_, error) -> countAfterStart.completeExceptionally(error));
      loop.execute(
          () -> {
            RegistrySession session = createSession(loop);
            session.runAfterRenewal(_ -> {});
            loop.schedule(
                LeaseTimes.RENEWAL_INTERVAL_NANOS,
                () -> {
                  countBeforeStart.complete(connectionCount.get());
                  session.start(RegistryPosition.NONE);
                  countAfterStart.complete(connectionCount.get());
                });
          });

      assertThat(countAfterStart.join()).isPositive();
      assertThat(countBeforeStart.join()).isZero();
    }
  }

  private RegistrySession createSession(EventLoop loop) {
    Address address = new Address("127.0.0.1", 0);
    Network network =
        createProxy(
            Network.class,
            (_, _, _) -> {
              connectionCount.incrementAndGet();
              return createProxy(
                  Connection.class,
                  (_, method, _) -> method.getReturnType() == boolean.class ? true : null);
            });
    return new RegistrySession(
        loop,
        loop::execute,
        network,
        List.of(address),
        new NodeMessage.Register(
            "node", 1, null, "disk", "zone", address, address, 1, NodeCapabilities.OF_THIS_PROCESS),
        createProxy(RegistrySession.Listener.class, (_, _, _) -> null));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
