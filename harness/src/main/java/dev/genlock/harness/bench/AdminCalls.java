package dev.genlock.harness.bench;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.harness.workload.DefinitionText;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.admin.StatusReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToIntBiFunction;

/** Blocking administrative calls that the set-up, the rollouts and the demo share. */
public final class AdminCalls {
  private static final int MAX_CALLS_IN_FLIGHT = 32;
  private static final Duration BACKFILL_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final GenlockClient client;

  public AdminCalls(GenlockClient client) {
    this.client = client;
  }

  public <R> R call(AdminRequest<R> request) {
    return client.callAdmin(request);
  }

  /** Makes the calls concurrently, and returns their replies in order. */
  <R> List<R> callAll(List<? extends AdminRequest<R>> requests) {
    List<CompletableFuture<R>> replies = new ArrayList<>();
    for (AdminRequest<R> request : requests) {
      if (replies.size() >= MAX_CALLS_IN_FLIGHT) {
        replies.get(replies.size() - MAX_CALLS_IN_FLIGHT).join();
      }
      replies.add(client.callAdminAsync(request));
    }
    return replies.stream().map(CompletableFuture::join).toList();
  }

  /** Resolves all sources at once, because each resolution waits for a renewal of a lease. */
  List<SourceGeneration> getSources(List<WorkloadView> views) {
    List<CompletableFuture<SourceGeneration>> sources =
        views.stream()
            .map(view -> client.getAdminClient().getSourceAsync(view.getSourceName(), 1))
            .toList();
    return sources.stream().map(CompletableFuture::join).toList();
  }

  long getTableBytes() {
    return call(new AdminRequest.GetNodes()).storeNodes().stream()
        .mapToLong(NodesReply.StoreNode::memoryUsedBytes)
        .sum();
  }

  public DefinitionsReply applyDefinitions(String text) {
    return call(
        new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("generated", text))));
  }

  /** Registers generations, and checks that each receives the number that the oracle assumes. */
  void applyGenerations(Map<WorkloadView, Integer> generations) {
    List<ViewDefinition> definitions = new ArrayList<>();
    generations.forEach((view, number) -> definitions.add(view.createViewDefinition(number)));
    Iterator<Integer> expectedNumbers = generations.values().iterator();
    for (DefinitionsReply.View view :
        applyDefinitions(DefinitionText.format(definitions)).views()) {
      int expected = expectedNumbers.next();
      if (view.generation() != expected) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "%s was registered as generation %d instead of %d; the cluster holds another workload"
                .formatted(view.name(), view.generation(), expected));
      }
    }
  }

  /** Returns when each {@code view@N} is READY, and reports the views' states until then. */
  public void waitUntilReady(List<String> views, Consumer<List<StatusReply.View>> listener) {
    long deadlineNanos = System.nanoTime() + BACKFILL_TIMEOUT.toNanos();
    while (true) {
      List<StatusReply.View> states =
          call(new AdminRequest.GetStatus(List.of(), views, List.of())).views();
      listener.accept(states);
      StatusReply.View pending =
          states.stream().filter(v -> v.state() != GenerationState.READY).findFirst().orElse(null);
      if (pending == null) {
        return;
      }
      if (pending.state() != GenerationState.BACKFILLING || System.nanoTime() - deadlineNanos > 0) {
        throw new GenlockException(
            ErrorCode.GENERATION_NOT_READY,
            "%s@%d did not become READY; it is %s: %s"
                .formatted(
                    pending.name(), pending.generation(), pending.state(), pending.refusals()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  void waitUntilReady(Map<WorkloadView, Integer> generations) {
    List<String> names = new ArrayList<>();
    generations.forEach((view, number) -> names.add(view.getName() + "@" + number));
    waitUntilReady(names, _ -> {});
  }

  /**
   * Registers for each deployment a manifest of the generations that {@code generationOf} gives.
   */
  List<Manifest> createManifests(
      List<WorkloadDeployment> deployments,
      ToIntBiFunction<WorkloadDeployment, WorkloadView> generationOf) {
    List<AdminRequest.CreateManifest> requests = new ArrayList<>();
    for (WorkloadDeployment deployment : deployments) {
      List<String> references =
          deployment.formatReferences(view -> generationOf.applyAsInt(deployment, view));
      requests.add(new AdminRequest.CreateManifest(references, false));
    }
    return callAll(requests);
  }

  /** Promotes each deployment to the manifest of the same index, in one epoch, and returns it. */
  long promote(List<WorkloadDeployment> deployments, List<Manifest> manifests) {
    Map<String, String> manifestIds = new LinkedHashMap<>();
    for (int i = 0; i < deployments.size(); i++) {
      manifestIds.put(deployments.get(i).name(), manifests.get(i).id());
    }
    return call(new AdminRequest.PromoteDeployments(manifestIds, null)).epoch();
  }
}
