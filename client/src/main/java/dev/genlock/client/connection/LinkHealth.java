package dev.genlock.client.connection;

/** How suitable a link is for a request, best first. */
public enum LinkHealth {
  HEALTHY,
  /** The node answers again, but has failed recently. */
  BACKING_OFF,
  /** Healthy or backing off, but an earlier attempt of the same call used it without success. */
  TRIED,
  /** The node is silent, has no lease or has dropped the connection. */
  SUSPECT,
  /** Suspect, and either too recently disconnected to connect again or yet to answer a read. */
  UNUSABLE;

  public boolean isBetterThan(LinkHealth other) {
    return ordinal() < other.ordinal();
  }
}
