package dev.genlock.client.topology;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a client knows about one route. Loop only, except for {@link #state}. */
public final class RouteEntry {
  /** True for a single view generation, whose route never changes. */
  public final boolean fixed;

  public final List<Consumer<String>> activeManifestListeners = new ArrayList<>();

  /** The newest known state. Readable from any thread. */
  public volatile RouteState state;

  /** The last readable state, until a node reports that it no longer serves that. */
  public @Nullable RouteState servedState;

  final RouteKey key;
  int referenceCount;
  long resolvedRequestId;
  long minimumEpoch;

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
