package dev.genlock.registry.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds ports below the ephemeral range, which stay free while a test restarts their server. */
public final class FreePorts {
  private static final int FIRST_PORT = 26_300;
  private static final int PORT_COUNT = 700;
  private static final AtomicInteger NEXT_OFFSET =
      new AtomicInteger(new Random().nextInt(PORT_COUNT));

  private FreePorts() {}

  public static int findPort() {
    IOException failure = null;
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + NEXT_OFFSET.getAndIncrement() % PORT_COUNT;
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new UncheckedIOException(failure);
  }
}
