package dev.genlock.simulator;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.ToolCommand;
import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a range of simulator seeds, or replays one with a trace. */
@Command(
    name = "simulate",
    description = "Run simulated clusters under faults and check every promise.")
public final class SimulateCommand implements ToolCommand {
  private static final int PROGRESS_INTERVAL = 1000;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: 1.")
  long firstSeed = 1;

  @Option(names = "--count", paramLabel = "N", description = "The number of seeds. Default: 1.")
  int seedCount = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Default: the number of cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many seeds have failed. Default: 20.")
  int maxFailureCount = 20;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Write every fault, frame, roster change and call of one seed to FILE.")
  @Nullable Path tracePath;

  @Mixin Output output;

  private int completedCount;

  @Override
  public Integer call() throws IOException {
    if (Math.min(seedCount, Math.min(threadCount, maxFailureCount)) < 1
        || (tracePath != null && seedCount > 1)) {
      throw GenlockException.invalidArgument(
          "--count (%d), --threads (%d) and --max-failures (%d) must be positive, and --trace needs --count 1"
              .formatted(seedCount, threadCount, maxFailureCount));
    }
    if (tracePath != null) {
      try (PrintWriter trace = new PrintWriter(Files.newBufferedWriter(tracePath))) {
        Simulation.run(firstSeed, trace::println).failures().forEach(trace::println);
      }
    }
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(firstSeed, seedCount, threadCount, maxFailureCount, this::printResult);
    output.printResult(summary, () -> formatSummary(summary));
    return summary.failedSeeds().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
  }

  private void printResult(SimulationResult result) {
    if (!result.failures().isEmpty()) {
      output.printMessage(
          "seed %1$d failed (replay: genlock simulate --seed %1$d --trace FILE): %2$s"
              .formatted(result.seed(), result.failures().getFirst()));
    }
    if (++completedCount % PROGRESS_INTERVAL == 0) {
      output.printMessage(completedCount + " of " + seedCount + " seeds done");
    }
  }

  private static String formatSummary(SeedRunner.Summary summary) {
    StringBuilder text =
        new StringBuilder("%-56s %14s %8s%n".formatted("REACHED", "TIMES", "SEEDS"));
    summary
        .coverage()
        .forEach(
            (name, sum) ->
                text.append(
                    "%-56s %14d %8d%n".formatted(name, sum.occurrenceCount(), sum.seedCount())));
    return text
        + "%d seeds run, %d failed: %s"
            .formatted(summary.seedCount(), summary.failedSeeds().size(), summary.failedSeeds());
  }
}
