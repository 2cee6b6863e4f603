package dev.genlock.harness.scenario;

import java.time.Duration;

/**
 * The size and pace of a scenario. Intervals are means.
 *
 * @param keyCount the keys of each entity
 * @param readInterval between the reads of one reader, which do not wait for each other
 * @param writeInterval between the writes of one writer, which do not wait for each other
 * @param changeInterval between the end of one administrative change and the next
 */
public record ScenarioSettings(
    int keyCount, Duration readInterval, Duration writeInterval, Duration changeInterval) {}
