package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.RolloutReply;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Delays the reply to a rollout until the lease delegates hold its manifests, so that a gateway can
 * open them if the registry fails right after the reply.
 */
final class ManifestWait {
  private static final long FIRST_INTERVAL_NANOS = 1_000_000;
  private static final long MAX_INTERVAL_NANOS = 100_000_000;

  private final RequestContext context;
  private final Collection<String> manifestIds;
  private final long epoch;
  private final long deadlineNanos;

  private ManifestWait(RequestContext context, Collection<String> manifestIds) {
    this.context = context;
    this.manifestIds = manifestIds;
    epoch = context.leader.host.getImage().epoch();
    deadlineNanos = context.leader.getNanoTime() + AdminOptions.DEFAULT_TIMEOUT.toNanos();
  }

  /**
   * Yields {@code reply}, which is the registry's encoded reply to the request of {@code context}.
   */
  static CompletableFuture<byte[]> delayReply(RequestContext context, byte[] reply) {
    Collection<String> manifestIds =
        AdminCodec.isFailure(reply) ? List.of() : listManifestIds(context.request, reply);
    return manifestIds.isEmpty()
        ? CompletableFuture.completedFuture(reply)
        : new ManifestWait(context, manifestIds)
            .pollDelegates(FIRST_INTERVAL_NANOS)
            .thenApply(_ -> reply);
  }

  private static Collection<String> listManifestIds(AdminRequest<?> request, byte[] reply) {
    return switch (request) {
      case AdminRequest.Admit admit -> admit.deployments().values();
      case AdminRequest.PromoteDeployments promotion -> promotion.deployments().values();
      case AdminRequest.Rollback rollback ->
          AdminCodec.decodeReply(rollback, reply).deployments().stream()
              .map(RolloutReply.Deployment::activeManifest)
              .filter(Objects::nonNull)
              .toList();
      default -> List.of();
    };
  }

  private CompletableFuture<Boolean> pollDelegates(long intervalNanos) {
    if (context.leader.host.hasDelegatedManifests(manifestIds, epoch)) {
      return CompletableFuture.completedFuture(true);
    } else if (context.leader.getNanoTime() - deadlineNanos >= 0) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the change is in effect, but the lease delegates are still fetching its manifests, which they need during an outage of the registry");
    }
    return context
        .services
        .monitor
        .awaitDelay(intervalNanos)
        .thenCompose(_ -> pollDelegates(Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS)));
  }
}
