package dev.genlock.cli.rollout;

import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores earlier routes. */
@Command(
    name = "rollback",
    description = "Restore deployments' previous routes, if their generations were maintained.")
public final class RollbackCommand extends RolloutCommand {
  @Parameters(
      paramLabel = "DEPLOYMENT",
      description = "The deployments, which change in one epoch.")
  private @Nullable List<String> deployments;

  @Option(
      names = "--epoch",
      paramLabel = "E",
      description = "Undo the promotion that had this epoch.")
  private @Nullable Long epoch;

  @Option(
      names = "--to",
      paramLabel = "MANIFEST|EPOCH",
      description = "The routes to restore. Default: one step back.")
  private @Nullable String target;

  @Option(
      names = "--revoke",
      description = "Also refuse the abandoned manifest's reads, within 5 s.")
  private boolean revoke;

  @Option(
      names = "--accept-shared-gap",
      description = "Accept source generations that the active route reads too. Needs --reason.")
  private boolean acceptSharedGap;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Why --accept-shared-gap is used. The history records it.")
  private @Nullable String reason;

  @Override
  protected void execute() throws InterruptedException {
    if (deployments == null && epoch == null) {
      throw createUsageError("name a DEPLOYMENT, or a promotion with --epoch");
    }
    if (acceptSharedGap != (reason != null)) {
      throw createUsageError("--accept-shared-gap and --reason TEXT must be given together");
    }
    String manifestIdOrEpoch =
        target == null || target.matches("\\d+") ? target : ManifestArgument.parse(target).id();
    runRollout(
        "/v1/rollbacks",
        new AdminRequest.Rollback(
            deployments, epoch, manifestIdOrEpoch, revoke, acceptSharedGap, reason),
        "rollback");
  }
}
