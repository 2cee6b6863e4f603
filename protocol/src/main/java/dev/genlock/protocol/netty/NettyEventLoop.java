package dev.genlock.protocol.netty;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.SuspensionMeter;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * One Netty thread. A pass reads each ready socket once and writes the frames that this produced,
 * then runs due timers and queued tasks and writes the frames that those produced. A task that is
 * submitted during a pass waits for the next one, so one that resubmits itself cannot starve the
 * sockets. Tasks and timers submitted after shutdown are dropped.
 */
final class NettyEventLoop implements EventLoop {
  private static final long TASK_BUDGET_NANOS = 1_000_000L;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final SuspensionMeter SUSPENSION_METER =
      new SuspensionMeter(System::nanoTime, NettyEventLoop::readWallClockMicros);

  private final Executor executor;
  private final Thread.UncaughtExceptionHandler uncaughtExceptionHandler;
  private final RandomGenerator random = new SplittableRandom();
  private final ArrayDeque<NettyConnection> unflushedConnections = new ArrayDeque<>();

  /** Shared by the loop's connections, so that an idle one holds no receive buffer. */
  private final byte[] receiveBuffer = new byte[2 * NettyConnection.MAX_READ_BYTES];

  NettyEventLoop(
      String threadName,
      IoHandlerFactory ioHandlerFactory,
      Thread.UncaughtExceptionHandler uncaughtExceptionHandler) {
    this.uncaughtExceptionHandler = uncaughtExceptionHandler;
    this.executor =
        new Executor(
            task -> {
              Thread thread = new FastThreadLocalThread(task, threadName);
              thread.setDaemon(true);
              return thread;
            },
            ioHandlerFactory);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getSuspendedNanos() {
    return SUSPENSION_METER.getSuspendedNanos();
  }

  @Override
  public long readReportedSuspensionNanos() {
    try {
      // The first field is CLOCK_BOOTTIME in seconds, which advances during a suspension.
      String uptime = Files.readString(Path.of("/proc/uptime"));
      return (long) (Double.parseDouble(uptime.substring(0, uptime.indexOf(' '))) * 1e9)
          - getNanoTime();
    } catch (IOException e) {
      return 0;
    }
  }

  @Override
  public long getWallTimeMicros() {
    return readWallClockMicros();
  }

  private static long readWallClockMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean isCurrentThread() {
    return executor.inEventLoop();
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException shutDown) {
      // The queue is unbounded, so only shutdown rejects a task.
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    try {
      Future<?> future =
          executor.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException shutDown) {
      return () -> {};
    }
  }

  SingleThreadIoEventLoop getExecutor() {
    return executor;
  }

  byte[] getReceiveBuffer() {
    return receiveBuffer;
  }

  void scheduleFlush(NettyConnection connection) {
    unflushedConnections.add(connection);
  }

  void reportUncaught(Throwable error) {
    uncaughtExceptionHandler.uncaughtException(Thread.currentThread(), error);
  }

  void startShutdown() {
    Future<?> unused = executor.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  void awaitTermination() {
    if (!isCurrentThread()) {
      executor.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable error) {
      reportUncaught(error);
    }
  }

  private void flushConnections() {
    for (NettyConnection next; (next = unflushedConnections.poll()) != null; ) {
      next.writeToSocket();
    }
  }

  private final class Executor extends SingleThreadIoEventLoop {
    private boolean hasBacklog;
    private long tasksEndedNanos;

    Executor(ThreadFactory threadFactory, IoHandlerFactory ioHandlerFactory) {
      super(null, threadFactory, ioHandlerFactory);
    }

    /** Netty calls this once per pass, after socket events. */
    @Override
    protected boolean runAllTasks(long timeoutNanos) {
      flushConnections();
      long startNanos = ticker().nanoTime();
      for (Runnable timer; (timer = pollScheduledTask(startNanos)) != null; ) {
        timer.run();
      }
      int taskCount = pendingTasks();
      runQueuedTasks(taskCount);
      flushConnections();
      afterRunningAllTasks();
      return taskCount > 0;
    }

    /**
     * Runs up to {@code taskCount} tasks. A backlog gets as much time as the rest of the pass took.
     */
    private void runQueuedTasks(int taskCount) {
      long startNanos = ticker().nanoTime();
      long budgetNanos = Math.max(TASK_BUDGET_NANOS, hasBacklog ? startNanos - tasksEndedNanos : 0);
      hasBacklog = false;
      for (int i = 0; i < taskCount && !hasBacklog; i++) {
        Runnable task = pollTask();
        if (task == null) {
          break;
        }
        runGuarded(task);
        tasksEndedNanos = ticker().nanoTime();
        hasBacklog = i + 1 < taskCount && tasksEndedNanos - startNanos > budgetNanos;
      }
    }
  }
}
