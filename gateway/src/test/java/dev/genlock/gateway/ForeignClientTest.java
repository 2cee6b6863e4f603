package dev.genlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends frames to a store node, as clients of its own cluster and of another would. */
@Tag("slow")
class ForeignClientTest {
  @Test
  void storeNodeRefusesTheClientOfAnotherCluster(@TempDir Path directory) throws Exception {
    byte[] write =
        encodeRequest(
            new ClientRequest.Write(
                1, 0, 0, ClientRequest.WriteKind.PUSH, null, false, new byte[0]));
    byte[] read = new byte[ReadFrames.REQUEST_HEADER_BYTES];
    read[0] = FrameType.READ_REQUEST;
    try (GatewayFixture cluster = new GatewayFixture(directory)) {
      assertThat(decodeReply(exchangeFrames(cluster, "other", write)))
          .isEqualTo(
              new ClientReply.Failure(
                  ErrorCode.LEASE_EXPIRED, "the node is not a member of cluster \"other\"", 0));
      assertThat((int) exchangeFrames(cluster, "other", read)[ReadFrames.REPLY_STATUS_OFFSET])
          .isEqualTo(ErrorCode.LEASE_EXPIRED.getWireNumber());

      var update =
          (ClientReply.Update)
              decodeReply(
                  exchangeFrames(
                      cluster, "other", encodeRequest(new ClientRequest.Subscribe(true))));
      assertThat(
              decodeReply(
                  exchangeFrames(
                      cluster, update.clusterId(), encodeRequest(new ClientRequest.Ping()))))
          .isInstanceOf(ClientReply.Pong.class);
    }
  }

  private static byte[] encodeRequest(ClientRequest.Body body) {
    return ClientFrames.encodeRequest(new ClientRequest(1, body));
  }

  private static ClientReply.Body decodeReply(byte[] frame) {
    return ClientFrames.decodeReply(frame, 0, frame.length).body();
  }

  /**
   * Sends {@code frame} on a new connection that expects {@code clusterId}, and returns the reply.
   */
  private static byte[] exchangeFrames(GatewayFixture cluster, String clusterId, byte[] frame)
      throws Exception {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    FrameHandler handler =
        new FrameHandler() {
          @Override
          public void onFrame(byte[] buffer, int offset, int length) {
            reply.complete(Arrays.copyOfRange(buffer, offset, offset + length));
          }

          @Override
          public void onClosed() {
            reply.completeExceptionally(new AssertionError("the connection closed"));
          }
        };
    try (NettyNetwork network = new NettyNetwork()) {
      EventLoop loop = network.createLoop("client");
      loop.execute(
          () -> {
            Connection connection = network.connect(cluster.getStoreAddress(), loop, handler);
            connection.send(encodeRequest(new ClientRequest.ExpectCluster(clusterId)));
            connection.send(frame);
          });
      return reply.get(1, TimeUnit.MINUTES);
    }
  }
}
