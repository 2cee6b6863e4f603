package dev.genlock.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.VersionRange;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyNetworkTest {
  private final NettyNetwork network = new NettyNetwork();
  private final EventLoop serverLoop = network.createLoop("server");
  private final EventLoop clientLoop = network.createLoop("client");
  private final Address address = findFreeAddress();
  private final Recorder client = new Recorder();

  private static class Recorder implements FrameHandler {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CountDownLatch closed = new CountDownLatch(1);

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      frames.add(Arrays.copyOfRange(buffer, offset, offset + length));
    }

    @Override
    public void onClosed() {
      closed.countDown();
    }
  }

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  private static Address findFreeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Network.Listener startEchoServer() {
    return network.listen(
        address,
        List.of(serverLoop),
        connection ->
            new Recorder() {
              @Override
              public void onFrame(byte[] buffer, int offset, int length) {
                connection.send(buffer, offset, length);
              }
            });
  }

  private Connection connectAndSend(Address target, List<byte[]> frames) {
    return CompletableFuture.supplyAsync(
            () -> {
              Connection connection = network.connect(target, clientLoop, client);
              frames.forEach(connection::send);
              return connection;
            },
            clientLoop::execute)
        .join();
  }

  private static byte[] encodeInts(int... values) {
    ByteBuffer buffer = ByteBuffer.allocate(4 * values.length).order(ByteOrder.LITTLE_ENDIAN);
    Arrays.stream(values).forEach(buffer::putInt);
    return buffer.array();
  }

  /** Returns why a connection closes when the server's first bytes are {@code greeting}. */
  private @Nullable String getCloseReasonAfter(byte[] greeting) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Connection connection =
          connectAndSend(new Address("127.0.0.1", server.getLocalPort()), List.of());
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(greeting);
        client.closed.await();
        return connection.getCloseReason();
      }
    }
  }

  @Test
  void deliversFramesOfAnySizeIntactAndInOrder() throws Exception {
    startEchoServer();
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      byte[] frame = new byte[1 + random.nextInt(i % 200 == 0 ? 3 << 20 : 1 << random.nextInt(16))];
      random.nextBytes(frame);
      frames.add(frame);
    }
    connectAndSend(new Address("localhost", address.port()), frames);
    for (byte[] expected : frames) {
      assertThat(Arrays.mismatch(client.frames.take(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    Connection connection = connectAndSend(address, List.of(new byte[] {1}));
    client.closed.await();
    assertThat(connection.getCloseReason()).contains("refused");
    assertThat(connection.isWritable()).isFalse();
  }

  @Test
  void namesBothVersionsOnAMismatch() throws Exception {
    assertThat(getCloseReasonAfter(encodeInts(Preamble.MAGIC, 9, 7)))
        .isEqualTo(
            "the peer speaks wire versions 7 to 9, but this process speaks wire version 4;"
                + " upgrade this process");
  }

  @Test
  void refusesAPeerOfThePreviousRelease() throws Exception {
    assertThat(getCloseReasonAfter(encodeInts(Preamble.MAGIC, 3, 3)))
        .isEqualTo(
            "the peer speaks wire version 3, but this process speaks wire version 4;"
                + " upgrade the peer");
  }

  @Test
  void refusesVersion1WithoutWaitingForMoreBytes() throws Exception {
    assertThat(getCloseReasonAfter(encodeInts(Preamble.MAGIC, 1)))
        .isEqualTo(
            "the peer speaks wire version 1, but this process speaks wire version 4;"
                + " upgrade the peer");
  }

  @Test
  void clientOfVersion1ReceivesAPreambleWhoseVersionItCanReport() throws Exception {
    startEchoServer();
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(encodeInts(Preamble.MAGIC, 1));
      assertThat(socket.getInputStream().readAllBytes()).startsWith(encodeInts(Preamble.MAGIC, 4));
    }
  }

  @Test
  void onlyThePortForClientsAcceptsThePreviousRelease() throws Exception {
    Recorder nodeHandler = new Recorder();
    Recorder clientHandler = new Recorder();
    Address nodeAddress = network.listenOnLoopback(serverLoop, unused -> nodeHandler);
    network.listenForClients(address, List.of(serverLoop), unused -> clientHandler);
    try (NettyNetwork previous = new NettyNetwork(null, new VersionRange(3, 3))) {
      EventLoop loop = previous.createLoop("previous");
      loop.execute(() -> previous.connect(address, loop, new Recorder()).send(new byte[] {7}));
      Connection refused = previous.connect(nodeAddress, loop, client);

      assertThat(clientHandler.frames.take()).containsExactly(7);
      client.closed.await();
      assertThat(refused.getCloseReason()).contains("wire version 4", "upgrade this process");
    }
  }

  @Test
  void bothPeersNegotiateTheHighestCommonVersion() throws Exception {
    try (NettyNetwork older = new NettyNetwork(null, new VersionRange(2, 4));
        NettyNetwork newer = new NettyNetwork(null, new VersionRange(3, 6))) {
      Address serverAddress =
          newer.listenOnLoopback(
              newer.createLoop("newer"),
              accepted ->
                  new Recorder() {
                    @Override
                    public void onFrame(byte[] buffer, int offset, int length) {
                      accepted.send(new byte[] {buffer[offset], (byte) accepted.getWireVersion()});
                    }
                  });
      EventLoop loop = older.createLoop("older");
      Connection connection =
          CompletableFuture.supplyAsync(
                  () -> {
                    Connection opened = older.connect(serverAddress, loop, client);
                    opened.send(new byte[] {(byte) opened.getWireVersion()});
                    return opened;
                  },
                  loop::execute)
              .join();

      assertThat(client.frames.take()).containsExactly(2, 4);
      assertThat(CompletableFuture.supplyAsync(connection::getWireVersion, loop::execute).join())
          .isEqualTo(4);
    }
  }

  @Test
  void refusesAPeerWithAnotherProtocol() throws Exception {
    assertThat(getCloseReasonAfter("HTTP/1.1 400 Bad Request".getBytes(StandardCharsets.UTF_8)))
        .contains("does not speak the Genlock wire protocol");
  }

  @Test
  void refusesAnOversizedFrame() throws Exception {
    assertThat(getCloseReasonAfter(encodeInts(Preamble.MAGIC, 4, 4, Integer.MAX_VALUE)))
        .contains("frame length", "2147483647");
  }

  @Test
  void sendingAnOversizedFrameClosesOnlyTheConnection() throws Exception {
    startEchoServer();
    Connection connection =
        connectAndSend(address, List.of(new byte[Connection.MAX_FRAME_BYTES + 1]));
    client.closed.await();
    assertThat(connection.getCloseReason()).contains("frame length", "67108865");
  }

  @Test
  void closingAListenerClosesItsConnections() throws Exception {
    Network.Listener listener = startEchoServer();
    Connection connection = connectAndSend(address, List.of(new byte[] {1}));
    client.frames.take();
    listener.close();
    client.closed.await();
    assertThat(connection.getCloseReason()).isEqualTo("closed by the peer");
  }

  @Test
  void acceptsTheWholeBacklogInOnePass() throws Exception {
    int connectionCount = 100;
    PortBudget budget = new PortBudget(connectionCount, Long.MAX_VALUE, /* exemptsOwnUse= */ false);
    network.bindPort(address, false, budget, List.of(serverLoop), unused -> new Recorder());
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> connected = new CompletableFuture<>();
    CompletableFuture<Boolean> isFullAfterOnePass = new CompletableFuture<>();
    serverLoop.execute(
        () -> {
          blocked.complete(null);
          connected.join();
          serverLoop.schedule(0, () -> isFullAfterOnePass.complete(!budget.tryAddConnection()));
        });
    blocked.join();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < connectionCount) {
        sockets.add(new Socket(address.host(), address.port()));
      }
      connected.complete(null);

      assertThat(isFullAfterOnePass.join()).isTrue();
    } finally {
      connected.complete(null);
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void networkDelayExcludesABlockedLoop() throws Exception {
    assumeTrue(Epoll.isAvailable());
    startEchoServer();
    Connection connection = connectAndSend(address, List.of(new byte[] {1}));
    client.frames.take();

    for (int i = 0; i < 5; i++) {
      CompletableFuture.runAsync(
              () -> {
                clientLoop.execute(() -> connection.send(new byte[] {1}));
                LockSupport.parkNanos(300_000_000);
              },
              serverLoop::execute)
          .join();
      client.frames.take();
    }

    assertThat(
            CompletableFuture.supplyAsync(connection::getNetworkDelayNanos, clientLoop::execute)
                .join())
        .isBetween(1L, 50_000_000L);
  }

  @Test
  void refusesToListenOnABoundPort() {
    startEchoServer();
    assertThatThrownBy(this::startEchoServer).hasMessageContaining("cannot listen on " + address);
  }

  @Test
  void closesAConnectionWhosePeerConsumesNothing() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Connection connection =
          connectAndSend(
              new Address("127.0.0.1", server.getLocalPort()),
              Collections.nCopies(200, new byte[1 << 20]));
      client.closed.await();
      assertThat(connection.getCloseReason()).contains("has not consumed");
    }
  }

  @Test
  void outboundConnectionsOfANodeShareABudget() throws Exception {
    try (NettyNetwork node = new NettyNetwork(null, Connection.WIRE_VERSIONS, 16 << 20);
        ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      EventLoop loop = node.createLoop("node");
      node.listenOnLoopback(loop, accepted -> new Recorder());
      Supplier<Boolean> sendToNewPeer =
          () -> {
            Connection connection =
                node.connect(new Address("127.0.0.1", server.getLocalPort()), loop, client);
            connection.send(new byte[2 << 20]);
            return connection.getCloseReason() == null;
          };

      List<Boolean> isAccepted =
          CompletableFuture.supplyAsync(
                  () -> Stream.generate(sendToNewPeer).limit(5).toList(), loop::execute)
              .join();

      assertThat(isAccepted).containsExactly(true, true, true, false, false);
    }
  }

  @Test
  void stopsReadingUntilThePeerConsumesItsReplies() throws Exception {
    startEchoServer();
    // Three times the unsent limit: a server that kept reading would close the connection.
    int frameCount = 384;
    byte[] frame = Arrays.copyOf(encodeInts(1 << 20), 4 + (1 << 20));
    try (Socket socket = new Socket(address.host(), address.port())) {
      AtomicInteger sentCount = new AtomicInteger();
      Thread sender =
          new Thread(
              () -> {
                try {
                  socket.getOutputStream().write(encodeInts(Preamble.MAGIC, 4, 4));
                  while (sentCount.getAndIncrement() < frameCount) {
                    socket.getOutputStream().write(frame);
                  }
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      sender.start();
      AtomicInteger previousCount = new AtomicInteger(-1);
      await().until(() -> previousCount.getAndSet(sentCount.get()) == sentCount.get());
      assertThat(sentCount.get()).isLessThan(128);

      socket.getInputStream().skipNBytes(8 + (long) frameCount * frame.length);
      sender.join();
    }
  }

  @Test
  void servesSocketsWhileATaskResubmitsItself() throws Exception {
    startEchoServer();
    AtomicBoolean running = new AtomicBoolean(true);
    serverLoop.execute(
        new Runnable() {
          @Override
          public void run() {
            if (running.get()) {
              serverLoop.execute(this);
            }
          }
        });
    connectAndSend(address, List.of(new byte[] {7}));
    assertThat(client.frames.take()).containsExactly(7);
    running.set(false);
  }

  @Test
  void runsManyTasksPerPassWhileTimersAreSlow() throws Exception {
    AtomicInteger passCount = new AtomicInteger();
    CountDownLatch remainingTasks = new CountDownLatch(1000);
    Runnable slowTimer =
        new Runnable() {
          @Override
          public void run() {
            passCount.incrementAndGet();
            LockSupport.parkNanos(5_000_000);
            if (remainingTasks.getCount() > 0) {
              clientLoop.schedule(0, this);
            }
          }
        };
    clientLoop.execute(
        () -> {
          clientLoop.schedule(0, slowTimer);
          for (int i = 0; i < 1000; i++) {
            clientLoop.execute(remainingTasks::countDown);
          }
        });
    remainingTasks.await();
    assertThat(passCount.get()).isLessThan(500);
  }

  @Test
  void passesExceptionsOfTasksAndTimersToTheHandler() throws Exception {
    BlockingQueue<Throwable> errors = new LinkedBlockingQueue<>();
    network.setUncaughtExceptionHandler((thread, error) -> errors.add(error));
    Runnable failingTask =
        () -> {
          throw new IllegalStateException("expected");
        };
    clientLoop.execute(failingTask);
    clientLoop.schedule(1000, failingTask);
    assertThat(errors.take()).hasMessage("expected");
    assertThat(errors.take()).hasMessage("expected");
  }
}
