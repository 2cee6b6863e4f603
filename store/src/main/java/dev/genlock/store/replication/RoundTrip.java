package dev.genlock.store.replication;

/**
 * A frame's way to a directly connected peer, and the way back of the peer's next frame.
 *
 * @param sentNanos when the frame left, on this node's clock
 * @param receivedNanos when the peer's loop handled it, on the peer's clock
 * @param durationNanos both ways together, without the time between the peer's two frames
 */
public record RoundTrip(long sentNanos, long receivedNanos, long durationNanos) {}
