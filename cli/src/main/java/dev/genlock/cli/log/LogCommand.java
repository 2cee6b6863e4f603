package dev.genlock.cli.log;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.TextTable;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.history.log.ServedRead;
import dev.genlock.training.monitor.LogMonitor;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows logged reads. */
@Command(
    name = "log",
    description = "Show the vectors that a request received.",
    subcommands = LogCommand.Get.class)
public final class LogCommand {
  @Command(name = "get", description = "Show the logged reads of one request.")
  static final class Get extends GatewayCommand {
    @Parameters(paramLabel = "DEPLOYMENT", description = "The deployment's name.")
    String deployment;

    @Option(
        names = "--request-id",
        required = true,
        paramLabel = "ID",
        description = "The id that the caller gave the read.")
    String requestId;

    @Override
    protected void execute() {
      printReply(
          getGateway()
              .post(
                  "/v1/deployments/%s/log/search".formatted(GatewayClient.encode(deployment)),
                  Map.of("request_id", requestId),
                  null),
          LogMonitor.RequestReads.class,
          reply -> reply.reads().stream().map(Get::formatRead).collect(Collectors.joining("\n")));
    }

    private static String formatRead(ServedRead.Description read) {
      StringBuilder text =
          new StringBuilder(
              "Read at %s, under manifest %s and epoch %d\n"
                  .formatted(read.time(), read.manifest(), read.epoch()));
      for (ServedRead.VectorDescription vector : read.vectors()) {
        TextTable table = new TextTable("FEATURE", "GENERATION", "STATUS", "VALUE", "EVENT TIME");
        for (int index = 0; index < read.features().size(); index++) {
          ServedRead.Feature feature = read.features().get(index);
          table.addRow(
              new ManifestFeature(feature.alias(), feature.view(), feature.name()),
              feature.generation(),
              vector.statuses().get(index),
              vector.values().get(index),
              vector.eventTimes().get(index));
        }
        text.append("\n")
            .append(vector.keys())
            .append(vector.request().isEmpty() ? "" : " " + vector.request())
            .append("\n")
            .append(table);
      }
      return text.toString();
    }
  }
}
