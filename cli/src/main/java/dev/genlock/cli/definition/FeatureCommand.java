package dev.genlock.cli.definition;

import dev.genlock.cli.command.ByteSizes;
import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.TextTable;
import dev.genlock.protocol.admin.FeaturesReply;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Groups the commands that show features. */
@Command(
    name = "feature",
    description = "List features with their owners and readers.",
    subcommands = FeatureCommand.ListFeatures.class)
public final class FeatureCommand {
  @Command(name = "list", description = "List the features of all unretired view generations.")
  static final class ListFeatures extends GatewayCommand {
    @Option(
        names = "--search",
        paramLabel = "TEXT",
        description = "Only those with this text in their name, owner, unit or description.")
    String search = "";

    @Option(
        names = "--unused",
        paramLabel = "DURATION",
        description = "Only those that were not read for this long.")
    @Nullable String unused;

    @Override
    protected void execute() {
      String path =
          "/v1/features?search="
              + GatewayClient.encode(search)
              + (unused == null ? "" : "&unused=" + GatewayClient.encode(unused));
      printReply(getGateway().get(path), FeaturesReply.class, ListFeatures::formatFeatures);
    }

    private static String formatFeatures(FeaturesReply reply) {
      TextTable table =
          new TextTable(
              "FEATURE",
              "TYPE",
              "UNIT",
              "OWNER",
              "VIEW SIZE",
              "SOURCE SIZE",
              "LAST READ",
              "READERS");
      for (FeaturesReply.Feature feature : reply.features()) {
        table.addRow(
            feature.formatReference(),
            feature.type().getTypeName(),
            feature.unit(),
            feature.owner(),
            ByteSizes.formatViewSize(feature.viewByteCount()),
            ByteSizes.format(feature.sourceByteCount()),
            feature.lastRead() == null ? null : feature.lastRead().truncatedTo(ChronoUnit.SECONDS),
            TextTable.abbreviateNames(feature.readers()));
      }
      return (table.isEmpty() ? "No features.\n" : table) + String.join("\n", reply.warnings());
    }
  }
}
