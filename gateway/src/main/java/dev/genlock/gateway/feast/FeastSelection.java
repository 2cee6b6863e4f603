package dev.genlock.gateway.feast;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The features that a Feast request selects from a manifest, and their names in the response.
 * Immutable.
 *
 * @param names one for each feature of {@code reader}
 * @param encodedNames the names as JSON
 */
@SuppressWarnings("ArrayRecordComponent")
record FeastSelection(FeatureReader reader, List<String> names, byte[] encodedNames) {
  private static final Pattern REFERENCE =
      Pattern.compile("(?<view>[\\w-]+)(?:@(?:[vV](?<version>\\d{1,9})|latest)?)?:(?<name>\\w+)");

  /**
   * Selects features from the reader of a whole manifest.
   *
   * @param references {@code view:feature} or {@code view@vN:feature}; empty for all features
   */
  static FeastSelection create(FeatureReader reader, List<String> references, boolean fullNames) {
    if (references.size() > Manifest.MAX_FEATURE_COUNT) {
      throw GenlockException.limitExceeded(
          "features has %d references; the limit is %d"
              .formatted(references.size(), Manifest.MAX_FEATURE_COUNT));
    }
    Map<String, List<FeatureInfo>> featuresByName =
        reader.getFeatures().stream()
            .collect(Collectors.groupingBy(feature -> getViewName(feature) + ":" + feature.name()));
    List<String> translated = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (String reference : references) {
      Matcher matcher = REFERENCE.matcher(reference);
      if (!matcher.matches()) {
        throw invalidArgument(
            formatValue(reference)
                + " is not a feature reference; expected view:feature or view@vN:feature");
      }
      String view = matcher.group("view");
      String version = matcher.group("version");
      String name = matcher.group("name");
      translated.add(
          resolveAlias(featuresByName, view, name)
              + (version == null ? "" : "@" + version)
              + ":"
              + name);
      names.add(fullNames ? view + (version == null ? "" : "@v" + version) + "__" + name : name);
    }
    if (references.isEmpty()) {
      for (FeatureInfo feature : reader.getFeatures()) {
        names.add((fullNames ? getViewName(feature) + "__" : "") + feature.name());
      }
    }
    FeatureReader selected =
        references.isEmpty() ? reader : reader.selectByClusterNumbers(translated);
    checkDistinct(selected, names, fullNames);
    return new FeastSelection(selected, List.copyOf(names), FeastJson.encodeNames(names));
  }

  /** Returns the name by which a Feast client refers to the feature's view. */
  static String getViewName(FeatureInfo feature) {
    return Objects.requireNonNullElse(feature.alias(), feature.view());
  }

  /** Returns the binding, {@code view} or {@code alias=view}, that has the feature {@code name}. */
  private static String resolveAlias(
      Map<String, List<FeatureInfo>> featuresByName, String viewName, String name) {
    List<String> bindings =
        featuresByName.getOrDefault(viewName + ":" + name, List.of()).stream()
            .map(feature -> feature.alias() == null ? viewName : viewName + "=" + feature.view())
            .toList();
    if (bindings.size() > 1) {
      throw invalidArgument(
          "feature %s:%s is ambiguous between %s; give them different aliases in the manifest"
              .formatted(viewName, name, bindings));
    }
    return bindings.isEmpty() ? viewName : bindings.getFirst();
  }

  /** Clients index the response by name, so one column would silently replace the other. */
  private static void checkDistinct(FeatureReader reader, List<String> names, boolean fullNames) {
    Set<String> seen = new HashSet<>();
    reader.getKeyColumns().forEach(key -> seen.add(key.name()));
    for (String name : names) {
      if (!seen.add(name)) {
        throw invalidArgument(
            "the response would have two columns named "
                + formatValue(name)
                + (fullNames ? "" : "; set full_feature_names"));
      }
    }
  }
}
