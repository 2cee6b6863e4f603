package dev.genlock.store.server;

import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.round.PacketCostModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link PacketCostModel} with Linux's counters once a second, on a thread of its own.
 *
 * <p>Only the packets of a TUN or TAP device count, because another process forwards them. Beside
 * any other interface, CPU time that follows the traffic is that of neighbors, such as other store
 * nodes.
 */
final class PacketCostMeter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PacketCostMeter.class);
  private static final long NANOS_PER_TICK = 10_000_000;

  private final PacketCostModel model =
      new PacketCostModel(Runtime.getRuntime().availableProcessors());
  private final Consumer<FrameBudget> onBudgetChanged;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("genlock-packet-cost").daemon().factory());
  private @Nullable Sample lastSample;
  private volatile double costNanos;

  /** {@code otherCpuNanos} has an arbitrary origin. */
  private record Sample(long timeNanos, long packetCount, long otherCpuNanos) {}

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
  PacketCostMeter(Consumer<FrameBudget> onBudgetChanged) {
    this.onBudgetChanged = onBudgetChanged;
    thread.scheduleWithFixedDelay(this::recordInterval, 1, 1, TimeUnit.SECONDS);
  }

  /** Thread-safe. */
  double getCostNanos() {
    return costNanos;
  }

  private void recordInterval() {
    Sample previous = lastSample;
    Sample sample;
    try {
      sample = readSample();
    } catch (IOException | RuntimeException e) {
      LOG.info("cannot measure the cost of a packet, so the frame budget stays: {}", e.toString());
      thread.shutdown();
      return;
    }
    lastSample = sample;
    if (previous == null) {
      return;
    }
    double seconds = (sample.timeNanos - previous.timeNanos) / 1e9;
    FrameBudget budget = model.getBudget();
    model.recordInterval(
        (sample.packetCount - previous.packetCount) / seconds,
        (sample.otherCpuNanos - previous.otherCpuNanos) / seconds);
    costNanos = model.getCostNanos();
    if (!model.getBudget().equals(budget)) {
      LOG.info(
          "a packet takes about {} us of CPU outside this process; the budget is now {} frames/s",
          Math.round(costNanos / 1000),
          model.getBudget().framesPerSecond());
      onBudgetChanged.accept(model.getBudget());
    }
  }

  private static Sample readSample() throws IOException {
    long timeNanos = System.nanoTime();
    Duration ownCpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    return new Sample(
        timeNanos,
        parsePacketCount(Files.readAllLines(Path.of("/proc/net/dev")), PacketCostMeter::isTunnel),
        parseBusyNanos(Files.readAllLines(Path.of("/proc/stat")), timeNanos) - ownCpu.toNanos());
  }

  /**
   * Returns the time of all processors up to {@code timeNanos} that was not idle or stolen. The
   * kernel measures idle time exactly, but only samples busy time.
   */
  static long parseBusyNanos(List<String> statLines, long timeNanos) {
    long processorCount = statLines.stream().filter(line -> line.startsWith("cpu")).count() - 1;
    String[] fields = statLines.getFirst().split(" +", -1);
    long unusedTicks =
        Long.parseLong(fields[4]) + Long.parseLong(fields[5]) + Long.parseLong(fields[8]);
    return processorCount * timeNanos - unusedTicks * NANOS_PER_TICK;
  }

  private static boolean isTunnel(String interfaceName) {
    return Files.exists(Path.of("/sys/class/net", interfaceName, "tun_flags"));
  }

  /** Returns the packets received and sent by the busiest tunnel, or 0 if there is none. */
  static long parsePacketCount(List<String> deviceLines, Predicate<String> isTunnel) {
    return deviceLines.stream()
        .skip(2)
        .map(line -> line.strip().split("[: ]+", -1))
        .filter(fields -> isTunnel.test(fields[0]))
        .mapToLong(fields -> Long.parseLong(fields[2]) + Long.parseLong(fields[10]))
        .max()
        .orElse(0);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
