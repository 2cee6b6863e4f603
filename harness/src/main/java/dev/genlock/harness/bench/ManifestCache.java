package dev.genlock.harness.bench;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The manifests that this process knows, in the role of the model artifacts that carry them. One
 * that another process created is fetched once. Thread-safe.
 */
final class ManifestCache {
  private final GenlockClient loader;
  private final Map<String, CompletableFuture<Manifest>> manifestsById = new ConcurrentHashMap<>();

  /** {@code loader} fetches the manifests that model servers ask for. */
  ManifestCache(GenlockClient loader) {
    this.loader = loader;
  }

  void add(Manifest manifest) {
    manifestsById.put(manifest.id(), CompletableFuture.completedFuture(manifest));
  }

  CompletableFuture<Manifest> get(String id) {
    return manifestsById.compute(
        id,
        (key, known) ->
            known == null || known.isCompletedExceptionally()
                ? loader.callAdminAsync(new AdminRequest.GetManifest(id))
                : known);
  }

  /** Returns the active manifest of each deployment, by name. Blocks. */
  Map<String, Manifest> fetchActive(AdminCalls admin, List<WorkloadDeployment> deployments) {
    List<String> names = deployments.stream().map(WorkloadDeployment::name).toList();
    Map<String, Manifest> active = new HashMap<>();
    StatusReply status = admin.call(new AdminRequest.GetStatus(List.of(), List.of(), names));
    // Each query waits for a barrier, so one at a time would take a minute for 1,200 manifests.
    List<AdminRequest.GetManifest> requests =
        status.deployments().stream()
            .map(StatusReply.Deployment::activeManifest)
            .filter(id -> id != null && !manifestsById.containsKey(id))
            .distinct()
            .map(AdminRequest.GetManifest::new)
            .toList();
    admin.callAll(requests).forEach(this::add);
    for (StatusReply.Deployment deployment : status.deployments()) {
      String id = deployment.activeManifest();
      if (id != null) {
        active.put(deployment.name(), get(id).join());
      }
    }
    for (String name : names) {
      if (!active.containsKey(name)) {
        throw new GenlockException(
            ErrorCode.NOT_FOUND,
            "deployment " + name + " has no active manifest; run 'genlock bench setup' first");
      }
    }
    return active;
  }

  /** Returns the generation of {@code view} that {@code manifest} pins. */
  static int getGeneration(Manifest manifest, WorkloadView view) {
    return manifest.views().stream()
        .filter(binding -> binding.view().equals(view.getName()))
        .findFirst()
        .orElseThrow(
            () ->
                GenlockException.invalidArgument(
                    "manifest %s lacks view %s; the cluster holds another workload"
                        .formatted(manifest.id(), view)))
        .getTrainedGeneration()
        .number();
  }
}
