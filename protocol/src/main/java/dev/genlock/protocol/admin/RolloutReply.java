package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The epoch of a change of routes, and the resulting routes of the deployments it concerns.
 *
 * @param warnings for example, what a promotion left unchanged, or which watch the change ended
 */
public record RolloutReply(long epoch, List<Deployment> deployments, List<String> warnings) {
  /** A reply that an earlier release saved under an idempotency key has no warnings. */
  public RolloutReply {
    warnings = Objects.requireNonNullElse(warnings, List.of());
  }

  /** A deployment. {@code activeManifest} is null before its first promotion. */
  public record Deployment(
      String name,
      @Nullable String activeManifest,
      List<ManifestUse> manifests,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String activeModel,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable WatchStatus watch) {}

  /**
   * A manifest that is admitted, or that this change revoked.
   *
   * @param processCount the processes that had it open when the command arrived
   */
  public record ManifestUse(String id, boolean admitted, int processCount) {}
}
