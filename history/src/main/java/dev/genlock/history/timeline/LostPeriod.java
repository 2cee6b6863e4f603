package dev.genlock.history.timeline;

/**
 * The times of the blocks of a lost file, both included.
 *
 * @param hasSegments whether the file held segments, whose loss may hide any later row of a span
 */
record LostPeriod(long minMicros, long maxMicros, boolean hasSegments) {}
