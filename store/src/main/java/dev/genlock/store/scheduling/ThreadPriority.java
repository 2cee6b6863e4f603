package dev.genlock.store.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the threads that serve reads and commit writes outrank compilers, checkpoints and the
 * garbage collector. A thread that wakes preempts one with a longer time slice, so the slices of
 * the commit path are the shortest, and those of read loops are below the kernel's default of 1.4
 * to 3 ms. See journal/cpu-sharing.md and journal/read-loop-affinity.md.
 *
 * <p>With one processor the order is reversed. Replication then runs in short slices at the default
 * priority, so that reads, and any process that carries their packets, run between the slices. See
 * journal/relay-groups.md.
 *
 * <p>The nice value needs {@code CAP_SYS_NICE} or {@code RLIMIT_NICE}. The short time slice needs
 * no privilege, and takes effect from Linux 6.12. Other systems keep their defaults.
 */
public final class ThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

  /** The nice value and time slice of a thread, and both with one processor. 0 is the default. */
  public enum Role {
    /** Saturating reads leave the protocol loop a third of a single processor. */
    READ_LOOP(-10, 1_200_000, -3, 100_000),
    PROTOCOL_LOOP(-10, 1_000_000, 0, 300_000),
    LOG_WRITER(-10, 100_000, 0, 100_000),
    /** The JVM's thread that stops all others for a phase of a collection, and resumes them. */
    SAFEPOINT(-10, 100_000, -3, 100_000),
    /** Work that no read waits for. */
    BACKGROUND(10, 0, 10, 0);

    private final int nice;
    private final long timeSliceNanos;

    Role(int nice, long timeSliceNanos, int oneProcessorNice, long oneProcessorSliceNanos) {
      boolean hasOneProcessor = Runtime.getRuntime().availableProcessors() == 1;
      this.nice = hasOneProcessor ? oneProcessorNice : nice;
      this.timeSliceNanos = hasOneProcessor ? oneProcessorSliceNanos : timeSliceNanos;
    }
  }

  private static final String SAFEPOINT_THREAD_NAME = "VM Thread";

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_SIZE = 48;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  /** Threads that the caller starts later do not inherit its priority. */
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** The roles whose refused nice value has been logged. */
  private static final Set<Role> LIMITED_ROLES = ConcurrentHashMap.newKeySet();

  private ThreadPriority() {}

  /** Gives the calling thread the priority of {@code role}, as far as allowed. */
  public static void setPriority(Role role) {
    setPriority(0, Thread.currentThread().getName(), role);
  }

  /** Gives the JVM's safepoint thread its priority, because every loop waits for that thread. */
  public static void setSafepointPriority() {
    if (!SystemCalls.isSupported()) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (SAFEPOINT_THREAD_NAME.equals(readThreadName(thread))) {
          long threadId = Long.parseLong(thread.getFileName().toString());
          setPriority(threadId, SAFEPOINT_THREAD_NAME, Role.SAFEPOINT);
        }
      }
    } catch (IOException e) {
      LOG.info("cannot find thread {}: {}", SAFEPOINT_THREAD_NAME, e.toString());
    }
  }

  /** Returns null if the thread has ended. */
  private static @Nullable String readThreadName(Path threadDirectory) {
    try {
      return Files.readString(threadDirectory.resolve("comm")).strip();
    } catch (IOException threadEnded) {
      return null;
    }
  }

  /**
   * Sets the lowest nice value that is allowed, down to that of {@code role}.
   *
   * @param threadId the kernel's, or 0 for the calling thread
   */
  private static void setPriority(long threadId, String threadName, Role role) {
    if (!SystemCalls.isSupported()) {
      return;
    }
    int nice = role.nice;
    while (!trySetAttributes(threadId, nice, role.timeSliceNanos) && nice < 0) {
      nice++;
    }
    if (nice != role.nice && LIMITED_ROLES.add(role)) {
      LOG.info(
          "thread {} may not use nice value {}, so requests are slower while all CPUs are busy",
          threadName,
          role.nice);
    }
  }

  private static boolean trySetAttributes(long threadId, int nice, long timeSliceNanos) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_SIZE, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_SIZE);
      attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(JAVA_INT, NICE_OFFSET, nice);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, timeSliceNanos);
      return SystemCalls.tryCall(SystemCalls.Call.SCHED_SETATTR, threadId, attributes.address(), 0);
    }
  }
}
