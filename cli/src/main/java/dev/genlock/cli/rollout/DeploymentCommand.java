package dev.genlock.cli.rollout;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that manage deployments. */
@Command(
    name = "deployment",
    description = "Log the reads of a deployment, or delete it.",
    subcommands = {DeploymentCommand.Log.class, DeploymentCommand.Delete.class})
public final class DeploymentCommand {
  @Command(name = "log", description = "Log a sample of the served vectors to the history node.")
  static final class Log extends ChangeCommand {
    @Parameters(paramLabel = "DEPLOYMENT", description = "The deployment's name.")
    String deployment;

    @Option(
        names = "--sample",
        required = true,
        paramLabel = "FRACTION",
        description = "The share of requests to log, from 0 (none) to 1 (all).")
    double fraction;

    @Override
    protected void execute() {
      runChange(
          "/v1/deployments/" + GatewayClient.encode(deployment) + "/log",
          Map.of("sample", fraction),
          "log " + deployment + " with sample " + fraction);
    }
  }

  @Command(name = "delete", description = "Remove a deployment, which unpins its generations.")
  static final class Delete extends ChangeCommand {
    @Parameters(paramLabel = "DEPLOYMENT", description = "The deployment's name.")
    String deployment;

    @Option(names = "--force", description = "Delete it even while processes read it.")
    boolean force;

    @Override
    protected void execute() {
      runChange(
          "/v1/deployments/" + GatewayClient.encode(deployment) + "/delete",
          Map.of("force", force),
          "delete " + deployment);
    }
  }
}
