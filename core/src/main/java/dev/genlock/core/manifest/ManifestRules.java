package dev.genlock.core.manifest;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.CanonicalForm;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.GenlockException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The id of a manifest, and the conditions that a valid manifest meets. */
final class ManifestRules {
  private static final int ID_LENGTH = 32;

  private ManifestRules() {}

  /** Hashes names and fingerprints but not numbers, so that an id is the same in every cluster. */
  static String computeId(
      List<ManifestFeature> features, List<ViewBinding> views, List<RequestBinding> requestViews) {
    CanonicalForm form = new CanonicalForm("genlock.manifest.v1").add(features.size());
    features.forEach(feature -> form.add(feature.alias()).add(feature.view()).add(feature.name()));
    form.add(views.size());
    for (ViewBinding binding : views) {
      form.add(binding.alias()).add(binding.view()).add(binding.keyFields().size());
      binding.keyFields().forEach(form::add);
      form.add(binding.generations().size());
      binding.generations().forEach(generation -> form.add(generation.fingerprint()));
    }
    for (RequestBinding binding : requestViews) {
      form.add(binding.alias()).add(binding.fingerprint());
    }
    return form.computeHash().substring(0, ID_LENGTH);
  }

  static void checkSize(int featureCount, int bindingCount) {
    if (featureCount == 0) {
      throw invalidArgument("features is empty; a manifest needs at least one feature");
    }
    if (featureCount > Manifest.MAX_FEATURE_COUNT || bindingCount > Manifest.MAX_BINDING_COUNT) {
      throw GenlockException.limitExceeded(
          "the manifest has %d features from %d views; the limits are %d and %d"
              .formatted(
                  featureCount,
                  bindingCount,
                  Manifest.MAX_FEATURE_COUNT,
                  Manifest.MAX_BINDING_COUNT));
    }
  }

  static void check(Manifest manifest, boolean allowDifferences) {
    checkSize(manifest.features().size(), manifest.views().size() + manifest.requestViews().size());
    manifest.views().forEach(ManifestRules::checkBinding);
    Set<ManifestFeature> seenFeatures = new HashSet<>();
    Set<Integer> usedBindings = RequestRules.checkBindings(manifest);
    for (ManifestFeature feature : manifest.features()) {
      if (!seenFeatures.add(feature)) {
        throw invalidArgument("feature " + feature + " is listed twice");
      }
      if (feature.alias() != null) {
        Names.checkFieldName("alias", feature.alias());
      }
      if (manifest.findRequestBindingIndex(feature) < 0) {
        int bindingIndex = manifest.getBindingIndex(feature);
        usedBindings.add(bindingIndex);
        checkFeature(feature, manifest.views().get(bindingIndex), allowDifferences);
      }
    }
    if (usedBindings.size() != manifest.views().size()) {
      throw invalidArgument("views has an entry that is repeated or that no feature uses");
    }
    String id = computeId(manifest.features(), manifest.views(), manifest.requestViews());
    if (!id.equals(manifest.id())) {
      throw invalidArgument(
          "id is %s, but the contents hash to %s; a manifest cannot be edited"
              .formatted(formatValue(manifest.id()), id));
    }
  }

  private static void checkBinding(ViewBinding binding) {
    if (binding.generations().size() > Manifest.MAX_GENERATION_COUNT) {
      throw GenlockException.limitExceeded(
          "view %s accepts %d generations; the limit is %d"
              .formatted(
                  binding.view(), binding.generations().size(), Manifest.MAX_GENERATION_COUNT));
    }
    if (binding.keyFields().size() != binding.getEntities().size()) {
      throw invalidArgument(
          "view %s has %d entities, but the key fields are %s"
              .formatted(binding.view(), binding.getEntities().size(), binding.keyFields()));
    }
    Set<String> fingerprints = new HashSet<>();
    for (AcceptedGeneration generation : binding.generations()) {
      String name = binding.view() + "@" + generation.number();
      generation
          .definition()
          .features()
          .forEach(f -> Dialects.checkSupported(f.getEffectiveDialect()));
      if (!generation.definition().name().equals(binding.view())
          || !Fingerprints.compute(generation.definition()).equals(generation.fingerprint())) {
        throw invalidArgument(
            "the definition of %s does not match its fingerprint %s; a manifest cannot be edited"
                .formatted(name, formatValue(generation.fingerprint())));
      }
      if (!fingerprints.add(generation.fingerprint())) {
        throw invalidArgument("the definition of " + name + " is accepted twice");
      }
      if (!generation.definition().source().entities().equals(binding.getEntities())) {
        throw invalidArgument(
            "%s and generation %d have different entity keys, so one manifest cannot accept both"
                .formatted(name, binding.getTrainedGeneration().number()));
      }
    }
  }

  private static void checkFeature(
      ManifestFeature feature, ViewBinding binding, boolean allowDifferences) {
    AcceptedGeneration trained = binding.getTrainedGeneration();
    FeatureDefinition expected = trained.getFeature(feature.name());
    for (AcceptedGeneration other :
        binding.generations().subList(1, binding.generations().size())) {
      FeatureDefinition actual = other.getFeature(feature.name());
      String prefix =
          "feature %s differs between generations %d and %d in "
              .formatted(feature, trained.number(), other.number());
      if (expected.type() != actual.type()) {
        throw invalidArgument(prefix + "type (" + expected.type() + " and " + actual.type() + ")");
      }
      String difference = allowDifferences ? null : findDifference(feature.name(), trained, other);
      if (difference != null) {
        throw invalidArgument(
            prefix + difference + "; set allow_differences if the model accepts both");
      }
    }
  }

  /** Returns the first property that gives a feature another meaning in {@code other}, or null. */
  static @Nullable String findDifference(
      String featureName, AcceptedGeneration trained, AcceptedGeneration other) {
    FeatureDefinition expected = trained.getFeature(featureName);
    FeatureDefinition actual = other.getFeature(featureName);
    return Stream.of(
            describeDifference("length", expected.length(), actual.length()),
            describeDifference("unit", expected.unit(), actual.unit()),
            describeDifference(
                "expression", expected.toCanonicalExpression(), actual.toCanonicalExpression()),
            describeDifference(
                "aggregation", expected.toCanonicalAggregation(), actual.toCanonicalAggregation()),
            describeDifference(
                "dialect", expected.getEffectiveDialect(), actual.getEffectiveDialect()),
            describeDifference(
                "source", computeSourceFingerprint(trained), computeSourceFingerprint(other)))
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(null);
  }

  private static String computeSourceFingerprint(AcceptedGeneration generation) {
    return Fingerprints.compute(generation.definition().source());
  }

  private static Optional<String> describeDifference(
      String property, @Nullable Object expected, @Nullable Object actual) {
    return Objects.equals(expected, actual)
        ? Optional.empty()
        : Optional.of(
            "%s (%s and %s)".formatted(property, formatValue(expected), formatValue(actual)));
  }
}
