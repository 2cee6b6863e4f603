package dev.genlock.protocol.admin;

/** The epoch of a change, or the current epoch if it changed no image or was a dry run. */
public record EpochReply(long epoch) {}
