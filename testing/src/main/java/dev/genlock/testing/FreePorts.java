package dev.genlock.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds loopback ports that stay free until a test's server binds them, and while it restarts. They
 * lie below the ephemeral range, and each test process takes them from blocks of its own.
 */
public final class FreePorts {
  private static final int FIRST_PORT = 30_000;
  private static final int END_PORT = 32_700;
  private static final int BLOCK_SIZE = 50;

  /** The first port of each block of this process, which it holds until it exits. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private static int nextPort = FIRST_PORT;

  private FreePorts() {}

  /** Returns a port that no earlier call in any running process has returned. */
  public static synchronized int findPort() {
    while (nextPort < END_PORT) {
      int port = nextPort++;
      Optional<ServerSocket> socket = tryBind(port);
      if (port % BLOCK_SIZE == 0) {
        socket.ifPresentOrElse(RESERVATIONS::add, () -> nextPort = port + BLOCK_SIZE);
      } else if (socket.isPresent() && tryClose(socket.get())) {
        return port;
      }
    }
    throw new IllegalStateException(
        "no port from %d to %d is free; this process holds %d blocks"
            .formatted(FIRST_PORT, END_PORT, RESERVATIONS.size()));
  }

  private static Optional<ServerSocket> tryBind(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException inUse) {
      return Optional.empty();
    }
  }

  private static boolean tryClose(ServerSocket socket) {
    try {
      socket.close();
      return true;
    } catch (IOException stillBound) {
      return false;
    }
  }
}
