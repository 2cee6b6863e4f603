/** Manifests, which pin a model's features to the generations that it accepts. */
@NullMarked
package dev.genlock.core.manifest;

import org.jspecify.annotations.NullMarked;
