package dev.genlock.client;

import dev.genlock.protocol.serving.RouteState;
import org.jspecify.annotations.Nullable;

/**
 * What a deployment's servers should run. Both components are of one epoch.
 *
 * @param manifestId null if the deployment has no active manifest
 * @param version the one that was promoted with that manifest, or null if none was named
 */
public record ActiveModel(@Nullable String manifestId, @Nullable String version) {
  static ActiveModel fromRoute(RouteState route) {
    return new ActiveModel(route.activeManifestId(), route.activeModel());
  }
}
