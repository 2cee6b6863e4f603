package dev.genlock.protocol.admin;

/** The default created time of every attempt of a write. */
public record CreatedTimeReply(long createdMicros) {}
