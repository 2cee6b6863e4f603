package dev.genlock.harness.echo;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A client's connection to one {@link EchoServer}, opened on demand. Used only on its loop. */
final class EchoConnection implements FrameHandler {
  private final Network network;
  private final Address address;
  private final EventLoop loop;
  private final ArrayDeque<CompletableFuture<Void>> pendingReplies = new ArrayDeque<>();
  private @Nullable Connection connection;
  private byte[] request = new byte[0];

  EchoConnection(Network network, Address address, EventLoop loop) {
    this.network = network;
    this.address = address;
    this.loop = loop;
  }

  Address getAddress() {
    return address;
  }

  /** Sends a frame of {@code requestBytes}, and completes when {@code replyBytes} have returned. */
  CompletableFuture<Void> exchangeFrames(int requestBytes, int replyBytes) {
    if (connection == null) {
      connection = network.connect(address, loop, this);
    }
    if (request.length < requestBytes) {
      request = new byte[requestBytes];
    }
    LittleEndian.putInt(request, EchoServer.REPLY_LENGTH_OFFSET, replyBytes);
    connection.send(request, 0, requestBytes);
    CompletableFuture<Void> reply = new CompletableFuture<>();
    pendingReplies.add(reply);
    return reply;
  }

  @Override
  public void onFrame(byte[] buffer, int offset, int length) {
    pendingReplies.remove().complete(null);
  }

  @Override
  public void onClosed() {
    connection = null;
    for (CompletableFuture<Void> reply; (reply = pendingReplies.poll()) != null; ) {
      reply.completeExceptionally(
          new GenlockException(
              ErrorCode.UNAVAILABLE, "no connection to the echo server " + address));
    }
  }
}
