package dev.genlock.harness.bench;

import dev.genlock.harness.cluster.LocalCluster;
import dev.genlock.harness.load.RunSchedule;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Adds a {@link StoreFault} to other disturbances, and repairs it before the next run. */
final class FaultInjector implements Disturbances {
  private final StoreFault fault;
  private final LocalCluster cluster;
  private final Disturbances others;
  private final CpuMeter serverCpu;
  private final EventLog events;
  private @Nullable CompletableFuture<Void> injection;

  FaultInjector(
      StoreFault fault,
      LocalCluster cluster,
      Disturbances others,
      CpuMeter serverCpu,
      EventLog events) {
    this.fault = fault;
    this.cluster = cluster;
    this.others = others;
    this.serverCpu = serverCpu;
    this.events = events;
  }

  @Override
  public void schedule(RunSchedule schedule) {
    others.schedule(schedule);
    long faultNanos = schedule.getWindowEndNanos(0) + schedule.durationNanos() / 3;
    injection =
        CompletableFuture.runAsync(
            () -> {
              // A killed process takes its CPU time with it.
              serverCpu.sampleCpuNanos();
              events.runStep("the fault", () -> fault.inject(cluster));
            },
            CompletableFuture.delayedExecutor(
                faultNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
  }

  @Override
  public void finish() {
    Objects.requireNonNull(injection).join();
    others.finish();
    fault.repair(cluster);
  }
}
