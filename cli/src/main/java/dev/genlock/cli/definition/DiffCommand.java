package dev.genlock.cli.definition;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.TextTable;
import dev.genlock.protocol.admin.DiffReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares two generations field by field. */
@Command(name = "diff", description = "Show two generations of a view or source side by side.")
public final class DiffCommand extends GatewayCommand {
  @Parameters(index = "0", paramLabel = "NAME@N", description = "The left side.")
  private String left;

  @Parameters(index = "1", paramLabel = "NAME@M", description = "The right side.")
  private String right;

  @Option(names = "--source", description = "Compare sources, even if a view has the same name.")
  private boolean comparesSources;

  @Override
  protected void execute() {
    String path =
        "/v1/diff?left=%s&right=%s"
            .formatted(GatewayClient.encode(left), GatewayClient.encode(right));
    printReply(
        getGateway().get(comparesSources ? path + "&kind=source" : path),
        DiffReply.class,
        DiffCommand::formatDifferences);
  }

  private static String formatDifferences(DiffReply reply) {
    TextTable table = new TextTable("FIELD", reply.left(), reply.right());
    reply
        .differences()
        .forEach(change -> table.addRow(change.field(), change.before(), change.after()));
    return table.isEmpty() ? "No differences." : table.toString();
  }
}
