package dev.genlock.cli.rollout;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WatchStatus;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Promotes deployments to manifests, or routes to a view generation. */
@Command(
    name = "promote",
    description =
        "Make manifests active, or serve a view generation to the manifests that accept it.",
    customSynopsis = {
      "genlock promote [OPTIONS] DEPLOYMENT=MANIFEST...",
      "       genlock promote [OPTIONS] VIEW@N [--deployment=NAME]..."
    })
public final class PromoteCommand extends RolloutCommand {
  private static final String PATH = "/v1/promotions";
  private static final Duration WATCH_POLL_INTERVAL = Duration.ofSeconds(1);

  @Parameters(
      arity = "1..*",
      paramLabel = "TARGET",
      description = "DEPLOYMENT=MANIFEST, where MANIFEST is a file or an id; or VIEW@N.")
  private List<String> targets;

  @Option(
      names = "--deployment",
      paramLabel = "NAME",
      split = ",",
      description = "With VIEW@N, move only these deployments.")
  private @Nullable List<String> deployments;

  @Option(
      names = "--model",
      paramLabel = "VERSION",
      description =
          "The model's version. A new one is a step of its own for rollback, even with the same manifest.")
  private @Nullable String model;

  @Option(
      names = "--watch",
      paramLabel = "DURATION",
      description =
          "Have the cluster check the served values for this long, and roll back by itself.")
  private @Nullable String watch;

  @Option(
      names = "--max-missing-fraction",
      paramLabel = "F",
      description =
          "With --watch, roll back if more than this share of any feature's values is not PRESENT.")
  private @Nullable Double maxMissingFraction;

  @Option(
      names = "--wait",
      description =
          "With --watch, wait for its outcome, and exit with 1 if the limit was exceeded.")
  private boolean waitsForWatch;

  @Mixin private CoverageOption coverage;

  @Override
  String describeEmptyChange() {
    return "Each admitted manifest either is already served this generation or does not accept it."
        + " 'genlock status' shows which; to move a deployment, promote a manifest that accepts it.";
  }

  @Override
  protected void execute() throws InterruptedException {
    if ((watch == null) != (maxMissingFraction == null) || (waitsForWatch && watch == null)) {
      throw createUsageError(
          "--watch and --max-missing-fraction need each other, and --wait needs both");
    }
    Duration duration = watch == null ? null : Durations.parse(watch);
    if (targets.size() == 1 && targets.getFirst().matches("[^=]*@[^=]*")) {
      if (model != null) {
        throw createUsageError("--model applies only to the form 'promote DEPLOYMENT=MANIFEST'");
      }
      GenerationName view = GenerationName.parse(targets.getFirst());
      runRollout(
          PATH,
          new AdminRequest.PromoteView(
              view.name(),
              view.number(),
              deployments,
              coverage.minCoverage,
              duration,
              maxMissingFraction),
          "promote " + view);
    } else if (deployments != null) {
      throw createUsageError("--deployment applies only to the form 'promote VIEW@N'");
    } else {
      runRollout(
          PATH,
          new AdminRequest.PromoteDeployments(
              resolveManifestIds(targets),
              coverage.minCoverage,
              model,
              duration,
              maxMissingFraction),
          "promote");
    }
  }

  @Override
  void awaitOutcome(JsonNode reply) throws InterruptedException {
    if (waitsForWatch && !dryRun) {
      for (JsonNode deployment : reply.path("deployments")) {
        WatchStatus outcome =
            waitForWatch(deployment.path("name").asString(), reply.path("epoch").asLong());
        ((ObjectNode) deployment).putPOJO("watch", outcome);
      }
    }
  }

  /** Throws CONFLICT if the watch finds too many missing values, or another command ends it. */
  private WatchStatus waitForWatch(String deployment, long epoch) throws InterruptedException {
    WatchStatus outcome =
        findWatch(
            pollUntil(
                "/v1/status?deployment=" + GatewayClient.encode(deployment),
                WATCH_POLL_INTERVAL,
                status -> {
                  WatchStatus current = findWatch(status, epoch);
                  return current == null || !current.state().isActive();
                },
                "the watch goes on in the cluster"),
            epoch);
    if (outcome == null) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "another command has ended the watch of deployment %s; see 'genlock history %1$s'"
              .formatted(deployment));
    } else if (outcome.state() == PromotionWatch.State.ROLLED_BACK
        || outcome.inconclusive()
        || outcome.state() == PromotionWatch.State.ROLLBACK_REFUSED) {
      throw new GenlockException(ErrorCode.CONFLICT, deployment + ": " + outcome.formatText());
    }
    output.printMessage(deployment + ": " + outcome.formatText());
    return outcome;
  }

  private static @Nullable WatchStatus findWatch(JsonNode status, long epoch) {
    WatchStatus current =
        Output.MAPPER.treeToValue(status, StatusReply.class).deployments().getFirst().watch();
    return current != null && current.epoch() == epoch ? current : null;
  }
}
