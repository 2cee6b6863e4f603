package dev.genlock.cli.rollout;

import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Admits manifests for canary processes. */
@Command(
    name = "admit",
    description = "Let a deployment's processes use a manifest without making it active.")
public final class AdmitCommand extends RolloutCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "DEPLOYMENT=MANIFEST",
      description = "MANIFEST is a file or an id.")
  private List<String> assignments;

  @Mixin private CoverageOption coverage;

  @Override
  protected void execute() throws InterruptedException {
    runRollout(
        "/v1/admissions",
        new AdminRequest.Admit(resolveManifestIds(assignments), coverage.minCoverage),
        "admit");
  }
}
