package dev.genlock.core.manifest;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.RequestInput;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The conditions that the request views of a valid manifest meet. */
final class RequestRules {
  private RequestRules() {}

  /** Returns the indexes of the hidden bindings, or throws INVALID_ARGUMENT. */
  static Set<Integer> checkBindings(Manifest manifest) {
    Set<Integer> usedIndexes = new HashSet<>();
    for (ManifestFeature feature : manifest.features()) {
      int index = manifest.findRequestBindingIndex(feature);
      if (index >= 0) {
        RequestBinding binding = manifest.requestViews().get(index);
        AcceptedGeneration.getFeature(binding.definition(), binding.number(), feature.name());
        usedIndexes.add(index);
      }
    }
    if (usedIndexes.size() != manifest.requestViews().size()) {
      throw invalidArgument("request_views has an entry that is repeated or that no feature uses");
    }
    if (manifest.views().isEmpty() && !usedIndexes.isEmpty()) {
      throw invalidArgument(
          "the manifest reads no stored row, so no store node could enforce its revocation; add a feature of a view, or of a request view with inputs");
    }
    Set<Integer> hiddenIndexes = new HashSet<>();
    for (RequestBinding binding : manifest.requestViews()) {
      binding
          .definition()
          .features()
          .forEach(f -> Dialects.checkSupported(f.getEffectiveDialect()));
      if (!binding.equals(
          RequestBinding.of(
              binding.alias(), binding.keyFields(), binding.number(), binding.definition()))) {
        throw createEditError(binding, "fingerprint or checksum");
      }
      binding
          .definition()
          .inputs()
          .forEach(input -> hiddenIndexes.add(checkInput(manifest, binding, input)));
    }
    checkRequestFields(manifest);
    return hiddenIndexes;
  }

  /** Returns the index of the input's hidden binding. */
  private static int checkInput(Manifest manifest, RequestBinding binding, RequestInput input) {
    int index =
        manifest.getBindingIndex(
            new ManifestFeature(binding.formatInputAlias(input), input.view(), "*"));
    ViewBinding hidden = manifest.views().get(index);
    AcceptedGeneration generation = hidden.getTrainedGeneration();
    if (hidden.generations().size() != 1
        || !generation.fingerprint().equals(input.fingerprint())
        || !hidden.keyFields().equals(binding.listKeyFields(input))
        || input.features().stream()
            .anyMatch(f -> generation.getFeature(f.name()).type() != f.type())) {
      throw createEditError(binding, "input " + input.name());
    }
    return index;
  }

  /**
   * Throws INVALID_ARGUMENT if two request views of {@code manifest} declare one field name with
   * different types, because a read supplies one value per name.
   */
  private static void checkRequestFields(Manifest manifest) {
    Map<String, ColumnDefinition> fieldsByName = new HashMap<>();
    for (RequestBinding binding : manifest.requestViews()) {
      for (ColumnDefinition field : binding.definition().request()) {
        ColumnDefinition first = fieldsByName.computeIfAbsent(field.name(), name -> field);
        if (!formatType(first).equals(formatType(field))) {
          throw invalidArgument(
              "request field %s is %s in %s, but %s in an earlier request view; rename one"
                  .formatted(field.name(), formatType(field), binding.view(), formatType(first)));
        }
      }
    }
    for (ViewBinding binding : manifest.views()) {
      for (int part = 0; part < binding.keyFields().size(); part++) {
        ColumnDefinition field = fieldsByName.get(binding.keyFields().get(part));
        ValueType keyType = binding.getEntities().get(part).type();
        if (field != null && field.type() != keyType) {
          throw invalidArgument(
              "request field %s is %s, but the key of that name in %s is %s; rename one"
                  .formatted(field.name(), field.type(), binding.view(), keyType));
        }
      }
    }
  }

  private static String formatType(ColumnDefinition field) {
    return field.type()
        + (field.length() == null ? "" : " of length " + field.length())
        + (field.unit() == null ? "" : " with unit " + field.unit());
  }

  private static GenlockException createEditError(RequestBinding binding, String part) {
    return invalidArgument(
        "request view %s@%d does not match its %s; a manifest cannot be edited"
            .formatted(binding.view(), binding.number(), part));
  }
}
