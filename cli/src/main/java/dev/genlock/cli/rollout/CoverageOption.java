package dev.genlock.cli.rollout;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --min-coverage} option. */
final class CoverageOption {
  @Option(
      names = "--min-coverage",
      paramLabel = "RATIO",
      description =
          "The lowest accepted ratio of fresh rows, new generation to replaced one. Default: 0.9 for promote, and no check for admit.")
  @Nullable Double minCoverage;
}
