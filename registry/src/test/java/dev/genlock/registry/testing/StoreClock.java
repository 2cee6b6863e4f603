package dev.genlock.registry.testing;

import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.node.RegistryNode;

/** Supplies the second clock without which a sole registry node does not lead. */
public final class StoreClock {
  private StoreClock() {}

  /** Passes {@code node} the time of {@code loop}, as a store node on another machine would. */
  public static void sendReading(RegistryNode node, EventLoop loop) {
    sendReading(node, loop, 60_000_000_000L);
  }

  /** With a {@code monotonicOffsetNanos} of 0, the store node is on the machine of {@code node}. */
  public static void sendReading(RegistryNode node, EventLoop loop, long monotonicOffsetNanos) {
    long nowNanos = loop.getNanoTime();
    byte[] frame =
        MessageCodec.encodeFrame(
            new NodeMessage.WallTimeReply(
                "store", nowNanos, nowNanos + monotonicOffsetNanos, loop.getWallTimeMicros()));
    node.accept(new DiscardingConnection(loop)).onFrame(frame, 0, frame.length);
  }

  private record DiscardingConnection(EventLoop getLoop) implements Connection {
    @Override
    public void send(byte[] frame, int offset, int length) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
