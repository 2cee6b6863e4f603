package dev.genlock.client.read;

import dev.genlock.client.connection.NodeLink;
import org.jspecify.annotations.Nullable;

/** One read frame in flight: some keys of one call, sent to one node. */
final class ReadAttempt {
  final ReadCall call;
  final int round;
  final NodeLink link;

  /** In ascending order of key group. */
  final KeyLookup[] lookups;

  /** Whether the node reports pending keys instead of waiting for them. */
  final boolean skipsPending;

  final long sentNanos;
  int requestId;

  /** For a hedge, the node that was late. */
  @Nullable NodeLink lateLink;

  /** When the frame was written to its socket, which {@link ReadBatcher} may postpone. */
  long writtenNanos;

  /** When the dispatcher next considers hedging or expiring the attempt. */
  long checkAtNanos;

  /** When a voter that may be withholding the reply was last pinged, or null. */
  @Nullable Long pingedNanos;

  ReadAttempt(
      ReadCall call, NodeLink link, KeyLookup[] lookups, boolean skipsPending, long sentNanos) {
    this.call = call;
    this.round = call.round;
    this.link = link;
    this.lookups = lookups;
    this.skipsPending = skipsPending;
    this.sentNanos = sentNanos;
    writtenNanos = sentNanos;
  }

  /** Returns whether the node was asked as the voter of a delayed shard. */
  boolean isAtFallbackReader() {
    for (KeyLookup lookup : lookups) {
      if (call.getPlan().getShard(lookup).isFallbackReader(link)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false once the call has finished or started again. */
  boolean isCurrent() {
    return round == call.round;
  }
}
