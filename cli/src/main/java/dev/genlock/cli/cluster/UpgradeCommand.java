package dev.genlock.cli.cluster;

import dev.genlock.cli.command.ChangeCommand;
import dev.genlock.protocol.admin.UpgradeReply;
import java.util.Map;
import picocli.CommandLine.Command;

/** Ends a rolling upgrade. */
@Command(
    name = "upgrade",
    description =
        "Raise the cluster version to the highest that every store and registry node supports.")
final class UpgradeCommand extends ChangeCommand {
  @Override
  protected void execute() {
    printReply(sendChange("/v1/cluster/upgrade", Map.of()), UpgradeReply.class, this::formatReply);
  }

  private String formatReply(UpgradeReply reply) {
    return reply.version() == reply.previousVersion()
        ? "The cluster is at version %d, the highest that its nodes support."
            .formatted(reply.version())
        : formatOutcome(
            "raise the cluster version from %d to %d"
                .formatted(reply.previousVersion(), reply.version()),
            reply.epoch());
  }
}
