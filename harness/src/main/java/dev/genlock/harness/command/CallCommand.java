package dev.genlock.harness.command;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.history.HistoryClock;
import dev.genlock.harness.verify.CallerGroup;
import dev.genlock.harness.verify.CallerLoad;
import dev.genlock.harness.verify.Verification;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the scenario's callers against a cluster whose faults something else injects. */
@Command(
    name = "call",
    sortOptions = false,
    description =
        "Call a running cluster and write a history file. When stdin ends, make the final calls, which must succeed.")
final class CallCommand implements Callable<Integer> {
  @Option(
      names = "--stores",
      required = true,
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Some store nodes.")
  List<Address> storeAddresses;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Unique among the processes of a history.")
  String name;

  @Option(
      names = "--history",
      required = true,
      paramLabel = "FILE",
      description = "The file to write.")
  Path historyPath;

  @Option(
      names = "--operator",
      description = "Also define, load, stream, promote and roll back. Exactly one process must.")
  boolean operator;

  @Option(names = "--gateway", paramLabel = "URL", description = "Also read through this gateway.")
  @Nullable URI gatewayUrl;

  @Option(
      names = "--prefix",
      paramLabel = "NAME",
      description =
          "Starts the names of the definitions, and must be new to the cluster. Default: ${DEFAULT-VALUE}.")
  String prefix = Verification.DEFAULT_PREFIX;

  @Option(
      names = "--clock-uncertainty-ms",
      paramLabel = "MS",
      description = "The largest error of this machine's clock. Default: ${DEFAULT-VALUE}.")
  double clockUncertaintyMillis = 50;

  /** The offset of the {@link HistoryClock} of the process that started this one. */
  @Option(names = "--clock-offset-ns", hidden = true)
  @Nullable Long clockOffsetNanos;

  @Option(
      names = "--read-timeout-ms",
      paramLabel = "MS",
      description = "Default: ${DEFAULT-VALUE}.")
  long readTimeoutMillis = ClientOptions.DEFAULT.readTimeout().toMillis();

  @Mixin ScenarioWorkload workload;

  @Override
  public Integer call() throws IOException {
    if (!(clockUncertaintyMillis >= 0)) {
      throw GenlockException.invalidArgument(
          "--clock-uncertainty-ms must not be negative, but is " + clockUncertaintyMillis);
    }
    CallerGroup.Settings settings =
        new CallerGroup.Settings(
            name,
            prefix,
            storeAddresses,
            ClientOptions.fromEnvironment().withReadTimeout(Duration.ofMillis(readTimeoutMillis)),
            clockOffsetNanos == null ? HistoryClock.create() : new HistoryClock(clockOffsetNanos),
            Duration.ofNanos((long) (clockUncertaintyMillis * 1e6)),
            historyPath);
    try (CallerGroup callers =
        new CallerGroup(settings, CallerLoad.fromWorkload(workload.readSpec()))) {
      if (operator) {
        callers.startOperator(_ -> {});
        callers.startPipelines();
      }
      if (gatewayUrl != null) {
        callers.startGatewayReader(gatewayUrl);
      }
      System.in.transferTo(OutputStream.nullOutputStream());
      callers.finish();
    }
    return ExitCodes.SUCCESS;
  }
}
