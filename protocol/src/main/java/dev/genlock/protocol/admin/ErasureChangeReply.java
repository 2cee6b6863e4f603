package dev.genlock.protocol.admin;

/**
 * The result of importing or dropping erasures.
 *
 * @param keyCount the keys that were added or removed
 */
public record ErasureChangeReply(long epoch, long keyCount) {}
