package dev.genlock.harness.scenario;

import java.time.Duration;

/**
 * The size and pace of the actors that replace, correct, expire and erase rows. Intervals are
 * means, and each applies to one actor.
 *
 * @param switchInterval between the end of a replace load or rollback and the next
 * @param definitionInterval between new generations or retentions
 */
public record DataSettings(
    int keyCount,
    Duration readInterval,
    Duration writeInterval,
    Duration switchInterval,
    Duration correctionInterval,
    Duration erasureInterval,
    Duration definitionInterval) {}
