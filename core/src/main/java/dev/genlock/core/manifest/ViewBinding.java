package dev.genlock.core.manifest;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One use of a view in a manifest: a vector reads one row for each binding.
 *
 * @param alias distinguishes several uses of one view; null for none
 * @param keyFields the request fields that hold the key, one for each of the view's entities
 * @param generations the accepted generations, the trained one first; all have the same entities
 */
public record ViewBinding(
    @Nullable String alias,
    String view,
    List<String> keyFields,
    List<AcceptedGeneration> generations)
    implements ManifestBinding {
  /** Occurs only in the alias of a {@link RequestBinding}'s input. */
  static final char HIDDEN_ALIAS_SEPARATOR = '.';

  public ViewBinding {
    if (alias != null && alias.indexOf(HIDDEN_ALIAS_SEPARATOR) < 0) {
      Names.checkFieldName("alias", alias);
    }
    Names.checkName("view name", view);
    keyFields = List.copyOf(keyFields);
    keyFields.forEach(field -> Names.checkFieldName("key field", field));
    generations = List.copyOf(generations);
    if (generations.isEmpty()) {
      throw GenlockException.invalidArgument("view " + view + " has no accepted generation");
    }
  }

  /** Returns the generation that the model was trained on. */
  public AcceptedGeneration getTrainedGeneration() {
    return generations.get(0);
  }

  @Override
  public ViewDefinition getTrainedDefinition() {
    return getTrainedGeneration().definition();
  }

  @Override
  public Map<Integer, String> getFingerprintsByNumber() {
    Map<Integer, String> fingerprints = new LinkedHashMap<>();
    generations.forEach(
        generation -> fingerprints.put(generation.number(), generation.fingerprint()));
    return fingerprints;
  }

  /** Returns the view's entities, in the order of {@code keyFields}. */
  public List<EntityDefinition> getEntities() {
    return getTrainedGeneration().definition().source().entities();
  }

  /** Returns the accepted generation with {@code fingerprint}, or null. */
  public @Nullable AcceptedGeneration findGeneration(String fingerprint) {
    for (AcceptedGeneration generation : generations) {
      if (generation.fingerprint().equals(fingerprint)) {
        return generation;
      }
    }
    return null;
  }

  /** Returns the fingerprints of the generations in which a selected feature is as trained. */
  public List<String> listEquivalentFingerprints(String featureName) {
    return generations.stream()
        .filter(
            other ->
                ManifestRules.findDifference(featureName, getTrainedGeneration(), other) == null)
        .map(AcceptedGeneration::fingerprint)
        .toList();
  }
}
