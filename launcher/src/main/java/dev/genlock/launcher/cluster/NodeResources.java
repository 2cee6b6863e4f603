package dev.genlock.launcher.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The memory and processors that one node may use, and the JVM options that follow from them.
 *
 * <p>A store node gives two ninths of its memory to the heap, or from 9 GiB on the greater of 2 GiB
 * and an eighth. The off-heap tables get what the heap, network buffers and the JVM itself leave.
 */
public record NodeResources(NodeRole role, long memoryBytes, int processorCount) {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;
  private static final String SERIAL_GC_OPTION = "-XX:+UseSerialGC";
  private static final String ZGC_OPTION = "-XX:+UseZGC";

  /**
   * The methods of a store node that run for control work, or once per round of writes. Optimizing
   * one takes every node up to 300 ms at the same time, far more than it saves. See
   * journal/rollout-cost.md.
   */
  private static final List<String> STORE_CONTROL_METHODS =
      List.of(
          "dev.genlock.core.image.*::*",
          "dev.genlock.protocol.codec.MessageCodec::*",
          "dev.genlock.protocol.codec.NullCheck::*",
          "dev.genlock.protocol.control.*::*",
          "dev.genlock.protocol.process.LogBounds::*",
          "dev.genlock.protocol.security.Principal$RouteRoles::of",
          "dev.genlock.protocol.serving.RouteFrames::*",
          "dev.genlock.store.disk.LogWriter*::*",
          "dev.genlock.store.disk.RecordFileWriter::*",
          "dev.genlock.store.lease.ManifestCache*::*",
          "dev.genlock.store.lease.Registry*::*",
          "dev.genlock.store.materialization.*::*Backfill*",
          "dev.genlock.store.materialization.backfill.Backfill*::*",
          "dev.genlock.store.materialization.BackgroundWork*::*",
          "dev.genlock.store.materialization.write.BackgroundTask*::*",
          "dev.genlock.store.materialization.write.BackfillPacer*::*",
          "dev.genlock.store.materialization.EntryProducer::*",
          "dev.genlock.store.materialization.generation.GenerationIndex::create*",
          "dev.genlock.store.materialization.dataversion.TableReconciler::*",
          "dev.genlock.store.materialization.WorkReporter::*",
          "dev.genlock.store.materialization.ShardWriter::appendEntry",
          "dev.genlock.store.materialization.Materializer::runRound",
          "dev.genlock.store.materialization.Materializer$RoundTask::getAsInt",
          "dev.genlock.store.materialization.RoundScheduler*::run*",
          "dev.genlock.store.node.CoverageSampler*::*",
          "dev.genlock.store.node.SamplingTasks*::*",
          "dev.genlock.store.node.StatusCollector*::*",
          "dev.genlock.store.replication.*::*Roster*",
          "dev.genlock.store.replication.ReplicaSet::update*",
          "dev.genlock.store.replication.RosterChange*::*",
          "dev.genlock.store.serving.LastReadTimes*::*",
          "dev.genlock.store.serving.ReadReports*::*",
          "dev.genlock.store.serving.RouteIndex*::*",
          "dev.genlock.store.serving.RouteStates::*",
          "dev.genlock.store.serving.ServingRoute::<init>",
          "dev.genlock.store.serving.Subscriptions*::*",
          "dev.genlock.store.serving.TopologyUpdates::*",
          "dev.genlock.store.*::tick",
          "dev.genlock.transform.ProjectorCompiler*::*",
          "com.google.common.collect.*::*",
          "dev.cel.checker.*::*",
          "dev.cel.common.navigation.*::*",
          "dev.cel.parser.*::*",
          "io.netty.channel.SingleThreadIoEventLoop::run",
          "java.lang.classfile.*::*",
          "java.lang.invoke.InvokerBytecodeGenerator*::*",
          "javax.management.*::*",
          "jdk.internal.classfile.*::*",
          "org.antlr.*::*",
          "tools.jackson.databind.*::*");

  /** The smallest {@code memoryBytes} with which a node works. */
  public static final long MIN_MEMORY_BYTES = 256 * MIB;

  /** Returns 80% of the machine's memory, or of the container's limit. */
  static long getUsableMemoryBytes() {
    return getMachineMemoryBytes() / 5 * 4;
  }

  /** Returns the machine's memory, or the container's limit. */
  public static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * Returns 80% of the machine or, for a store node, all that the operating system does not need.
   */
  public static long computeDefaultMemoryBytes(NodeRole role, long machineBytes) {
    long storeBytes = machineBytes - Math.max(256 * MIB, machineBytes / 16);
    return Math.max(machineBytes / 5 * 4, role == NodeRole.STORE ? storeBytes : 0);
  }

  /**
   * Returns one node's share of a machine on which the whole cluster runs. Half of the processors
   * and a quarter of {@code usableMemoryBytes} are left for clients.
   *
   * @param processorCount the processors on which nodes of this role may run
   */
  static NodeResources computeShare(
      NodeRole role, ClusterOptions options, long usableMemoryBytes, int processorCount) {
    long clusterBytes =
        Objects.requireNonNullElse(options.memoryBytes(), usableMemoryBytes / 4 * 3);
    long smallNodeBytes = Math.clamp(clusterBytes / 16, MIN_MEMORY_BYTES, 2 * GIB);
    if (role != NodeRole.STORE) {
      int processorLimit = role == NodeRole.REGISTRY ? 2 : 4;
      return new NodeResources(role, smallNodeBytes, Math.min(processorCount, processorLimit));
    }
    int smallNodeCount = options.registryNodeCount() + (options.historyLocation() == null ? 1 : 2);
    long allStoresBytes = clusterBytes - smallNodeBytes * smallNodeCount;
    boolean pinned = options.cpusByRole().containsKey(role);
    int storeProcessorCount = pinned ? processorCount : processorCount / 2;
    return new NodeResources(
        role,
        Math.max(MIN_MEMORY_BYTES, allStoresBytes / options.storeNodeCount()),
        Math.min(processorCount, Math.clamp(storeProcessorCount / options.storeNodeCount(), 2, 8)));
  }

  public long getHeapBytes() {
    long share =
        role == NodeRole.STORE
            ? Math.clamp(2 * GIB, memoryBytes / 8, memoryBytes / 9 * 2)
            : memoryBytes / 5 * 3;
    return Math.clamp(share, 128 * MIB, 8 * GIB);
  }

  /**
   * Each read loop retains up to 8 MiB of buffers after large reads, so the heap limits them too.
   */
  public int getReadLoopCount() {
    return Math.clamp(getHeapBytes() / (64 * MIB), 1, Math.ceilDiv(3 * processorCount, 4));
  }

  /** With fewer than three processors it returns 0, and the node loop owns the shards. */
  public int getShardLoopCount() {
    return processorCount < 3
        ? 0
        : Math.clamp(getHeapBytes() / (128 * MIB), 1, Math.min(processorCount / 2, 8));
  }

  public long getTableMemoryBytes() {
    // Classes, code and prepared pages take about 245 MiB. Buffer limits follow the heap.
    long overheadBytes = Math.max(256 * MIB, 160 * MIB + getHeapBytes() / 6);
    return Math.max(memoryBytes / 2, memoryBytes - getHeapBytes() - overheadBytes);
  }

  /** Returns the options that precede the user's {@code overrides} on the command line. */
  public List<String> createJvmOptions(List<String> overrides) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + getHeapBytes() / MIB + "m",
                "-XX:ActiveProcessorCount=" + processorCount,
                selectGarbageCollector(),
                "-XX:+ExitOnOutOfMemoryError",
                // Writes to the memory-mapped counter file can block a safepoint behind a busy
                // disk.
                "-XX:+PerfDisableSharedMem",
                // Loading classes must not trigger full collections.
                "-XX:MetaspaceSize=128m",
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
    // Compiled code must cover the branches that have not run yet. Otherwise the first rollout or
    // fault discards it, and reads run in the interpreter; see journal/read-batching.md.
    if (role != NodeRole.REGISTRY && role != NodeRole.STORE) {
      options.addAll(List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"));
    }
    if (role == NodeRole.STORE) {
      // Without counts C2 compiles every branch, but keeps its cheap null and range checks. Reads
      // take 7% less time than with no traps at all; see journal/read-loop-cost.md.
      options.addAll(
          List.of(
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:-C1ProfileBranches",
              "-XX:-ProfileInterpreter"));
      // With this limit C2 abandons a method at once, and C1 compiles it without profiling.
      options.add("-XX:CompileCommand=quiet");
      options.add("-XX:CompileCommand=dontinline,dev.genlock.protocol.codec.MessageCodec::*");
      // Replication runs once per entry. Inlined, its commit path is compiled for every caller.
      options.add("-XX:CompileCommand=dontinline,dev.genlock.store.replication.*::*");
      for (String pattern : STORE_CONTROL_METHODS) {
        options.add("-XX:CompileCommand=MaxNodeLimit," + pattern + ",1000");
      }
    }
    if (options.contains(ZGC_OPTION) && role == NodeRole.STORE) {
      options.add("-XX:SoftMaxHeapSize=" + SoftHeapLimit.MIN_BYTES / MIB + "m");
      // The heap that a load needed returns to the operating system soon after it.
      options.add("-XX:ZUncommitDelay=10");
      // ZGC allocates its initial heap before any class loads, which takes 0.7 s per GiB.
      options.add("-XX:InitialHeapSize=64m");
    } else if (options.contains(ZGC_OPTION)) {
      // ZGC otherwise spreads over the whole heap, and each first touch of a page is a fault.
      options.add("-XX:SoftMaxHeapSize=" + Math.max(GIB, getHeapBytes() / 3) / MIB + "m");
    }
    if (processorCount == 1) {
      // The compiler shares the only processor with requests, and a first touch of a page can take
      // tens of microseconds in a virtual machine.
      options.addAll(
          List.of(
              "-XX:ThreadPriorityPolicy=1",
              "-XX:CompilerThreadPriority=10",
              "-Xms" + getHeapBytes() / 2 / MIB + "m",
              // A pause depends on the survivors, not on this size.
              "-Xmn" + Math.max(32, getHeapBytes() / 5 / MIB) + "m",
              "-XX:+AlwaysPreTouch",
              "-XX:+UseTransparentHugePages"));
    } else if (options.contains(SERIAL_GC_OPTION)) {
      // With the default third, the live objects of a full catalog would fill the old generation.
      options.add("-Xmn" + getHeapBytes() / 5 / MIB + "m");
    }
    if (overrides.stream().anyMatch(option -> option.startsWith("-Xmx"))) {
      // The JVM refuses to start if one of these is above the overriding maximum.
      options.removeIf(
          option ->
              option.startsWith("-XX:SoftMaxHeapSize=")
                  || option.startsWith("-Xms")
                  || option.startsWith("-Xmn"));
    }
    return options;
  }

  /**
   * A concurrent collector needs a spare processor, and ZGC also needs spare heap. Large rows
   * fragment a small G1 heap into full collections; see journal/extreme-input.md.
   */
  private String selectGarbageCollector() {
    if (processorCount == 1 || (role == NodeRole.STORE && getHeapBytes() < 256 * MIB)) {
      return SERIAL_GC_OPTION;
    }
    return role != NodeRole.REGISTRY && getHeapBytes() >= GIB ? ZGC_OPTION : "-XX:+UseG1GC";
  }
}
