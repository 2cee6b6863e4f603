package dev.genlock.launcher.cluster;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Tests loopback ports by binding them. */
final class Ports {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
  private static final int SEARCH_START = 10_000;
  private static final int SEARCH_END = 20_000;
  private static final int MAX_ATTEMPT_COUNT = 200;

  private Ports() {}

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      return true;
    } catch (IOException bindFailure) {
      return false;
    }
  }

  /** Returns the first of {@code portCount} consecutive free ports. */
  static int findFreeRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(SEARCH_START, SEARCH_END - portCount);
      if (IntStream.range(firstPort, firstPort + portCount).allMatch(Ports::isFree)) {
        return firstPort;
      }
    }
    throw new GenlockException(
        ErrorCode.UNAVAILABLE,
        "found no %d consecutive free ports between %d and %d"
            .formatted(portCount, SEARCH_START, SEARCH_END));
  }
}
