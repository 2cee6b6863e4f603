package dev.genlock.cli;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * The network of one client. While it is cut, it holds all frames and later delivers them in order,
 * as TCP does after a partition. It is used only on the client's loop.
 */
final class InterruptibleNetwork implements Network {
  private final Network delegate;
  private final List<Runnable> heldEvents = new ArrayList<>();
  private boolean cut;

  InterruptibleNetwork(Network delegate) {
    this.delegate = delegate;
  }

  void cutConnections() {
    cut = true;
  }

  void restoreConnections() {
    cut = false;
    heldEvents.forEach(Runnable::run);
    heldEvents.clear();
  }

  @Override
  public Connection connect(Address address, EventLoop loop, FrameHandler handler) {
    return new HeldConnection(address, loop, handler);
  }

  @Override
  public Listener listen(
      Address address, List<EventLoop> loops, Function<Connection, FrameHandler> createHandler) {
    return delegate.listen(address, loops, createHandler);
  }

  private void runOrHold(Runnable event) {
    if (cut) {
      heldEvents.add(event);
    } else {
      event.run();
    }
  }

  private final class HeldConnection implements Connection, FrameHandler {
    private final Connection connection;
    private final FrameHandler handler;
    private boolean closed;

    HeldConnection(Address address, EventLoop loop, FrameHandler handler) {
      this.handler = handler;
      connection = delegate.connect(address, loop, this);
    }

    @Override
    public EventLoop getLoop() {
      return connection.getLoop();
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
      byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
      runOrHold(() -> connection.send(copy));
    }

    @Override
    public boolean isWritable() {
      return connection.isWritable();
    }

    @Override
    public void close() {
      connection.close();
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      byte[] copy = Arrays.copyOfRange(buffer, offset, offset + length);
      runOrHold(
          () -> {
            if (!closed) {
              handler.onFrame(copy, 0, length);
              handler.onBatchEnd();
            }
          });
    }

    @Override
    public void onClosed() {
      closed = true;
      handler.onClosed();
    }
  }
}
