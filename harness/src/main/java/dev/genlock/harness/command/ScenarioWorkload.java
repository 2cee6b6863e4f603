package dev.genlock.harness.command;

import dev.genlock.harness.workload.WorkloadFile;
import dev.genlock.harness.workload.WorkloadSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that select the workload whose rates, sizes, duration and seed a run takes. */
final class ScenarioWorkload {
  @Option(
      names = "--workload",
      paramLabel = "FILE",
      defaultValue = "small.yaml",
      description =
          "The workload file, or a bundled one such as tiny.yaml. Default: ${DEFAULT-VALUE}.")
  private Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a parameter, for example seed=7. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  WorkloadSpec readSpec(String... lastOverrides) {
    return WorkloadFile.read(
        file, Stream.concat(overrides.stream(), Stream.of(lastOverrides)).toList());
  }
}
