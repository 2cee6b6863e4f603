package dev.genlock.cli;

import static org.awaitility.Awaitility.await;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cluster time of each running store node. These clocks date the commits, so two readings
 * bound the times of the commits between them without a margin. Thread-safe.
 */
final class StoreClocks implements AutoCloseable {
  private final NettyNetwork network = new NettyNetwork();
  private final EventLoop loop = network.createLoop("clocks");
  private final List<Link> links;

  /** Has one request at a time. Its fields belong to the loop. */
  private final class Link implements FrameHandler {
    private final Address address;
    private @Nullable Connection connection;
    private CompletableFuture<ClientReply.@Nullable Body> reply = new CompletableFuture<>();

    Link(Address address) {
      this.address = address;
    }

    /** Completes with null if the node is down. */
    CompletableFuture<ClientReply.@Nullable Body> sendPing() {
      CompletableFuture<ClientReply.@Nullable Body> next = new CompletableFuture<>();
      loop.execute(
          () -> {
            reply = next;
            if (connection == null) {
              connection = network.connect(address, loop, this);
            }
            connection.send(
                ClientFrames.encodeRequest(new ClientRequest(1, new ClientRequest.Ping())));
          });
      return next;
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      reply.complete(ClientFrames.decodeReply(buffer, offset, length).body());
    }

    @Override
    public void onClosed() {
      connection = null;
      reply.complete(null);
    }
  }

  StoreClocks(List<Address> addresses) {
    links = addresses.stream().map(Link::new).toList();
  }

  /** Waits for the nodes that are running but have no lease. */
  synchronized LongSummaryStatistics readTimes() {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                links.stream().map(Link::sendPing).toList().stream()
                    .map(CompletableFuture::join)
                    .filter(Objects::nonNull)
                    .toList(),
            replies ->
                !replies.isEmpty() && replies.stream().allMatch(ClientReply.Pong.class::isInstance))
        .stream()
        .mapToLong(pong -> ((ClientReply.Pong) pong).clusterTimeMicros())
        .summaryStatistics();
  }

  /** Returns a time that no earlier commit follows, once every later commit will. */
  long awaitBoundary() {
    long boundaryMicros = readTimes().getMax();
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(2))
        .until(() -> readTimes().getMin() > boundaryMicros);
    return boundaryMicros;
  }

  @Override
  public void close() {
    network.close();
  }
}
