package dev.genlock.core.manifest;

import org.jspecify.annotations.Nullable;

/** One model input: the feature {@code name} of the binding with this alias and view. */
public record ManifestFeature(@Nullable String alias, String view, String name) {
  /** Returns {@code view:name}, or {@code alias=view:name}. It is unique within a manifest. */
  @Override
  public String toString() {
    return (alias == null ? "" : alias + "=") + view + ":" + name;
  }
}
