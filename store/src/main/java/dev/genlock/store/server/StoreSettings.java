package dev.genlock.store.server;

import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.store.node.StoreNodeSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a store process.
 *
 * @param bindHost the interface on which the ports of {@code node}'s addresses listen
 * @param readThreadCount the number of read loops; the protocol loop is additional
 * @param credentials null for a node without TLS
 */
public record StoreSettings(
    StoreNodeSettings node,
    Path dataDirectory,
    String bindHost,
    int readThreadCount,
    @Nullable NodeCredentials credentials) {
  /** Creates settings without TLS. */
  public StoreSettings(
      StoreNodeSettings node, Path dataDirectory, String bindHost, int readThreadCount) {
    this(node, dataDirectory, bindHost, readThreadCount, null);
  }
}
