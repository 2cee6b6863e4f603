package dev.genlock.protocol.serving;

import java.util.Objects;

/** A manifest within a deployment. */
public record RouteKey(String deployment, String manifestId) {
  public RouteKey {
    Objects.requireNonNull(deployment, "deployment");
    Objects.requireNonNull(manifestId, "manifestId");
  }
}
