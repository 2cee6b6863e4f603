package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;

/** Encodes a status. Alerts depend on the whole one, so a reply that is too large loses details. */
final class StatusEncoder {
  private StatusEncoder() {}

  static byte[] encodeStatus(AdminRequest.GetStatus request, StatusReply status) {
    StatusReply current = status;
    Deque<UnaryOperator<StatusReply>> reductions = new ArrayDeque<>();
    if (request.deployments() == null) {
      reductions.add(StatusEncoder::omitUnusedManifests);
    }
    if (request.sources() == null) {
      reductions.add(StatusEncoder::omitPositions);
    }
    if (request.deployments() == null) {
      reductions.add(StatusEncoder::omitGenerations);
    }
    while (true) {
      try {
        return AdminCodec.encodeReply(current);
      } catch (GenlockException e) {
        if (reductions.isEmpty()) {
          throw e;
        }
        current = reductions.removeFirst().apply(current);
      }
    }
  }

  private static StatusReply omitUnusedManifests(StatusReply status) {
    return replaceLists(
        status,
        status.sources(),
        status.deployments().stream()
            .map(
                deployment ->
                    replaceRoutes(
                        deployment,
                        deployment.manifests().stream()
                            .filter(manifest -> manifest.active() || manifest.processCount() > 0)
                            .toList(),
                        deployment.rollbackGenerations()))
            .toList(),
        "the inactive manifests that no process uses; name a deployment");
  }

  private static StatusReply omitPositions(StatusReply status) {
    List<StatusReply.Source> sources =
        status.sources().stream().map(StatusReply.Source::withoutPositions).toList();
    return sources.equals(status.sources())
        ? status
        : replaceLists(
            status, sources, status.deployments(), "the positions of writers; name a source");
  }

  private static StatusReply omitGenerations(StatusReply status) {
    return replaceLists(
        status,
        status.sources(),
        status.deployments().stream()
            .map(
                deployment ->
                    replaceRoutes(
                        deployment,
                        deployment.manifests().stream()
                            .map(StatusReply.AdmittedManifest::withoutGenerations)
                            .toList(),
                        List.of()))
            .toList(),
        "the generations of routes; name a deployment");
  }

  private static StatusReply.Deployment replaceRoutes(
      StatusReply.Deployment deployment,
      List<StatusReply.AdmittedManifest> manifests,
      List<String> rollbackGenerations) {
    return deployment.with().manifests(manifests).rollbackGenerations(rollbackGenerations).build();
  }

  private static StatusReply replaceLists(
      StatusReply status,
      List<StatusReply.Source> sources,
      List<StatusReply.Deployment> deployments,
      String omission) {
    return status
        .with()
        .sources(sources)
        .deployments(deployments)
        .build()
        .withAddedWarnings(
            List.of("the status is too large, so it omits " + omission + " to see them"));
  }
}
