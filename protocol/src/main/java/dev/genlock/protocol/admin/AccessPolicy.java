package dev.genlock.protocol.admin;

import dev.genlock.protocol.security.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which roles a request to the registry needs. */
public final class AccessPolicy {
  private AccessPolicy() {}

  /** Returns the options with the caller's name, and the names whose definitions it may change. */
  public static AdminOptions restrictOptions(Principal principal, AdminOptions options) {
    return options
        .with()
        .caller(principal.resolveCaller(options.caller()))
        .ownedNames(principal.isAdmin() ? null : principal.getOwnedNames())
        .build();
  }

  /**
   * Throws PERMISSION_DENIED. A request that is not listed here needs {@code admin}. Only the
   * registry knows what an apply changes, so that also needs {@link #restrictOptions}.
   */
  public static void checkRequest(Principal principal, AdminRequest<?> request) {
    if (principal.isAdmin() || request instanceof AdminRequest.GetNodes) {
      return;
    }
    if (request instanceof AdminRequest.SourceWrite write) {
      principal.checkWrite(write.source(), write.generation());
    } else if (request instanceof AdminRequest.GetSource get) {
      principal.checkDescribeSource(get.source(), get.generation());
    } else if (request instanceof AdminRequest.GetDataVersions get) {
      principal.checkDescribeSource(get.source(), get.generation());
    } else if (request instanceof AdminRequest.GetManifest get) {
      principal.checkDescribeManifest(get.manifestId());
    } else if (request instanceof AdminRequest.GetStatus
        || request instanceof AdminRequest.GetHistory
        || request instanceof AdminRequest.ListFeatures
        || request instanceof AdminRequest.GetKeyspaces
        || request instanceof AdminRequest.GetErasure
        || request instanceof AdminRequest.GetErasures
        || request instanceof AdminRequest.GetHistoryNode
        || request instanceof AdminRequest.GetView
        || request instanceof AdminRequest.Diff) {
      principal.checkMonitor();
    } else if (request instanceof AdminRequest.Plan) {
      principal.checkPlan();
    } else if (request instanceof AdminRequest.Apply) {
      principal.checkOwnsAny();
    } else if (request instanceof AdminRequest.CreateManifest
        || request instanceof AdminRequest.ImportManifest) {
      principal.checkRegisterManifest();
    } else if (request instanceof AdminRequest.Rollout rollout) {
      principal.checkDeploy(findDeploymentNames(rollout));
    } else if (request instanceof AdminRequest.PreviewRollout preview) {
      principal.checkRegisterManifest();
      checkRequest(principal, preview.rollout());
    } else if (request instanceof AdminRequest.SetLogFraction log) {
      principal.checkDeploy(List.of(log.deployment()));
    } else if (request instanceof AdminRequest.DeleteDeployment delete) {
      principal.checkDeploy(List.of(delete.deployment()));
    } else {
      checkGenerationChange(principal, request);
    }
  }

  /**
   * Returns the deployments that {@code request} may change, or null if the registry selects them.
   */
  public static @Nullable List<String> findDeploymentNames(AdminRequest.Rollout request) {
    if (request instanceof AdminRequest.Admit admit) {
      return List.copyOf(admit.deployments().keySet());
    } else if (request instanceof AdminRequest.PromoteDeployments promote) {
      return List.copyOf(promote.deployments().keySet());
    } else if (request instanceof AdminRequest.PromoteView promote) {
      return promote.deployments();
    } else if (request instanceof AdminRequest.Rollback rollback) {
      return rollback.deployments();
    }
    return request instanceof AdminRequest.RevokeManifest revoke ? revoke.deployments() : null;
  }

  /** Force takes generations from other teams' models, or fills the memory that all share. */
  private static void checkGenerationChange(Principal principal, AdminRequest<?> request) {
    if (request instanceof AdminRequest.StopView stop && !stop.force()) {
      principal.checkOwn(stop.view());
    } else if (request instanceof AdminRequest.BackfillView backfill && !backfill.force()) {
      principal.checkOwn(backfill.view());
    } else if (request instanceof AdminRequest.RetireView retire && !retire.force()) {
      principal.checkOwn(retire.view());
    } else if (request instanceof AdminRequest.RetireSource retire && !retire.force()) {
      principal.checkOwn(retire.source());
    } else {
      principal.checkAdmin();
    }
  }
}
