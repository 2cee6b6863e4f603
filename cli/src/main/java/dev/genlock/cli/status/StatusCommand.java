package dev.genlock.cli.status;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.GatewayCommand;
import dev.genlock.protocol.admin.StatusReply;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reports generations, deployments and nodes. */
@Command(
    name = "status",
    description = "Show generation states, lag, routes, rollback eligibility and nodes.")
public final class StatusCommand extends GatewayCommand {
  @Option(
      names = "--source",
      paramLabel = "NAME[@N]",
      split = ",",
      description = "Show only these sources.")
  private List<String> sources = new ArrayList<>();

  @Option(
      names = "--view",
      paramLabel = "NAME[@N]",
      split = ",",
      description = "Show only these views.")
  private List<String> views = new ArrayList<>();

  @Option(
      names = "--deployment",
      paramLabel = "NAME",
      split = ",",
      description = "Show only these deployments.")
  private List<String> deployments = new ArrayList<>();

  @Override
  protected void execute() {
    List<String> filters = new ArrayList<>();
    sources.forEach(name -> filters.add("source=" + GatewayClient.encode(name)));
    views.forEach(name -> filters.add("view=" + GatewayClient.encode(name)));
    deployments.forEach(name -> filters.add("deployment=" + GatewayClient.encode(name)));
    String query = filters.isEmpty() ? "" : "?" + String.join("&", filters);
    printReply(getGateway().get("/v1/status" + query), StatusReply.class, StatusReport::format);
  }
}
