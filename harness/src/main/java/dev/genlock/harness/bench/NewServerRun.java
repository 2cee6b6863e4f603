package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.harness.load.CallStatistics;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.netty.NettyNetwork;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Starts a model server in a new JVM with default options. From the moment its readers are open it
 * takes the traffic of the workload's last client, which has the most deployments.
 */
public final class NewServerRun {
  private static final double TIMEOUT_SECONDS = 0.15;
  private static final int DURATION_SECONDS = 6;

  /** The standard input of the new process. */
  record Settings(WorkloadSpec workload, List<Address> addresses, double vectorsPerSecond) {}

  private NewServerRun() {}

  /**
   * Returns the description of the result, or throws if a read failed or a second after the first
   * missed the latency limit.
   */
  static String measure(WorkloadSpec spec, LocalCluster cluster, double vectorsPerSecond) {
    ObjectNode settings =
        JsonCodec.getMapper()
            .valueToTree(new Settings(spec, cluster.getStoreAddresses(), vectorsPerSecond));
    settings.withObject("/workload/reads").put("timeout_seconds", TIMEOUT_SECONDS);
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("genlock.class.path", System.getProperty("java.class.path")),
                NewServerRun.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(cluster.getClientEnvironment());
    try {
      Process process = builder.start();
      try (OutputStream input = process.getOutputStream()) {
        input.write(JsonCodec.getMapper().writeValueAsBytes(settings));
      }
      String result =
          new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
      if (process.onExit().join().exitValue() != 0) {
        throw new GenlockException(ErrorCode.UNAVAILABLE, result);
      }
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("ClosingStandardOutputStreams") // The event log does not close its sink.
  public static void main(String[] arguments) throws IOException {
    Settings settings = JsonCodec.read(System.in.readAllBytes(), Settings.class);
    Workload workload = new Workload(settings.workload);
    AcknowledgedVersions versions = new AcknowledgedVersions(workload, false);
    List<CallStatistics> windows;
    long startNanos = System.nanoTime();
    long openNanos;
    try (NettyNetwork network = new NettyNetwork();
        GenlockTarget target =
            new GenlockTarget(
                workload,
                settings.addresses,
                ClientOptions.fromEnvironment(),
                network,
                new EventLog(System.err::println))) {
      ReadLoad load =
          new ReadLoad(
              workload,
              target,
              network.createLoop("bench-read"),
              new int[] {settings.workload.reads().clientCount() - 1},
              versions,
              new SplittableRandom());
      load.waitUntilOpen();
      openNanos = System.nanoTime();
      RunSchedule schedule = RunSchedule.ofSeconds(openNanos, 1, DURATION_SECONDS - 1, 1);
      List<PoissonDriver> drivers = List.of(load.start(schedule, settings.vectorsPerSecond));
      RunSchedule.sleepUntil(schedule.getWindowEndNanos(schedule.getWindowCount()));
      windows =
          IntStream.range(0, DURATION_SECONDS)
              .mapToObj(index -> PoissonDriver.collectWindow(drivers, index))
              .toList();
    }
    CallStatistics total = CallStatistics.sum(windows);
    System.out.printf(
        Locale.ROOT,
        "a new JVM connected and opened its readers in %d ms, and %d of %d reads failed; p99 by second: %s ms %s%n",
        TimeUnit.NANOSECONDS.toMillis(openNanos - startNanos),
        total.getFailureCount(),
        total.getFailureCount() + total.getSuccessCount(),
        windows.stream()
            .map(window -> String.format(Locale.ROOT, "%.1f", window.getPercentileMillis(99)))
            .toList(),
        String.join("; ", total.getExamples()));
    double maxP99Millis = settings.workload.measurement().maxP99Millis();
    boolean passed =
        total.getFailureCount() + total.getWrongAnswerCount() == 0
            && windows.stream().skip(1).allMatch(w -> w.getPercentileMillis(99) < maxP99Millis);
    System.exit(passed ? 0 : 1);
  }
}
