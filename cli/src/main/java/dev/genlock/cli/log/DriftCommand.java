package dev.genlock.cli.log;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.InputFiles;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.history.log.Baseline;
import dev.genlock.history.log.DriftReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows how far the distribution of each served feature has moved. */
@Command(
    name = "drift",
    description =
        "Compare a deployment's logged values with its training set, or with earlier reads.")
public final class DriftCommand extends GatewayCommand {
  private record Body(@Nullable JsonNode baseline, boolean saveBaseline) {}

  @Parameters(paramLabel = "DEPLOYMENT", description = "The deployment's name.")
  private String deployment;

  @Option(
      names = "--since",
      paramLabel = "DURATION",
      description = "The period to compare. Default: ${DEFAULT-VALUE}.")
  private String period = "1h";

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description =
          "The .baseline.json of a training set. Default: the saved one, or else earlier reads.")
  private @Nullable Path baselineFile;

  @Option(
      names = "--save-baseline",
      description = "Keep --baseline for later commands and for the metrics.")
  private boolean savesBaseline;

  @Override
  protected void execute() throws IOException {
    if (savesBaseline && baselineFile == null) {
      throw createUsageError("--save-baseline needs --baseline");
    }
    JsonNode baseline =
        baselineFile == null
            ? null
            : Output.MAPPER.valueToTree(Baseline.fromJson(InputFiles.readText(baselineFile)));
    printReply(
        getGateway()
            .post(
                "/v1/deployments/%s/drift?since=%s"
                    .formatted(GatewayClient.encode(deployment), GatewayClient.encode(period)),
                new Body(baseline, savesBaseline),
                null),
        DriftReport.class,
        DriftCommand::formatReport);
  }

  private static String formatReport(DriftReport report) {
    TextTable table =
        new TextTable(
            "FEATURE", "GENERATION", "PSI", "DRIFTED", "MEDIAN", "REFERENCE MEDIAN", "REFERENCE");
    for (DriftReport.Feature feature : report.features()) {
      table.addRow(
          feature.name(),
          feature.generation(),
          formatNumber("%.2f", feature.psi()),
          feature.drifted() ? "yes" : "no",
          formatNumber("%.4g", feature.median()),
          formatNumber("%.4g", feature.referenceMedian()),
          feature.reference());
    }
    return "%d of %s drifted, in %s.%n%s"
        .formatted(
            report.driftedFeatureCount(),
            Output.formatCount(report.features().size(), "feature"),
            Output.formatCount(report.vectorCount(), "vector"),
            table);
  }

  private static @Nullable String formatNumber(String format, @Nullable Double number) {
    return number == null ? null : String.format(Locale.ROOT, format, number);
  }
}
