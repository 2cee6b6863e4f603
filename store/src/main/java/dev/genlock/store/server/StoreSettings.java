package dev.genlock.store.server;

import dev.genlock.store.node.StoreNodeSettings;
import java.nio.file.Path;

/**
 * The settings of a store process.
 *
 * @param bindHost the interface on which the ports of {@code node}'s addresses listen
 * @param readThreadCount the number of read loops; the protocol loop is additional
 */
public record StoreSettings(
    StoreNodeSettings node, Path dataDirectory, String bindHost, int readThreadCount) {}
