package dev.genlock.harness.workload;

import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBuilder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * One deployment of a workload. Its manifests list the served features of {@code views}, in order.
 */
public record WorkloadDeployment(int index, String name, List<WorkloadView> views) {
  /** Returns the feature references of the manifest that pins the given generation of each view. */
  public List<String> formatReferences(ToIntFunction<WorkloadView> generationOf) {
    return views.stream()
        .flatMap(view -> view.formatReferences(generationOf.applyAsInt(view)))
        .toList();
  }

  /** Returns that manifest, as a cluster would create it. */
  public Manifest createManifest(ToIntFunction<WorkloadView> generationOf) {
    Map<String, WorkloadView> viewsByName =
        views.stream().collect(Collectors.toMap(WorkloadView::getName, view -> view));
    return ManifestBuilder.build(
        formatReferences(generationOf),
        name ->
            Objects.requireNonNull(viewsByName.get(name.name()))
                .createViewDefinition(name.number()),
        false);
  }
}
