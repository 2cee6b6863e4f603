package dev.genlock.protocol.admin;

/** The default created time and the correction epoch, or 0, of every attempt of a write. */
public record CreatedTimeReply(long createdMicros, long correctionEpoch) {}
