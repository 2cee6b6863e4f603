package dev.genlock.simulator.machine;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. A batch of frames is delivered in a shared buffer at a nonzero offset,
 * and the buffer is overwritten afterwards, so a handler that retains it fails.
 */
final class SimulatedConnection implements Connection {
  private static final int MAX_IN_FLIGHT_FRAMES = 100;
  private static final int PADDING_BYTES = 4;

  final SimulatedLoop loop;

  /** The listening address, at both ends. */
  final Address address;

  int inFlightFrameCount;
  private final SimulatedNetwork network;
  private final List<byte[]> unsentFrames = new ArrayList<>();
  private List<byte[]> receivedFrames = new ArrayList<>();
  private @Nullable FrameHandler handler;
  private @Nullable SimulatedConnection peer;
  private long lastArrivalNanos;
  private boolean closed;

  SimulatedConnection(SimulatedNetwork network, SimulatedLoop loop, Address address) {
    this.address = address;
    this.network = network;
    this.loop = loop;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    if (closed || !loop.process.isRunning()) {
      return;
    }
    byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
    if (peer == null) {
      unsentFrames.add(copy);
    } else {
      network.transmitFrame(this, peer, copy);
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && inFlightFrameCount + unsentFrames.size() < MAX_IN_FLIGHT_FRAMES;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      network.transmitClose(this, peer);
      loop.submitIoEvent(() -> Objects.requireNonNull(handler).onClosed());
    }
  }

  boolean isClosed() {
    return closed;
  }

  SimulatedHost getHost() {
    return loop.process.host;
  }

  void setHandler(FrameHandler newHandler) {
    handler = newHandler;
  }

  void establish(SimulatedConnection otherEnd) {
    peer = otherEnd;
    unsentFrames.forEach(frame -> network.transmitFrame(this, otherEnd, frame));
    unsentFrames.clear();
  }

  /** Returns a delay of at least {@code minimumNanos} that preserves the order of frames. */
  long reserveDelayNanos(long minimumNanos) {
    long nowNanos = network.scheduler.getNowNanos();
    lastArrivalNanos = Math.max(lastArrivalNanos, nowNanos + minimumNanos);
    return lastArrivalNanos - nowNanos;
  }

  void receive(byte[] frame) {
    receivedFrames.add(frame);
    if (receivedFrames.size() == 1) {
      loop.submitIoEvent(this::deliverBatch);
    }
  }

  private void deliverBatch() {
    List<byte[]> frames = receivedFrames;
    receivedFrames = new ArrayList<>();
    int byteCount = 0;
    for (byte[] frame : frames) {
      byteCount += PADDING_BYTES + frame.length;
    }
    byte[] buffer = new byte[byteCount];
    FrameHandler receiver = Objects.requireNonNull(handler);
    int offset = 0;
    for (byte[] frame : frames) {
      offset += PADDING_BYTES;
      System.arraycopy(frame, 0, buffer, offset, frame.length);
      receiver.onFrame(buffer, offset, frame.length);
      offset += frame.length;
    }
    receiver.onBatchEnd();
    Arrays.fill(buffer, (byte) 0xDB);
  }
}
