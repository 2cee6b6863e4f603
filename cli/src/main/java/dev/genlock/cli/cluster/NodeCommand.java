package dev.genlock.cli.cluster;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.cli.command.GatewayClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that take store nodes out of service. */
@Command(
    name = "node",
    description = "Drain or remove a store node, or confirm that it has stopped.",
    subcommands = {
      NodeCommand.Drain.class,
      NodeCommand.Remove.class,
      NodeCommand.ConfirmStopped.class
    })
public final class NodeCommand {
  @Command(
      name = "drain",
      description =
          "Start to move every replica off a store node. 'genlock status' shows what remains.")
  static final class Drain extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The store node.")
    String nodeId;

    @Option(names = "--cancel", description = "Let the node hold replicas again.")
    boolean cancel;

    @Override
    protected void execute() {
      runChange(
          "/v1/nodes/" + GatewayClient.encode(nodeId) + "/drain",
          Map.of("cancel", cancel),
          (cancel ? "unmark " : "mark ") + nodeId + " as draining");
    }
  }

  @Command(name = "remove", description = "Remove a drained store node from the cluster.")
  static final class Remove extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The store node.")
    String nodeId;

    @Override
    protected void execute() {
      runChange(
          "/v1/nodes/" + GatewayClient.encode(nodeId) + "/remove", Map.of(), "remove " + nodeId);
    }
  }

  @Command(
      name = "confirm-stopped",
      description =
          "State that a failed store node no longer runs, so that no change waits for it. If it does run, it can serve outdated values.")
  static final class ConfirmStopped extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The store node.")
    String nodeId;

    @Override
    protected void execute() {
      runChange(
          "/v1/nodes/" + GatewayClient.encode(nodeId) + "/confirm-stopped",
          Map.of(),
          "record that " + nodeId + " has stopped");
    }
  }
}
