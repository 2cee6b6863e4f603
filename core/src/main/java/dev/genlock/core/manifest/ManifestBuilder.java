package dev.genlock.core.manifest;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates a {@link Manifest} from {@link FeatureReference} texts and registered definitions. */
public final class ManifestBuilder {
  /** The registered generations of views. */
  @FunctionalInterface
  public interface ViewLookup {
    @Nullable ViewDefinition findView(GenerationName generation);
  }

  private record BindingKey(@Nullable String alias, String view) {}

  private ManifestBuilder() {}

  /**
   * Builds a manifest whose features are in the order of {@code references}.
   *
   * @param allowDifferences accepts several generations of a view even if a selected feature's
   *     unit, expression or source differs between them
   */
  public static Manifest build(
      List<String> references, ViewLookup lookup, boolean allowDifferences) {
    List<FeatureReference> parsed = references.stream().map(FeatureReference::parse).toList();
    Map<BindingKey, List<String>> explicitKeyFields = new LinkedHashMap<>();
    for (FeatureReference reference : parsed) {
      if (!reference.keyFields().isEmpty()) {
        explicitKeyFields.putIfAbsent(getKey(reference), reference.keyFields());
      }
    }
    Map<BindingKey, ViewBinding> bindings = new LinkedHashMap<>();
    List<ManifestFeature> features = new ArrayList<>();
    for (FeatureReference reference : parsed) {
      BindingKey key = getKey(reference);
      ViewBinding binding =
          bindings.computeIfAbsent(
              key, unused -> createBinding(reference, explicitKeyFields.get(key), lookup));
      checkAgreement(reference, binding);
      if (reference.isWildcard()) {
        binding
            .getTrainedGeneration()
            .definition()
            .features()
            .forEach(f -> features.add(new ManifestFeature(key.alias(), key.view(), f.name())));
      } else {
        features.add(new ManifestFeature(key.alias(), key.view(), reference.feature()));
      }
      ManifestRules.checkSize(features.size(), bindings.size());
    }
    List<ViewBinding> views = List.copyOf(bindings.values());
    Manifest manifest = new Manifest(ManifestRules.computeId(features, views), features, views);
    ManifestRules.check(manifest, allowDifferences);
    return manifest;
  }

  private static BindingKey getKey(FeatureReference reference) {
    return new BindingKey(reference.alias(), reference.view());
  }

  private static ViewBinding createBinding(
      FeatureReference reference, @Nullable List<String> keyFields, ViewLookup lookup) {
    if (reference.generations().isEmpty()) {
      throw invalidArgument(
          "feature %s names no generation; expected %s@N:%s"
              .formatted(reference, reference.view(), reference.feature()));
    }
    List<AcceptedGeneration> generations = new ArrayList<>();
    for (int number : reference.generations()) {
      GenerationName name = new GenerationName(reference.view(), number);
      ViewDefinition definition = lookup.findView(name);
      if (definition == null) {
        throw new GenlockException(
            ErrorCode.NOT_FOUND,
            "feature " + reference + ": generation " + name + " is not registered");
      }
      generations.add(AcceptedGeneration.of(number, definition));
    }
    if (keyFields == null) {
      String prefix = reference.alias() == null ? "" : reference.alias() + "_";
      List<EntityDefinition> entities = generations.get(0).definition().source().entities();
      keyFields = entities.stream().map(entity -> prefix + entity.key()).toList();
    }
    return new ViewBinding(reference.alias(), reference.view(), keyFields, generations);
  }

  private static void checkAgreement(FeatureReference reference, ViewBinding binding) {
    List<Integer> numbers = binding.generations().stream().map(AcceptedGeneration::number).toList();
    if (!numbers.equals(reference.generations())) {
      throw invalidArgument(
          "feature %s: an earlier feature of view %s accepts the generations %s; all must be equal"
              .formatted(reference, binding.view(), numbers));
    }
    if (!reference.keyFields().isEmpty() && !reference.keyFields().equals(binding.keyFields())) {
      throw invalidArgument(
          "feature %s: an earlier feature with this alias has the key fields %s"
              .formatted(reference, binding.keyFields()));
    }
  }
}
