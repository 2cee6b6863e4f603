package dev.genlock.cli.log;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayOptions;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.TextTable;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.training.join.SkewReport;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks that logged vectors equal what training computes. */
@Command(
    name = "skew",
    description =
        "Recompute a deployment's logged vectors from the history. Exits with 1 if one differs.")
public final class SkewCommand implements Callable<Integer> {
  @Mixin private GatewayOptions gateway;
  @Mixin private Output output;

  @Parameters(paramLabel = "DEPLOYMENT", description = "The deployment's name.")
  private String deployment;

  @Option(
      names = "--since",
      paramLabel = "DURATION",
      description = "The period to check. Default: ${DEFAULT-VALUE}.")
  private String period = "1h";

  @Override
  public Integer call() {
    SkewReport report =
        Output.MAPPER.treeToValue(
            gateway
                .getClient()
                .get(
                    "/v1/deployments/%s/skew?since=%s"
                        .formatted(GatewayClient.encode(deployment), GatewayClient.encode(period))),
            SkewReport.class);
    output.printResult(report, () -> formatReport(report));
    return report.mismatchCount() == 0 ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
  }

  private static String formatReport(SkewReport report) {
    TextTable table = new TextTable("TIME", "REQUEST", "VIEW");
    report
        .mismatches()
        .forEach(
            mismatch ->
                table.addRow(
                    mismatch.time(),
                    mismatch.requestId(),
                    new GenerationName(mismatch.view(), mismatch.generation())));
    return "Checked %s%s: %d differ, and %d only in timing. The history does not cover %d others.%n%s"
        .formatted(
            Output.formatCount(report.checkedVectorCount(), "vector"),
            report.sampledFraction() < 1
                ? ", 1 in %.0f of those logged".formatted(1 / report.sampledFraction())
                : "",
            report.mismatchCount(),
            report.timingSkewCount(),
            report.uncheckedVectorCount(),
            report.mismatches().isEmpty() ? "" : table);
  }
}
