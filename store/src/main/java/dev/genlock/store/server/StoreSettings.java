package dev.genlock.store.server;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.store.node.StoreNodeSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a store process.
 *
 * @param bindHost the interface on which the ports of {@code node}'s addresses listen
 * @param readThreadCount the number of read loops
 * @param shardThreadCount the number of shard loops, or 0 if the node loop owns the shards
 * @param credentials null for a node without TLS
 */
public record StoreSettings(
    StoreNodeSettings node,
    Path dataDirectory,
    String bindHost,
    int readThreadCount,
    int shardThreadCount,
    @Nullable NodeCredentials credentials) {
  public StoreSettings {
    if (shardThreadCount < 0 || shardThreadCount > 64) {
      throw GenlockException.invalidArgument(
          "the number of shard threads is " + shardThreadCount + "; expected 0 to 64");
    }
  }

  /** Creates settings with two shard loops, and without TLS. */
  public StoreSettings(
      StoreNodeSettings node, Path dataDirectory, String bindHost, int readThreadCount) {
    this(node, dataDirectory, bindHost, readThreadCount, 2, null);
  }
}
