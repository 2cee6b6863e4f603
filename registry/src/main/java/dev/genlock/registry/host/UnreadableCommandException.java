package dev.genlock.registry.host;

import dev.genlock.core.error.GenlockException;

/** A committed command that this node cannot decode. Skipping it would make the node diverge. */
public final class UnreadableCommandException extends RuntimeException {
  public UnreadableCommandException(GenlockException cause) {
    super(cause.getMessage(), cause);
  }
}
