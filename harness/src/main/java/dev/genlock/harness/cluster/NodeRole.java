package dev.genlock.harness.cluster;

import java.util.Locale;

/** The kinds of server process, in start order. */
public enum NodeRole {
  REGISTRY,
  STORE,
  GATEWAY;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
