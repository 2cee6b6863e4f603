package dev.genlock.harness.command;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.bench.NightlyRewrite;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code genlock bench replace}. */
@Command(
    name = "replace",
    description = {
      "Replace every source that does not stream, after 'setup'. Workers may run meanwhile.",
      "Exits with 1 if a probed key does not have its new row afterwards."
    })
final class ReplaceCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions workloadOptions;
  @Mixin private Output output;

  @Option(
      names = "--stores",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "Some of the cluster's store nodes.")
  private List<Address> stores;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      required = true,
      description = "The event time of the new rows, such as the current time.")
  private Instant asOf;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Replace N sources at a time. Default: ${DEFAULT-VALUE}.")
  private int parallelism = 4;

  @Option(
      names = "--check-only",
      description = "Only probe the rows of an earlier run with the same --as-of.")
  private boolean checkOnly;

  record Result(int sourceCount, long rowCount, double seconds, List<String> outdatedSources) {}

  @Override
  public Integer call() {
    if (parallelism < 1) {
      throw GenlockException.invalidArgument(
          "--parallelism must be at least 1, but is " + parallelism);
    }
    NightlyRewrite rewrite =
        new NightlyRewrite(
            workloadOptions.readWorkload(),
            stores,
            ClientOptions.fromEnvironment(),
            asOf,
            output::printMessage);
    long startNanos = System.nanoTime();
    long rowCount = checkOnly ? 0 : rewrite.replaceSources(parallelism);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    List<String> outdatedSources = rewrite.listOutdatedSources();
    output.printResult(
        new Result(rewrite.getSourceCount(), rowCount, seconds, outdatedSources),
        () ->
            String.format(
                Locale.ROOT,
                "%,d rows written in %.1f s; %d of %d sources serve the rows of %s",
                rowCount,
                seconds,
                rewrite.getSourceCount() - outdatedSources.size(),
                rewrite.getSourceCount(),
                asOf));
    return outdatedSources.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
  }
}
