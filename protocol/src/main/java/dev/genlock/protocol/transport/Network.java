package dev.genlock.protocol.transport;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.security.ClientCredentials;
import java.util.List;
import java.util.function.Function;

/** Opens and accepts connections. */
public interface Network {
  /** Starts to connect and returns at once. Must be called on {@code loop}. */
  Connection connect(Address address, EventLoop loop, FrameHandler handler);

  /** Returns a view of this network that connects with TLS and presents {@code credentials}. */
  default Network withCredentials(ClientCredentials credentials) {
    throw new UnsupportedOperationException(getClass().getName() + " has no TLS");
  }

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
