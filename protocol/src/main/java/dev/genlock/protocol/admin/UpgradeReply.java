package dev.genlock.protocol.admin;

/** The cluster version before and after an upgrade. The two are equal if none was due. */
public record UpgradeReply(long epoch, int previousVersion, int version) {}
