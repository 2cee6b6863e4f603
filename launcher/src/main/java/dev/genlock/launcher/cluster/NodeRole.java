package dev.genlock.launcher.cluster;

import java.util.Locale;

/** The kinds of server process, in start order. */
public enum NodeRole {
  REGISTRY(10),
  STORE(50),
  GATEWAY(0),
  HISTORY(40),
  /** Started by its operator for one topic; no part of a local cluster. */
  INGEST(200);

  private final int portOffset;

  NodeRole(int portOffset) {
    this.portOffset = portOffset;
  }

  /** Returns the distance from a cluster's base port to the first port of this role. */
  public int getPortOffset() {
    return portOffset;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
