package dev.genlock.core.manifest;

import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.Objects;

/** The features that a model reads, in input order, and the generations that it accepts. */
public record Manifest(String id, List<ManifestFeature> features, List<ViewBinding> views) {
  public Manifest {
    features = List.copyOf(features);
    views = List.copyOf(views);
  }

  /** Returns the index in {@code views} of the binding that {@code feature} is read from. */
  public int getBindingIndex(ManifestFeature feature) {
    for (int i = 0; i < views.size(); i++) {
      ViewBinding binding = views.get(i);
      if (binding.view().equals(feature.view())
          && Objects.equals(binding.alias(), feature.alias())) {
        return i;
      }
    }
    throw GenlockException.invalidArgument("manifest " + id + " has no view for " + feature);
  }
}
