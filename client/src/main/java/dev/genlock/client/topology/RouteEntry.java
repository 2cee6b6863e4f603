package dev.genlock.client.topology;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a client knows about one route. Loop only, except for {@link #state}. */
public final class RouteEntry {
  /** True for a single view generation, whose route never changes. */
  public final boolean fixed;

  /** Each listener, with the active manifest id that it has last received, or "". */
  final Map<Consumer<String>, String> notifiedIdsByListener = new LinkedHashMap<>();

  /** The newest known state. Readable from any thread. */
  public volatile RouteState state;

  /** The last readable state, until a node reports that it no longer serves that. */
  public @Nullable RouteState servedState;

  final RouteKey key;
  int referenceCount;
  long resolvedRequestId;
  long minimumEpoch;

  /** The last proof that {@link #state} is current, or null. Readable from any thread. */
  private volatile @Nullable Confirmation confirmation;

  /** The state has every change up to {@code epoch}, and may be used until {@code endNanos}. */
  private record Confirmation(long epoch, long endNanos) {}

  // The last successful read.
  private long readEpoch = Long.MAX_VALUE;
  private long readLeaseEndNanos;

  public RouteEntry(RouteState state, boolean fixed) {
    this.key = state.key();
    this.state = state;
    this.fixed = fixed;
  }

  /** Returns whether a request with {@code requestId} or a later one has been answered. */
  public boolean isResolved(long requestId) {
    return resolvedRequestId >= requestId;
  }

  /** Records that a node with a lease on {@code epoch} knew of no newer state. */
  void confirmState(long epoch, long sentLeaseNanos) {
    confirmation = new Confirmation(epoch, sentLeaseNanos + LeaseTimes.ANSWER_VALIDITY_NANOS);
  }

  /**
   * Returns the state if it is recent enough for the fence and has every change up to {@code
   * minEpoch}, or else null. Thread-safe.
   */
  public @Nullable RouteState findCurrentState(EventLoop loop, long minEpoch) {
    // The state is written before its confirmation.
    Confirmation last = confirmation;
    RouteState current = state;
    return fixed
            || (last != null
                && Math.max(last.epoch, current.epoch()) >= minEpoch
                && loop.getLeaseNanoTime() - last.endNanos < 0)
        ? current
        : null;
  }

  /**
   * Returns the least epoch of a state that has every change up to {@code requiredEpoch}. That is
   * the present state's, if a node has confirmed it since. Thread-safe.
   */
  public long computeMinimumEpoch(EventLoop loop, long requiredEpoch) {
    RouteState current =
        fixed || state.epoch() >= requiredEpoch ? null : findCurrentState(loop, requiredEpoch);
    return current == null ? requiredEpoch : current.epoch();
  }

  /** Records that nodes answered a read of the route under a lease on {@code epoch}. */
  public void recordRead(long epoch, long leaseEndNanos) {
    readEpoch = epoch;
    readLeaseEndNanos = leaseEndNanos;
  }

  public boolean isRevoked() {
    RouteState.Refusal refusal = state.refusal();
    return refusal != null && refusal.code() == ErrorCode.MANIFEST_NOT_ADMITTED;
  }

  /**
   * Returns whether the manifest is revoked, and no later admission can have been acknowledged by
   * {@code timeNanos} on the lease clock. The registry acknowledges none while a lease from before
   * the revocation can last, and the last read proves that one did. See journal/revocation.md.
   */
  public boolean isRevokedAt(long timeNanos) {
    return readEpoch < state.epoch() && timeNanos - readLeaseEndNanos < 0 && isRevoked();
  }
}
