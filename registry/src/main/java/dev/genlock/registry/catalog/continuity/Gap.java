package dev.genlock.registry.catalog.continuity;

/** A period of cluster time whose updates may be missing from a source generation. */
public record Gap(long startMicros, long endMicros, String reason) {}
