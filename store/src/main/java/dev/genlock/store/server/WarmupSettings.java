package dev.genlock.store.server;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;

/**
 * The JIT warm-up of a store process.
 *
 * @param meterRegistry takes the counts of the warm-up, and is then discarded. It must be of the
 *     same class as the node's registry, because compiled code is specific to the counters' class.
 */
public record WarmupSettings(Duration timeLimit, MeterRegistry meterRegistry) {}
