package dev.genlock.store.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.genlock.store.scheduling.SystemCalls.Call;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins event loops to CPUs on Linux. The kernel balances the weights of threads, so it otherwise
 * puts two read loops on one CPU while background threads fill another. See
 * journal/read-loop-affinity.md.
 */
public final class ThreadAffinity {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadAffinity.class);

  /** The mask has room for 8,192 CPUs, the most that Linux supports. */
  private static final int MASK_WORD_COUNT = 128;

  private ThreadAffinity() {}

  /**
   * Returns a distinct CPU for each loop, or an empty list unless {@code allowedCpus} has exactly
   * {@code loopCount}. With more CPUs, as under a quota, a pinned loop could not move to an idle
   * one. The order is random, so that the first loops of processes that share CPUs do not all get
   * the same one.
   */
  public static List<Integer> selectLoopCpus(
      List<Integer> allowedCpus, int loopCount, RandomGenerator random) {
    if (allowedCpus.size() != loopCount) {
      return List.of();
    }
    List<Integer> cpus = new ArrayList<>(allowedCpus);
    Collections.shuffle(cpus, random);
    return cpus;
  }

  /**
   * Returns the CPUs of the calling thread, or an empty list if the system does not report them.
   */
  public static List<Integer> readAllowedCpus() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      return SystemCalls.tryCall(Call.SCHED_GETAFFINITY, 0, mask.byteSize(), mask.address())
          ? BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList()
          : List.of();
    }
  }

  /**
   * Restricts the calling thread, and the threads that it starts, to {@code cpu}. If the kernel
   * refuses that, the thread keeps its CPUs.
   */
  public static void pinCurrentThread(int cpu) {
    BitSet cpus = new BitSet();
    cpus.set(cpu);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cpus.toLongArray());
      if (!SystemCalls.tryCall(Call.SCHED_SETAFFINITY, 0, mask.byteSize(), mask.address())) {
        LOG.info(
            "thread {} may not be pinned to CPU {}, so requests are slower while all CPUs are busy",
            Thread.currentThread().getName(),
            cpu);
      }
    }
  }
}
