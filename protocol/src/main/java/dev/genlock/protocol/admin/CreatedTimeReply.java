package dev.genlock.protocol.admin;

import org.jspecify.annotations.Nullable;

/**
 * The default created time of every attempt of a write.
 *
 * @param correctionToken null unless it is a correction, and empty if release 0.3.0 recorded it
 */
public record CreatedTimeReply(long createdMicros, @Nullable String correctionToken) {
  /** No write is recorded under the key. */
  public static final CreatedTimeReply NONE = new CreatedTimeReply(Long.MIN_VALUE, null);
}
