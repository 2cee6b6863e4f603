package dev.genlock.harness.workload;

import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBuilder;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One deployment of a workload. Its manifests list the served features of {@code views}, in order,
 * and then all features of generation 1 of {@code eventViews}.
 */
public record WorkloadDeployment(
    int index, String name, List<WorkloadView> views, List<FeatureView> eventViews) {
  /** Returns the feature references of the manifest that pins the given generation of each view. */
  public List<String> formatReferences(ToIntFunction<WorkloadView> generationOf) {
    return Stream.concat(
            views.stream().flatMap(view -> view.formatReferences(generationOf.applyAsInt(view))),
            eventViews.stream().map(view -> view.name() + "@1:*"))
        .toList();
  }

  /** Returns that manifest, as a cluster would create it. */
  public Manifest createManifest(ToIntFunction<WorkloadView> generationOf) {
    Map<String, WorkloadView> viewsByName =
        views.stream().collect(Collectors.toMap(WorkloadView::getName, view -> view));
    return ManifestBuilder.build(
        formatReferences(generationOf),
        name ->
            viewsByName.containsKey(name.name())
                ? viewsByName.get(name.name()).createViewDefinition(name.number())
                : eventViews.stream()
                    .filter(view -> view.name().equals(name.name()))
                    .findFirst()
                    .orElseThrow(),
        false);
  }
}
