package dev.genlock.harness.bench;

import dev.genlock.harness.breakdown.LatencyTable;
import dev.genlock.harness.breakdown.MachineUsage;
import dev.genlock.harness.load.CallStatistics;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.StreamSampler;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.scheduling.ThreadAffinity;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The clients of one load process on one target, and the runs that they make. */
final class LoadRunner {
  static final String READ_LOOP_PREFIX = "bench-read-";
  private static final long USAGE_SAMPLE_LEAD_NANOS = 200_000_000;

  private final Workload workload;
  private final Target target;
  private final CpuMeter clientCpu = new CpuMeter(() -> List.of(ProcessHandle.current()));
  private final CpuMeter serverCpu;
  private final MachineMeter machines;
  private final Map<String, Double> openSeconds;
  private final EventLog events;
  private final Consumer<String> progress;
  private final List<ReadLoad> readLoads = new ArrayList<>();
  private final List<WriteLoad> writeLoads = new ArrayList<>();
  private final List<EventLoad> eventLoads = new ArrayList<>();

  /** Opens the clients, on as many loops of {@code network} as this process has CPUs for. */
  LoadRunner(
      Workload workload,
      Target target,
      NettyNetwork network,
      WorkerShare share,
      CpuMeter serverCpu,
      MachineMeter machines,
      EventLog events,
      Consumer<String> progress) {
    long startNanos = System.nanoTime();
    this.workload = workload;
    this.machines = machines;
    this.target = target;
    this.serverCpu = serverCpu;
    this.events = events;
    this.progress = progress;
    WorkloadSpec spec = workload.getSpec();
    SplittableRandom random = new SplittableRandom(spec.seed() * 1_000_003 + share.index());
    int cpuCount = Runtime.getRuntime().availableProcessors();
    int writeClientCount = StreamSampler.hasStreams(workload) ? spec.writes().clientCount() : 0;
    List<int[]> writeClients =
        share.assignWriteClients(writeClientCount, Math.ceilDiv(cpuCount, 4));
    AcknowledgedVersions versions =
        new AcknowledgedVersions(
            workload, target.promisesReadAfterWrite() && !writeClients.isEmpty());
    for (int[] clients : writeClients) {
      EventLoop loop = network.createLoop("bench-write-" + writeLoads.size());
      writeLoads.add(
          new WriteLoad(workload, target, loop, clients.length, versions, random.split()));
    }
    int eventClientCount = spec.events().eventsPerSecond() > 0 ? spec.writes().clientCount() : 0;
    for (int[] clients : share.assignWriteClients(eventClientCount, Math.ceilDiv(cpuCount, 4))) {
      EventLoop loop = network.createLoop("bench-events-" + eventLoads.size());
      eventLoads.add(
          new EventLoad(workload, target, loop, clients.length, versions, random.split()));
    }
    int maxLoopCount = Math.max(1, cpuCount - writeLoads.size() - eventLoads.size());
    if (maxLoopCount > 1 && spec.reads().clientCount() <= 2 * maxLoopCount) {
      // Loops with two clients would saturate while those with one left their CPUs half idle.
      maxLoopCount *= 2;
    }
    List<EventLoop> readLoops = new ArrayList<>();
    for (int[] clients : share.assignReadClients(spec.reads().clientCount(), maxLoopCount)) {
      EventLoop loop = network.createLoop(READ_LOOP_PREFIX + readLoads.size());
      readLoops.add(loop);
      readLoads.add(new ReadLoad(workload, target, loop, clients, versions, random.split()));
    }
    writeLoads.forEach(WriteLoad::waitUntilOpen);
    readLoads.forEach(ReadLoad::waitUntilOpen);
    // With several vectors per call all loops cost the same, and pinning would leave CPUs idle.
    if (spec.reads().vectorsPerCall() == 1) {
      // Not earlier, because the threads that opening a client starts would inherit a loop's CPU.
      pinLoops(readLoops);
    }
    openSeconds =
        Map.of(
            "worker " + share.index() + " on " + machines.name(),
            (System.nanoTime() - startNanos) / 1e9);
  }

  /**
   * Divides {@code loops}, the costliest of which come first, among the CPUs unless one is spare.
   * Linux balances their number, so the costliest would often share a CPU and fall behind.
   */
  private static void pinLoops(List<EventLoop> loops) {
    List<Integer> cpus = ThreadAffinity.readAllowedCpus();
    if (cpus.isEmpty() || loops.size() < cpus.size()) {
      return;
    }
    for (int index = 0; index < loops.size(); index++) {
      int cpu = cpus.get(WorkerShare.getLoopIndex(index, cpus.size()));
      loops.get(index).execute(() -> ThreadAffinity.pinCurrentThread(cpu));
    }
  }

  /** Makes one run, and returns when its calls have completed. */
  RunRecord run(
      double vectorsPerSecond,
      RunSchedule plannedSchedule,
      boolean endsAtFailedWindow,
      BackgroundOperations backgroundOperations) {
    backgroundOperations.schedule(plannedSchedule);
    RunSchedule schedule = plannedSchedule.extendBy(backgroundOperations.getMaxExtension());
    List<PoissonDriver> readers = startReads(schedule, vectorsPerSecond);
    List<PoissonDriver> writers = startWrites(schedule);
    List<CompletableFuture<RunRecord.Counters>> samples = new ArrayList<>();
    CompletableFuture<Supplier<List<MachineUsage>>> usageMeter =
        scheduleSample(this::startUsageMeter, schedule.getWindowEndNanos(0));
    List<CompletableFuture<Long>> storeCpuSamples = new ArrayList<>();
    List<Double> storeCpuCounts = new ArrayList<>();
    List<CallStatistics> readWindows = new ArrayList<>();
    for (int index = 0; index <= schedule.getWindowCount(); index++) {
      samples.add(scheduleSample(this::sampleCounters, schedule.getWindowEndNanos(index)));
      storeCpuSamples.add(
          scheduleSample(serverCpu::sampleStoreCpuNanos, schedule.getWindowEndNanos(index)));
    }
    for (int index = 0; index <= schedule.getWindowCount(); index++) {
      RunSchedule.sleepUntil(schedule.getWindowEndNanos(index));
      CallStatistics reads = PoissonDriver.collectWindow(readers, index);
      readWindows.add(reads);
      Double storeCpuCount = null;
      if (index > 0 && storeCpuSamples.get(index).join() > 0) {
        double cpuNanos = storeCpuSamples.get(index).join() - storeCpuSamples.get(index - 1).join();
        storeCpuCount =
            cpuNanos / (schedule.getWindowEndNanos(index) - schedule.getWindowEndNanos(index - 1));
        storeCpuCounts.add(storeCpuCount);
      }
      RunSummary.Window window =
          RunSummary.Window.of(reads, storeCpuCount, workload.getSpec().measurement());
      if (index > 0 && schedule.getWindowCount() > 1) {
        long rowCount =
            samples.get(index).join().subtract(samples.get(index - 1).join()).writtenRowCount();
        progress.accept(
            "  window " + index + ": " + window.format() + ", " + rowCount + " rows written");
      }
      if ((index > 0 && endsAtFailedWindow && !window.passed())
          || (index >= plannedSchedule.getWindowCount() && !backgroundOperations.isInProgress())) {
        break;
      }
    }
    List<MachineUsage> usages = usageMeter.join().get();
    int lastIndex = readWindows.size() - 1;
    RunRecord.Counters counters = samples.get(lastIndex).join().subtract(samples.getFirst().join());
    samples.forEach(sample -> sample.cancel(false));
    storeCpuSamples.forEach(sample -> sample.cancel(false));
    readers.forEach(PoissonDriver::stop);
    writers.forEach(PoissonDriver::stop);
    CallStatistics writes = CallStatistics.sum(collectWindows(writers, 1, lastIndex));
    if (lastIndex < schedule.getWindowCount()) {
      // The unfinished window is not reported, but its wrong answers count.
      readWindows.getFirst().add(PoissonDriver.collectWindow(readers, lastIndex + 1));
    }
    backgroundOperations.finish();
    long originNanos = schedule.getWindowEndNanos(0);
    return new RunRecord(
        vectorsPerSecond,
        (schedule.getWindowEndNanos(lastIndex) - originNanos) / 1e9,
        readWindows,
        storeCpuCounts,
        writes,
        counters,
        events.takeEvents(originNanos),
        events.takeNotices(originNanos),
        collectDetail(readers, usages, originNanos));
  }

  /**
   * Like {@link #run} without disturbances, but collects the windows only at the end. The workers
   * of a machine would otherwise all do that at the start of each window, and delay its reads.
   */
  RunRecord runWithoutProgress(double vectorsPerSecond, RunSchedule schedule) {
    // The first sample loads classes, which must not happen in a measured window.
    sampleCounters();
    var _ = startUsageMeter().get();
    List<PoissonDriver> readers = startReads(schedule, vectorsPerSecond);
    List<PoissonDriver> writers = startWrites(schedule);
    long originNanos = schedule.getWindowEndNanos(0);
    // Reading /proc takes milliseconds, so that is done outside the measured windows too.
    RunSchedule.sleepUntil(originNanos - USAGE_SAMPLE_LEAD_NANOS);
    Supplier<List<MachineUsage>> usageMeter = startUsageMeter();
    RunSchedule.sleepUntil(originNanos);
    RunRecord.Counters first = sampleCounters();
    RunSchedule.sleepUntil(originNanos + schedule.durationNanos());
    RunRecord.Counters last = sampleCounters();
    List<MachineUsage> usages = usageMeter.get();
    RunSchedule.sleepUntil(
        System.nanoTime() + workload.getSpec().reads().toTimeout().toNanos() / 2);
    return new RunRecord(
        vectorsPerSecond,
        schedule.durationNanos() / 1e9,
        collectWindows(readers, 0, schedule.getWindowCount()),
        List.of(),
        CallStatistics.sum(collectWindows(writers, 1, schedule.getWindowCount())),
        last.subtract(first),
        events.takeEvents(originNanos),
        events.takeNotices(originNanos),
        collectDetail(readers, usages, originNanos));
  }

  private Supplier<List<MachineUsage>> startUsageMeter() {
    return machines.start(readLoads.isEmpty() ? "writer" : "client");
  }

  private RunDetail collectDetail(
      List<PoissonDriver> readers, List<MachineUsage> usages, long originNanos) {
    LatencyTable reads = PoissonDriver.collectLatencyTable(readers);
    if (!readers.isEmpty()) {
      reads.assignClient(machines.name());
    }
    return new RunDetail(
        Instant.now().minusNanos(System.nanoTime() - originNanos),
        reads,
        usages,
        openSeconds,
        events.takeBackfills(),
        events.takeMassRollout(originNanos),
        events.takeManifestUses(originNanos));
  }

  private static List<CallStatistics> collectWindows(
      List<PoissonDriver> drivers, int firstIndex, int lastIndex) {
    return IntStream.rangeClosed(firstIndex, lastIndex)
        .mapToObj(index -> PoissonDriver.collectWindow(drivers, index))
        .toList();
  }

  List<PoissonDriver> startReads(RunSchedule schedule, double vectorsPerSecond) {
    return readLoads.stream().map(load -> load.start(schedule, vectorsPerSecond)).toList();
  }

  List<PoissonDriver> startWrites(RunSchedule schedule) {
    return Stream.concat(
            writeLoads.stream().map(load -> load.start(schedule)),
            eventLoads.stream().map(load -> load.start(schedule)))
        .toList();
  }

  long getWrittenRowCount() {
    return writeLoads.stream().mapToLong(WriteLoad::getAcknowledgedRowCount).sum()
        + eventLoads.stream().mapToLong(EventLoad::getAcknowledgedEventCount).sum();
  }

  private RunRecord.Counters sampleCounters() {
    return new RunRecord.Counters(
        target.getReadMessageCount(),
        getWrittenRowCount(),
        clientCpu.sampleCpuNanos(),
        serverCpu.sampleCpuNanos());
  }

  private static <T> CompletableFuture<T> scheduleSample(Supplier<T> sample, long timeNanos) {
    return CompletableFuture.supplyAsync(
        sample,
        CompletableFuture.delayedExecutor(timeNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
  }
}
