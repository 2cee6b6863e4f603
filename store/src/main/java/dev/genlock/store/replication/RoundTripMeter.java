package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Measures the round trip to each directly connected peer without frames of its own. As with TCP's
 * timestamp option, a frame echoes the send time of the oldest frame that it is the first to
 * follow. The echo is advanced by the time between the two, so the clocks need no common origin.
 */
final class RoundTripMeter {
  /** The clocks' rates differ by up to 2%, which an older echo would turn into a delay. */
  private static final long MAX_ECHO_AGE_NANOS = 1_000_000_000L;

  private static final long NO_TIME = Long.MIN_VALUE;

  private final ObjLongConsumer<String> onRoundTrip;
  private final Map<String, Arrival> arrivalsByNodeId = new HashMap<>();

  /** {@code echoNanos} is on the receiver's clock. */
  record Timestamps(long sentNanos, long echoNanos) {
    static final Timestamps NONE = new Timestamps(NO_TIME, NO_TIME);
  }

  private record Arrival(long incarnation, long sentNanos, long receivedNanos) {}

  /** {@code onRoundTrip} receives the peer's node id and the round trip in nanoseconds. */
  RoundTripMeter(ObjLongConsumer<String> onRoundTrip) {
    this.onRoundTrip = onRoundTrip;
  }

  Timestamps createTimestamps(String nodeId, long incarnation, long nowNanos) {
    Arrival arrival = arrivalsByNodeId.remove(nodeId);
    if (arrival == null
        || arrival.incarnation != incarnation
        || nowNanos - arrival.receivedNanos > MAX_ECHO_AGE_NANOS) {
      return new Timestamps(nowNanos, NO_TIME);
    }
    return new Timestamps(nowNanos, arrival.sentNanos + (nowNanos - arrival.receivedNanos));
  }

  void recordFrame(Roster.Reader sender, Timestamps timestamps, long nowNanos) {
    Arrival oldest = arrivalsByNodeId.get(sender.nodeId());
    if (timestamps.sentNanos != NO_TIME
        && (oldest == null || nowNanos - oldest.receivedNanos > MAX_ECHO_AGE_NANOS)) {
      arrivalsByNodeId.put(
          sender.nodeId(), new Arrival(sender.incarnation(), timestamps.sentNanos, nowNanos));
    }
    if (timestamps.echoNanos != NO_TIME) {
      onRoundTrip.accept(sender.nodeId(), nowNanos - timestamps.echoNanos);
    }
  }
}
