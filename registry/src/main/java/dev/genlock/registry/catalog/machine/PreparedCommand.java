package dev.genlock.registry.catalog.machine;

import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.registry.catalog.state.Evidence;

/**
 * A change of the catalog, with the evidence that the leader has gathered for it.
 *
 * @param requestHash identifies the caller's request, to detect a reused idempotency key
 */
public record PreparedCommand(
    AdminOptions options,
    String requestHash,
    long rollbackWindowMicros,
    Evidence evidence,
    Operation operation) {}
