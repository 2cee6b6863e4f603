package dev.genlock.client;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.manifest.ManifestFeature;
import org.jspecify.annotations.Nullable;

/**
 * One element of a reader's vectors.
 *
 * @param alias the name of the view's binding, or null if the manifest gives it none
 */
public record FeatureInfo(@Nullable String alias, String view, String name, ValueType type) {
  /** Returns {@code view:name}, or {@code alias=view:name}. */
  @Override
  public String toString() {
    return new ManifestFeature(alias, view, name).toString();
  }
}
