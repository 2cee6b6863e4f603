package dev.genlock.registry.catalog.continuity;

/**
 * The start of a partition that was not read from position 0.
 *
 * @param timeMicros no record before {@code position} is newer
 */
public record LateStart(long position, long timeMicros) {}
