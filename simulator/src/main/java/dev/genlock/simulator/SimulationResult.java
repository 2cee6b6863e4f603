package dev.genlock.simulator;

import dev.genlock.harness.history.History;
import java.util.List;
import java.util.SortedMap;

/**
 * The outcome of one seed.
 *
 * @param failures the violations, or the exception that ended the run; empty if it passed
 * @param counters how often the run reached each situation
 */
public record SimulationResult(
    long seed, List<String> failures, History history, SortedMap<String, Long> counters) {}
