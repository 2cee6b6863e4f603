package dev.genlock.harness.command;

import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a workload and override its parameters. */
final class WorkloadOptions {
  @Option(
      names = "--workload",
      paramLabel = "FILE",
      defaultValue = "small.yaml",
      description =
          "The workload file, or a bundled one: dense.yaml, sparse.yaml, ranking.yaml,"
              + " aggregates.yaml, small.yaml or tiny.yaml. Default: ${DEFAULT-VALUE}.")
  private Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a parameter, for example reads.client_count=8. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "VECTORS",
      split = ",",
      description = "Vectors per second. Several rates give one run each.")
  private List<Double> rates = new ArrayList<>();

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of each run.")
  private @Nullable Integer durationSeconds;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "The length of the warm-up.")
  private @Nullable Integer warmupSeconds;

  Workload readWorkload() {
    List<String> allOverrides = new ArrayList<>(overrides);
    if (durationSeconds != null) {
      allOverrides.add("measurement.duration_seconds=" + durationSeconds);
    }
    if (warmupSeconds != null) {
      allOverrides.add("measurement.warmup_seconds=" + warmupSeconds);
    }
    return new Workload(WorkloadFile.read(file, allOverrides));
  }

  List<Double> getRates(Workload workload) {
    for (double rate : rates) {
      if (!(rate >= 1 && rate <= 1e9)) {
        throw GenlockException.invalidArgument(
            "--rate must be between 1 and 1000000000, but is " + rate);
      }
    }
    return rates.isEmpty() ? List.of(workload.getSpec().reads().vectorsPerSecond()) : rates;
  }
}
