package dev.genlock.harness.load;

import dev.genlock.client.ReadTiming;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.breakdown.LatencyTable;
import dev.genlock.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts calls on one event loop at the times of a Poisson process, whether or not earlier calls
 * have completed, and keeps the statistics of each window of one run.
 *
 * <p>A call belongs to the window of its scheduled time, and its latency starts then, so a stalled
 * generator or server cannot hide a delay. A call that the generator cannot start within the
 * timeout fails without being sent.
 */
public final class PoissonDriver {
  /** Bounds one pass, so that a generator that is behind still lets the loop read replies. */
  private static final long MAX_PASS_NANOS = 500_000;

  /** The time past its timeout after which a call that never completed is counted as failed. */
  private static final long ABANDON_DELAY_NANOS = 5_000_000_000L;

  private static final long POLL_INTERVAL_NANOS = 10_000_000;

  private final EventLoop loop;
  private final RunSchedule schedule;
  private final double burstFraction;
  private final double meanIntervalNanos;
  private final long timeoutNanos;
  private final RandomGenerator random;
  private final Operation operation;
  private final @Nullable Window[] windows;
  private final Runnable startDueCalls = this::startDueCalls;
  private final LatencyTable measuredReads = new LatencyTable();

  /** Discarded. The warm-up must link and compile the code that records a read. */
  private final LatencyTable warmupReads = new LatencyTable();

  private long nextNanos;
  private int windowIndex;

  /** Runs on the driver's loop, and completes each call there, once. */
  public interface Operation {
    void start(Call call);

    /** Follows each group of calls that fell due together. */
    default void finishGroup() {}

    /** Returns the probability that a call is due together with the previous one. */
    default double getBurstFraction() {
      return 0;
    }
  }

  /** Starts the run. */
  public PoissonDriver(
      EventLoop loop,
      RunSchedule schedule,
      double callsPerSecond,
      Duration timeout,
      RandomGenerator random,
      Operation operation) {
    this.loop = loop;
    this.schedule = schedule;
    burstFraction = operation.getBurstFraction();
    meanIntervalNanos = 1e9 / callsPerSecond / (1 - burstFraction);
    this.timeoutNanos = timeout.toNanos();
    this.random = random;
    this.operation = operation;
    windows = new Window[schedule.getWindowCount() + 1];
    // The first call would otherwise wait until the classes of the statistics are loaded.
    windows[0] = new Window();

    nextNanos = schedule.startNanos();
    scheduleNextCall();
    loop.execute(startDueCalls);
  }

  /** Starts no further calls. Thread-safe. */
  public void stop() {
    loop.execute(() -> windowIndex = windows.length);
  }

  /** Returns the statistics of a window, once all its calls have completed. Thread-safe. */
  public CompletableFuture<CallStatistics> getStatistics(int index) {
    CompletableFuture<CallStatistics> result = new CompletableFuture<>();
    loop.execute(() -> pollWindow(index, result));
    return result;
  }

  /** Waits for one window of each driver, and returns the sum. */
  public static CallStatistics collectWindow(List<PoissonDriver> drivers, int index) {
    List<CompletableFuture<CallStatistics>> parts =
        drivers.stream().map(driver -> driver.getStatistics(index)).toList();
    return CallStatistics.sum(parts.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the timed calls of all windows but the warm-up. Thread-safe, and blocks. */
  public static LatencyTable collectLatencyTable(List<PoissonDriver> drivers) {
    LatencyTable total = new LatencyTable();
    for (PoissonDriver driver : drivers) {
      CompletableFuture.runAsync(() -> total.add(driver.measuredReads), driver.loop::execute)
          .join();
    }
    return total;
  }

  private void pollWindow(int index, CompletableFuture<CallStatistics> result) {
    Window window = getWindow(index);
    boolean abandoned =
        loop.getNanoTime() - window.lastStartNanos > timeoutNanos + ABANDON_DELAY_NANOS;
    if (index >= windowIndex || (window.pendingCount > 0 && !abandoned)) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> pollWindow(index, result));
      return;
    }
    CallStatistics copy = CallStatistics.sum(List.of(window.statistics));
    if (window.pendingCount > 0) {
      copy.recordFailures("NEVER_COMPLETED", window.pendingCount, "the call outlived its timeout");
    }
    result.complete(copy);
  }

  private void startDueCalls() {
    long passStartNanos = loop.getNanoTime();
    long nowNanos = passStartNanos;
    while (windowIndex < windows.length
        && nextNanos - passStartNanos <= 0
        && nowNanos - passStartNanos < MAX_PASS_NANOS) {
      Call call = new Call(getWindow(windowIndex), nextNanos);
      call.window.pendingCount++;
      call.window.lastStartNanos = nowNanos;
      scheduleNextCall();
      if (nowNanos - call.scheduledNanos > timeoutNanos) {
        call.recordFailure("NOT_SENT", "the load generator was more than the timeout behind");
      } else {
        startCall(call);
      }
      nowNanos = loop.getNanoTime();
    }
    operation.finishGroup();
    if (windowIndex < windows.length) {
      loop.schedule(Math.max(1, nextNanos - nowNanos), startDueCalls);
    }
  }

  private void startCall(Call call) {
    try {
      operation.start(call);
    } catch (RuntimeException error) {
      call.recordFailure(error);
    }
  }

  /** Allocates on first use, because a run may end long before its schedule does. */
  private Window getWindow(int index) {
    Window window = windows[index];
    if (window == null) {
      window = new Window();
      windows[index] = window;
    }
    return window;
  }

  private void scheduleNextCall() {
    if (burstFraction == 0 || random.nextDouble() >= burstFraction) {
      nextNanos += (long) (random.nextExponential() * meanIntervalNanos);
    }
    while (windowIndex < windows.length
        && nextNanos - schedule.getWindowEndNanos(windowIndex) >= 0) {
      windowIndex++;
    }
  }

  private static final class Window {
    final CallStatistics statistics = new CallStatistics();
    int pendingCount;
    long lastStartNanos;
  }

  /** One scheduled call. Its methods must be called on the driver's loop. */
  public final class Call {
    private final Window window;
    private final long scheduledNanos;

    private Call(Window window, long scheduledNanos) {
      this.window = window;
      this.scheduledNanos = scheduledNanos;
    }

    /** Counts one wrong vector. It does not complete the call. */
    public void recordWrongAnswer(String description) {
      window.statistics.recordWrongAnswer(description);
    }

    public void recordSuccess() {
      recordSuccess(null);
    }

    /** Returns the time of the completion. */
    public long recordSuccess(@Nullable ReadTiming timing) {
      long nowNanos = loop.getNanoTime();
      window.pendingCount--;
      window.statistics.recordSuccess(nowNanos - scheduledNanos);
      if (timing != null) {
        LatencyTable table = window == windows[0] ? warmupReads : measuredReads;
        table.recordRead(
            nowNanos - scheduledNanos, timing.getStartNanos() - scheduledNanos, timing);
      }
      return nowNanos;
    }

    public void recordFailure(Throwable error) {
      switch (error) {
        case GenlockException failure ->
            recordFailure(failure.getCode().name(), failure.getMessage());
        case CompletionException wrapper when wrapper.getCause() != null ->
            recordFailure(wrapper.getCause());
        default -> recordFailure(ErrorCode.INTERNAL.name(), error.toString());
      }
    }

    private void recordFailure(String cause, String message) {
      window.pendingCount--;
      window.statistics.recordFailures(cause, 1, message);
    }
  }
}
