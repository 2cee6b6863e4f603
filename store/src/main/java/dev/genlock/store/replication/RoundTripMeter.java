package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Measures round trips without frames of its own. As with TCP's timestamp option, a frame echoes
 * the oldest frame of the peer that it is the first to follow.
 */
final class RoundTripMeter {
  /** The clocks' rates differ by up to 2%, which an older echo would turn into a delay. */
  private static final long MAX_ECHO_AGE_NANOS = 1_000_000_000L;

  private static final long NO_TIME = Long.MIN_VALUE;

  private final long startNanos;
  private final BiConsumer<String, RoundTrip> onRoundTrip;
  private final Map<String, Arrival> arrivalsByNodeId = new HashMap<>();

  /** Only {@code echoSentNanos} is on the receiver's clock. */
  record Timestamps(long sentNanos, long echoSentNanos, long echoReceivedNanos) {
    static final Timestamps NONE = new Timestamps(NO_TIME, NO_TIME, NO_TIME);
  }

  private record Arrival(long incarnation, long sentNanos, long receivedNanos) {}

  RoundTripMeter(long startNanos, BiConsumer<String, RoundTrip> onRoundTrip) {
    this.startNanos = startNanos;
    this.onRoundTrip = onRoundTrip;
  }

  Timestamps createTimestamps(String nodeId, long incarnation, long nowNanos) {
    Arrival arrival = arrivalsByNodeId.remove(nodeId);
    if (arrival == null
        || arrival.incarnation != incarnation
        || nowNanos - arrival.receivedNanos > MAX_ECHO_AGE_NANOS) {
      return new Timestamps(nowNanos, NO_TIME, NO_TIME);
    }
    return new Timestamps(nowNanos, arrival.sentNanos, arrival.receivedNanos);
  }

  void recordFrame(Roster.Reader sender, Timestamps timestamps, long nowNanos) {
    Arrival oldest = arrivalsByNodeId.get(sender.nodeId());
    if (oldest == null || nowNanos - oldest.receivedNanos > MAX_ECHO_AGE_NANOS) {
      arrivalsByNodeId.put(
          sender.nodeId(), new Arrival(sender.incarnation(), timestamps.sentNanos, nowNanos));
    }
    long elapsedNanos = nowNanos - timestamps.echoSentNanos;
    // An echo from outside this process's lifetime was meant for its predecessor.
    if (timestamps.echoSentNanos != NO_TIME
        && elapsedNanos >= 0
        && elapsedNanos <= nowNanos - startNanos) {
      long heldNanos = timestamps.sentNanos - timestamps.echoReceivedNanos;
      onRoundTrip.accept(
          sender.nodeId(),
          new RoundTrip(
              timestamps.echoSentNanos,
              timestamps.echoReceivedNanos,
              Math.max(0, elapsedNanos - heldNanos)));
    }
  }
}
