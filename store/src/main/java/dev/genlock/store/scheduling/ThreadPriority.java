package dev.genlock.store.scheduling;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.genlock.protocol.transport.EventLoop;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a thread of the commit path preempt the read loops when it wakes. A commit passes through
 * six such wake-ups, and on busy CPUs each otherwise waits for the end of a read loop's time slice.
 * See journal/write-path.md.
 *
 * <p>The nice value needs {@code CAP_SYS_NICE} or {@code RLIMIT_NICE}. The short time slice needs
 * no privilege, and takes effect from Linux 6.12. Other systems keep their defaults.
 */
public final class ThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int NICE = -10;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_SIZE = 48;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  /** Threads that the caller starts later do not inherit its priority. */
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private static final long CALL_NUMBER =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> 314;
        case "Linux aarch64" -> 274;
        default -> 0;
      };

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private static final long CHECK_INTERVAL_NANOS = 100_000_000;
  private static final double LOWERING_UTILIZATION = 0.6;
  private static final double RAISING_UTILIZATION = 0.45;

  /** Consecutive checks below {@link #RAISING_UTILIZATION} that raise the priority again. */
  private static final int RAISING_CHECK_COUNT = 5;

  private final EventLoop loop;
  private final long timeSliceNanos;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long checkNanos;
  private long checkCpuNanos;
  private boolean raised = true;
  private int lowCheckCount;

  private ThreadPriority(EventLoop loop, long timeSliceNanos) {
    this.loop = loop;
    this.timeSliceNanos = timeSliceNanos;
    checkNanos = loop.getNanoTime();
    checkCpuNanos = threads.getCurrentThreadCpuTime();
  }

  /** Raises the calling thread's priority as far as allowed, and returns whether in full. */
  public static boolean raisePriority(long timeSliceNanos) {
    if (CALL_NUMBER == 0) {
      return false;
    }
    if (trySetAttributes(NICE, timeSliceNanos)) {
      return true;
    }
    LOG.info(
        "thread {} may not use nice value {}, so writes are slower while all CPUs are busy",
        Thread.currentThread().getName(),
        NICE);
    trySetAttributes(0, timeSliceNanos);
    return false;
  }

  /**
   * Keeps the priority of {@code loop} raised except while it is busy most of the time, as in a
   * load, when it would starve the read loops.
   */
  public static void raiseUnlessBusy(EventLoop loop, long timeSliceNanos) {
    loop.execute(
        () -> {
          if (raisePriority(timeSliceNanos)) {
            new ThreadPriority(loop, timeSliceNanos).scheduleCheck();
          }
        });
  }

  private void scheduleCheck() {
    loop.schedule(CHECK_INTERVAL_NANOS, this::checkUtilization);
  }

  private void checkUtilization() {
    long nowNanos = loop.getNanoTime();
    long cpuNanos = threads.getCurrentThreadCpuTime();
    double utilization = (double) (cpuNanos - checkCpuNanos) / (nowNanos - checkNanos);
    checkNanos = nowNanos;
    checkCpuNanos = cpuNanos;
    lowCheckCount = utilization < RAISING_UTILIZATION ? lowCheckCount + 1 : 0;
    if (raised ? utilization > LOWERING_UTILIZATION : lowCheckCount >= RAISING_CHECK_COUNT) {
      raised = !raised;
      trySetAttributes(raised ? NICE : 0, timeSliceNanos);
    }
    scheduleCheck();
  }

  /** Calls {@code sched_setattr}, for which older C libraries have no function. */
  private static boolean trySetAttributes(int nice, long timeSliceNanos) {
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow("syscall");
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_SIZE, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_SIZE);
      attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(JAVA_INT, NICE_OFFSET, nice);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, timeSliceNanos);
      return (long) SYSCALL.invokeExact(function, CALL_NUMBER, 0L, attributes, 0L) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setattr", e);
    }
  }
}
