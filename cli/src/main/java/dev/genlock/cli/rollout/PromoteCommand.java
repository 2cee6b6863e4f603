package dev.genlock.cli.rollout;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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

  @Mixin private CoverageOption coverage;

  @Override
  String describeEmptyChange() {
    return "Each admitted manifest either is already served this generation or does not accept it."
        + " 'genlock status' shows which; to move a deployment, promote a manifest that accepts it.";
  }

  @Override
  protected void execute() {
    if (targets.size() == 1 && targets.getFirst().matches("[^=]*@[^=]*")) {
      GenerationName view = GenerationName.parse(targets.getFirst());
      runRollout(
          PATH,
          new AdminRequest.PromoteView(
              view.name(), view.number(), deployments, coverage.minCoverage),
          "promote " + view);
    } else if (deployments != null) {
      throw createUsageError("--deployment applies only to the form 'promote VIEW@N'");
    } else {
      runRollout(
          PATH,
          new AdminRequest.PromoteDeployments(resolveManifestIds(targets), coverage.minCoverage),
          "promote");
    }
  }
}
