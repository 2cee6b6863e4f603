package dev.genlock.cli.status;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.cli.command.TextTable;
import dev.genlock.protocol.admin.HistoryReply;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists recent changes. */
@Command(name = "history", description = "Show who changed what, the newest first.")
public final class HistoryCommand extends GatewayCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "SUBJECT",
      description = "A source, view, deployment or manifest id. Default: all.")
  private @Nullable String subject;

  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "50",
      description = "Default: ${DEFAULT-VALUE}.")
  private int limit;

  @Override
  protected void execute() {
    String query =
        "?limit=" + limit + (subject == null ? "" : "&subject=" + GatewayClient.encode(subject));
    printReply(
        getGateway().get("/v1/history" + query), HistoryReply.class, HistoryCommand::formatEntries);
  }

  private static String formatEntries(HistoryReply reply) {
    TextTable table = new TextTable("EPOCH", "TIME", "CALLER", "ACTION", "SUMMARY");
    for (HistoryReply.Entry entry : reply.entries()) {
      table.addRow(
          entry.epoch(),
          entry.time().truncatedTo(ChronoUnit.SECONDS),
          entry.caller(),
          entry.action(),
          entry.summary());
    }
    return table.isEmpty() ? "No changes." : table.toString();
  }
}
