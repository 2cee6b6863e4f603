package dev.genlock.simulator.machine;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A machine: its clocks, its power state and the one process that may run on it. */
public final class SimulatedHost {
  private static final double MAX_DRIFT = 0.01;
  private static final long MAX_WALL_ERROR_MICROS = 10_000;

  final Scheduler scheduler;
  private final String name;
  private final RandomGenerator random;
  private final double clockRate;
  private final long wallErrorMicros;
  private long wallStepMicros;
  private boolean powered = true;
  private @Nullable SimulatedProcess process;

  public SimulatedHost(Scheduler scheduler, String name) {
    this.scheduler = scheduler;
    this.name = name;
    random = scheduler.splitRandom();
    // Two clocks in three run at an extreme of the tolerated drift.
    clockRate = 1 + Math.clamp(random.nextDouble(-3, 3) * MAX_DRIFT, -MAX_DRIFT, MAX_DRIFT);
    wallErrorMicros = random.nextLong(-MAX_WALL_ERROR_MICROS, MAX_WALL_ERROR_MICROS);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public String getName() {
    return name;
  }

  /** Starts a process whose monotonic clock has an arbitrary origin, possibly near overflow. */
  public SimulatedProcess startProcess() {
    if (process != null) {
      throw new IllegalStateException(name + " already runs a process");
    }
    powered = true;
    long originNanos =
        switch (random.nextInt(4)) {
          case 0 -> random.nextLong(1_000_000_000L);
          case 1 -> -random.nextLong(20_000_000_000L);
          default -> random.nextLong(-1L << 60, 1L << 60);
        };
    process = new SimulatedProcess(this, originNanos, clockRate);
    return process;
  }

  public @Nullable SimulatedProcess findProcess() {
    return process;
  }

  /** Ends the process. After a power loss its peers are not told that connections closed. */
  public void stopProcess(boolean powerLoss) {
    powered &= !powerLoss;
    if (process != null) {
      process.stop();
      process = null;
    }
  }

  /** Sets the offset of the wall clock from the true time; 0 corrects it. */
  public void setWallStepMicros(long stepMicros) {
    wallStepMicros = stepMicros;
  }

  public long getWallTimeMicros() {
    return scheduler.getNowNanos() / 1000 + wallErrorMicros + wallStepMicros;
  }

  boolean isPowered() {
    return powered;
  }
}
