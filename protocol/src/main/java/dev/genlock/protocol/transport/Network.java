package dev.genlock.protocol.transport;

import dev.genlock.core.image.Address;
import java.util.List;
import java.util.function.Function;

/** Opens and accepts connections. */
public interface Network {
  /** Starts to connect and returns at once. Must be called on {@code loop}. */
  Connection connect(Address address, EventLoop loop, FrameHandler handler);

  /**
   * Accepts connections and spreads them over {@code loops}. {@code createHandler} runs on the new
   * connection's loop. Called at start-up, from any thread that is no event loop.
   */
  Listener listen(
      Address address, List<EventLoop> loops, Function<Connection, FrameHandler> createHandler);

  /** A bound port. Closing it also closes the connections that it accepted. */
  interface Listener extends AutoCloseable {
    @Override
    void close();
  }
}
