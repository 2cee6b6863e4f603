package dev.genlock.registry.server;

import dev.genlock.registry.node.RegistryNodeSettings;
import java.nio.file.Path;

/**
 * The settings of a registry process.
 *
 * @param consensusPort the Ratis port, on the host of the service address. The other registry nodes
 *     learn it through the service port.
 * @param format permits formatting {@code dataDirectory} if it is absent or empty. The node then
 *     gets a new id. It replaces the previous voter at its address, or creates the cluster once
 *     every registry node reports a new disk.
 * @param vouchForDisk the operator's statement that the disk is not an old copy, which lets the
 *     node vote without hearing from the other voters first
 */
public record RegistrySettings(
    RegistryNodeSettings node,
    int consensusPort,
    Path dataDirectory,
    boolean format,
    boolean vouchForDisk) {}
