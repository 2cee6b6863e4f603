package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
            RegistrySession session = createSession(loop, _ -> null, _ -> {});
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

  /** Below cluster version 3, a position has no timeline. Here it is epoch 10, granted at 100 s. */
  @ParameterizedTest
  @CsvSource({
    "10, 99, false, LeaseRequest",
    "11, 200, false, LeaseRequest",
    "10, 200, false, refused after 0 registrations",
    "10, 200, true, refused after 1 registrations"
  })
  void registryThatHasIssuedTheSavedEpochAgainIsRefused(
      long failureEpoch, long failureSeconds, boolean followsRegistration, String expected) {
    HistoryReply.Entry failure =
        new HistoryReply.Entry(
            failureEpoch,
            Instant.ofEpochSecond(failureSeconds),
            "registry",
            HistoryReply.NODE_FAILED,
            "node",
            List.of("node"),
            null,
            null);
    CompletableFuture<String> outcome = new CompletableFuture<>();
    AtomicInteger registrationCount = new AtomicInteger();
    Function<NodeMessage, RegistryMessage> registry =
        message -> {
          if (message instanceof NodeMessage.AdminCall call) {
            boolean isRecorded = !followsRegistration || registrationCount.get() > 0;
            HistoryReply history = new HistoryReply(isRecorded ? List.of(failure) : List.of());
            return new RegistryMessage.AdminResult(
                call.requestId(), AdminCodec.encodeReply(history));
          } else if (message instanceof NodeMessage.Register) {
            registrationCount.set(1);
            return new RegistryMessage.Registered("cluster", 20);
          } else if (message instanceof NodeMessage.LeaseRequest) {
            outcome.complete("LeaseRequest");
          }
          return null;
        };
    try (NettyNetwork network = new NettyNetwork()) {
      EventLoop loop = network.createLoop("test");
      network.setUncaughtExceptionHandler((_, error) -> outcome.completeExceptionally(error));
      loop.execute(
          () ->
              createSession(
                      loop,
                      registry,
                      _ ->
                          outcome.complete("refused after " + registrationCount + " registrations"))
                  .start(new RegistryPosition(null, 10, 100_000_000)));

      assertThat(outcome.join()).isEqualTo(expected);
    }
  }

  @Test
  void registryThatIsReplacedWhileTheLeaseExpiresIsRefused() {
    HistoryReply.Entry failure =
        new HistoryReply.Entry(
            10,
            Instant.ofEpochSecond(200),
            "registry",
            HistoryReply.NODE_FAILED,
            "node",
            List.of("node"),
            null,
            null);
    AtomicInteger leaseRequestCount = new AtomicInteger();
    Function<NodeMessage, RegistryMessage> registry =
        message ->
            switch (message) {
              case NodeMessage.AdminCall call ->
                  new RegistryMessage.AdminResult(
                      call.requestId(),
                      AdminCodec.encodeReply(
                          new HistoryReply(
                              leaseRequestCount.get() > 0 ? List.of(failure) : List.of())));
              case NodeMessage.Register _ -> new RegistryMessage.Registered("cluster", 20);
              case NodeMessage.LeaseRequest request when leaseRequestCount.getAndIncrement() == 0 ->
                  new RegistryMessage.LeaseGrant(
                      request.requestId(), 0, 0, List.of(), null, List.of());
              default -> null;
            };
    CompletableFuture<Object> refusal = new CompletableFuture<>();
    try (NettyNetwork network = new NettyNetwork()) {
      EventLoop loop = network.createLoop("test");
      network.setUncaughtExceptionHandler((_, error) -> refusal.completeExceptionally(error));
      loop.execute(
          () ->
              createSession(loop, registry, refusal::complete)
                  .start(new RegistryPosition(null, 10, 100_000_000)));

      assertThat(refusal).succeedsWithin(Duration.ofMinutes(1)).asString().contains("older copy");
    }
  }

  private RegistrySession createSession(
      EventLoop loop,
      Function<NodeMessage, RegistryMessage> registry,
      Consumer<Object> onRejected) {
    Address address = new Address("127.0.0.1", 0);
    Network network =
        createProxy(
            Network.class,
            (_, _, connectArguments) -> {
              connectionCount.incrementAndGet();
              return createProxy(
                  Connection.class,
                  (_, method, arguments) -> {
                    if (method.getName().equals("send")) {
                      byte[] frame = (byte[]) arguments[0];
                      RegistryMessage reply =
                          registry.apply(
                              MessageCodec.decodeFrame(frame, 0, frame.length, NodeMessage.class));
                      if (reply != null) {
                        byte[] replyFrame = MessageCodec.encodeFrame(reply);
                        ((FrameHandler) connectArguments[2])
                            .onFrame(replyFrame, 0, replyFrame.length);
                      }
                    }
                    return method.getReturnType() == boolean.class ? true : null;
                  });
            });
    return new RegistrySession(
        loop,
        loop::execute,
        network,
        List.of(address),
        new NodeMessage.Register(
            "node", 1, null, "disk", "zone", address, address, 1, NodeCapabilities.OF_THIS_PROCESS),
        createProxy(
            RegistrySession.Listener.class,
            (_, method, arguments) -> {
              if (method.getName().equals("onRejected")) {
                onRejected.accept(arguments[0]);
              }
              return method.getName().equals("createLeaseRequest")
                  ? new NodeMessage.LeaseRequest(
                      (long) arguments[0], "node", 20, 0, 0, List.of(), List.of(), false, null)
                  : null;
            }));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
