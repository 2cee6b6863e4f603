package dev.genlock.store.lease;

/**
 * When a request for a lease was sent.
 *
 * @param leaseNanos on the lease clock
 * @param suspendedNanos the total suspension time by then
 */
record SendTime(long leaseNanos, long suspendedNanos) {}
