package dev.genlock.store.scheduling;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * Measures how much of a node's processors its own process leaves idle. A node spends that time on
 * shorter rounds and faster backfills, and gives it back when reads need it.
 */
public final class SpareCpuMeter {
  /** At this load and below, the result is 1. */
  private static final double LOW_LOAD = 0.55;

  /** At this load and above, the result is 0. */
  private static final double HIGH_LOAD = 0.8;

  /** The weight of the newest sample. The CPU clock advances in steps of 10 ms. */
  private static final double SAMPLE_WEIGHT = 0.25;

  private final LongSupplier cpuClock;
  private final LongSupplier clock;
  private final int processorCount;
  private long lastCpuNanos;
  private long lastNanos;
  private double load = 1;

  SpareCpuMeter(LongSupplier cpuClock, LongSupplier clock, int processorCount) {
    this.cpuClock = cpuClock;
    this.clock = clock;
    this.processorCount = processorCount;
    lastCpuNanos = cpuClock.getAsLong();
    lastNanos = clock.getAsLong();
  }

  public static SpareCpuMeter createForThisProcess() {
    return new SpareCpuMeter(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
        System::nanoTime,
        Runtime.getRuntime().availableProcessors());
  }

  /** Returns a value from 0, for a busy node, to 1. Call it about every 50 ms. */
  public double measureSpareCpu() {
    long cpuNanos = cpuClock.getAsLong();
    long nowNanos = clock.getAsLong();
    double sample =
        (double) (cpuNanos - lastCpuNanos) / Math.max(1, nowNanos - lastNanos) / processorCount;
    load += SAMPLE_WEIGHT * (Math.min(1, sample) - load);
    lastCpuNanos = cpuNanos;
    lastNanos = nowNanos;
    return Math.clamp((HIGH_LOAD - load) / (HIGH_LOAD - LOW_LOAD), 0, 1);
  }
}
