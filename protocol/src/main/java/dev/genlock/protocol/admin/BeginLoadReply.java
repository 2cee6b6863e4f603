package dev.genlock.protocol.admin;

import java.time.Instant;

/** A load fits in memory. {@code requiredBytes} is an estimate over all replicas. */
public record BeginLoadReply(
    long epoch, Instant clusterTime, long requiredBytes, long availableBytes) {}
