package dev.genlock.core.image;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;

/** A TCP endpoint. */
public record Address(String host, int port) {
  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String port = text.substring(separatorIndex + 1);
    if (separatorIndex <= 0 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65535) {
      throw new GenlockException(
          ErrorCode.INVALID_ARGUMENT, "address must be host:port, but is '" + text + "'");
    }
    return new Address(text.substring(0, separatorIndex), Integer.parseInt(port));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
