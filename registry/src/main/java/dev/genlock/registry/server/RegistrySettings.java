package dev.genlock.registry.server;

import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.node.RegistryNodeSettings;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a registry process.
 *
 * @param consensusPort the Ratis port, on the host of the service address. The other registry nodes
 *     learn it through the service port.
 * @param format permits formatting {@code dataDirectory} if it is absent or empty. The node then
 *     gets a new id. It replaces the previous voter at its address, or creates the cluster once
 *     every registry node reports a new disk.
 * @param skipRestartCheck the operator's statement that the disk is not an old copy, which lets the
 *     node vote without hearing from the other voters first
 * @param rollbackWindow how long the generations of a rollback target stay pinned
 * @param credentials null for a node without TLS
 */
@Copyable
public record RegistrySettings(
    RegistryNodeSettings node,
    int consensusPort,
    Path dataDirectory,
    boolean format,
    boolean skipRestartCheck,
    Duration rollbackWindow,
    @Nullable NodeCredentials credentials)
    implements RegistrySettingsBuilder.With {
  /** Creates settings with the default rollback window and without TLS. */
  public RegistrySettings(
      RegistryNodeSettings node,
      int consensusPort,
      Path dataDirectory,
      boolean format,
      boolean skipRestartCheck) {
    this(
        node,
        consensusPort,
        dataDirectory,
        format,
        skipRestartCheck,
        ReplicatedCatalog.DEFAULT_ROLLBACK_WINDOW,
        null);
  }
}
