package dev.genlock.launcher.cluster;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Tests and reserves loopback ports by binding them. */
final class Ports {
  static final String HOST = "127.0.0.1";

  // Above the default ports, and below common ephemeral ranges, so that no outgoing connection
  // takes
  // a stopped node's port.
  private static final int SEARCH_START = 8_100;
  private static final int SEARCH_END = 16_384;

  /** Keeps the sockets from being collected, which would close them. */
  @SuppressWarnings("ModifiedButNotUsed")
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private Ports() {}

  static boolean isFree(int port) {
    Optional<ServerSocket> socket = tryBind(port);
    socket.ifPresent(Ports::closeSocket);
    return socket.isPresent();
  }

  /**
   * Returns the first of {@code portCount} consecutive free ports. This process holds the port
   * before them until it exits, so no other search returns them before their nodes have started.
   */
  static synchronized int reserveRange(int portCount) {
    for (int port = SEARCH_START; port + portCount < SEARCH_END; port += portCount + 1) {
      Optional<ServerSocket> reservation = tryBind(port);
      if (reservation.isPresent()
          && IntStream.rangeClosed(port + 1, port + portCount).allMatch(Ports::isFree)) {
        RESERVATIONS.add(reservation.get());
        return port + 1;
      }
      reservation.ifPresent(Ports::closeSocket);
    }
    throw new GenlockException(
        ErrorCode.UNAVAILABLE,
        "found no %d consecutive free ports between %d and %d"
            .formatted(portCount, SEARCH_START, SEARCH_END));
  }

  private static Optional<ServerSocket> tryBind(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.ofLiteral(HOST)));
    } catch (IOException bindFailure) {
      return Optional.empty();
    }
  }

  private static void closeSocket(ServerSocket socket) {
    try {
      socket.close();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
