package dev.genlock.harness.echo;

import dev.genlock.core.image.Address;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import java.util.List;
import java.util.stream.IntStream;

/** Answers each frame, in order, with as many zero bytes as the frame requests. */
public final class EchoServer implements AutoCloseable {
  /** The offset of the requested length, a little-endian int32, behind the frame's type. */
  static final int REPLY_LENGTH_OFFSET = 1;

  /** Shared by all connections, and never written. */
  private static final byte[] ZEROS = new byte[ReadFrames.MAX_REPLY_BYTES];

  private final NettyNetwork network = new NettyNetwork();

  /** Listens on {@code address}, with one event loop for each CPU. */
  public EchoServer(Address address) {
    List<EventLoop> loops =
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
            .mapToObj(index -> network.createLoop("echo-" + index))
            .toList();
    network.listenForClients(address, loops, Responder::new);
  }

  @Override
  public void close() {
    network.close();
  }

  private record Responder(Connection connection) implements FrameHandler {
    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      connection.send(ZEROS, 0, LittleEndian.getInt(buffer, offset + REPLY_LENGTH_OFFSET));
    }

    @Override
    public void onClosed() {}
  }
}
