package dev.genlock.simulator.machine;

import dev.genlock.protocol.transport.SuspensionMeter;
import java.util.ArrayList;
import java.util.List;

/** One start of a program: its event loops and its monotonic clock. */
public final class SimulatedProcess {
  final SimulatedHost host;
  private final long startNanos;
  private final long originNanos;
  private final double clockRate;
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final List<Runnable> stopActions = new ArrayList<>();
  private final SuspensionMeter suspensionMeter;
  private long trueSuspendedNanos;
  private boolean running = true;
  private long pausedUntilNanos;
  private long suspendedUntilNanos;

  SimulatedProcess(SimulatedHost host, long originNanos, double clockRate) {
    this.host = host;
    this.startNanos = host.scheduler.getNowNanos();
    this.originNanos = originNanos;
    this.clockRate = clockRate;
    // The two clocks of a real machine share their drift.
    suspensionMeter = new SuspensionMeter(this::getRunningNanos, host::getWallTimeMicros);
  }

  public SimulatedLoop createLoop() {
    SimulatedLoop loop = new SimulatedLoop(this);
    loops.add(loop);
    return loop;
  }

  public List<SimulatedLoop> getLoops() {
    return loops;
  }

  public boolean isRunning() {
    return running;
  }

  /** Stops every loop for {@code durationNanos}, as SIGSTOP or a garbage collection does. */
  public void pause(long durationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, host.scheduler.getNowNanos() + durationNanos);
    loops.forEach(loop -> loop.pause(durationNanos));
  }

  /** Stops every loop and the monotonic clock, as the suspension of a machine does. */
  public void suspend(long durationNanos) {
    pause(durationNanos);
    long nowNanos = host.scheduler.getNowNanos();
    long previousEndNanos = Math.max(suspendedUntilNanos, nowNanos);
    suspendedUntilNanos = Math.max(previousEndNanos, nowNanos + durationNanos);
    trueSuspendedNanos += suspendedUntilNanos - previousEndNanos;
  }

  boolean isPaused() {
    return host.scheduler.getNowNanos() < pausedUntilNanos;
  }

  void addStopAction(Runnable action) {
    stopActions.add(action);
  }

  void stop() {
    running = false;
    stopActions.forEach(Runnable::run);
  }

  public long getNanoTime() {
    return originNanos + (long) (getRunningNanos() * clockRate);
  }

  /** Returns the true time since the start, without suspensions. */
  private long getRunningNanos() {
    return Math.max(host.scheduler.getNowNanos(), suspendedUntilNanos)
        - trueSuspendedNanos
        - startNanos;
  }

  long getSuspendedNanos() {
    return suspensionMeter.getSuspendedNanos();
  }

  long toTrueDuration(long localNanos) {
    return (long) (localNanos / clockRate) + 2;
  }
}
