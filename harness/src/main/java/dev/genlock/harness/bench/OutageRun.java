package dev.genlock.harness.bench;

import dev.genlock.harness.fault.Commands;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;

/**
 * Pauses and then kills all store nodes, and compares the CPU time of the reading clients' loops.
 */
final class OutageRun {
  private static final long PHASE_NANOS = 5_000_000_000L;

  private OutageRun() {}

  /** Starts the store nodes again, and returns the description of the result. */
  static String measure(LocalCluster cluster) {
    List<LocalNode> stores = cluster.getNodes(NodeRole.STORE);
    double normalCpuCount = measureCpuCount();
    stores.forEach(node -> Commands.pauseProcess(node.findProcess().orElseThrow()));
    double pausedCpuCount = measureCpuCount();
    stores.forEach(node -> cluster.killNode(node.getId()));
    double killedCpuCount = measureCpuCount();
    cluster.startMissingNodes();
    return String.format(
        Locale.ROOT,
        "the reading loops used %.3f CPUs before the outage, %.3f with all stores paused, and %.3f with all killed",
        normalCpuCount,
        pausedCpuCount,
        killedCpuCount);
  }

  private static double measureCpuCount() {
    long startCpuNanos = sampleCpuNanos();
    long startNanos = System.nanoTime();
    RunSchedule.sleepUntil(startNanos + PHASE_NANOS);
    return (double) (sampleCpuNanos() - startCpuNanos) / (System.nanoTime() - startNanos);
  }

  private static long sampleCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(LoadRunner.READ_LOOP_PREFIX))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
