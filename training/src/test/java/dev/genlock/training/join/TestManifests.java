package dev.genlock.training.join;

import dev.genlock.core.definition.DefinitionDocument;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBuilder;
import dev.genlock.core.manifest.ViewBinding;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds manifests as a cluster would. */
final class TestManifests {
  private TestManifests() {}

  static Manifest createManifest(String definitions, String... references) {
    return createManifest(List.of(definitions), 1, references);
  }

  /** Generation N of each view is the one in the Nth of {@code definitions}. */
  static Manifest createManifest(List<String> definitions, int sourceNumber, String... references) {
    Manifest manifest =
        ManifestBuilder.build(
            List.of(references),
            name ->
                name.number() > definitions.size()
                    ? null
                    : findView(definitions.get(name.number() - 1), name.name()),
            true);
    return new Manifest(
        manifest.id(),
        manifest.features(),
        manifest.views().stream().map(view -> setSourceNumber(view, sourceNumber)).toList(),
        manifest.requestViews());
  }

  private static FeatureView findView(String definitions, String name) {
    DefinitionDocument document = DefinitionParser.parse("features.yaml", definitions);
    Map<String, ViewDefinition> views =
        document.resolve(DefinitionLookup.EMPTY).views().stream()
            .collect(Collectors.toMap(ViewDefinition::name, view -> view));
    return Stream.<FeatureView>concat(
            views.values().stream(),
            document.requestViews().stream()
                .map(view -> view.resolve(views, DefinitionLookup.EMPTY)))
        .filter(view -> view.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static ViewBinding setSourceNumber(ViewBinding binding, int sourceNumber) {
    return new ViewBinding(
        binding.alias(),
        binding.view(),
        binding.keyFields(),
        binding.generations().stream()
            .map(
                view ->
                    new AcceptedGeneration(
                        view.number(), view.fingerprint(), view.definition(), sourceNumber, false))
            .toList());
  }
}
