package dev.genlock.client;

import dev.genlock.core.image.Address;
import org.jspecify.annotations.Nullable;

/** The consecutive parts of a read's latency, from its start to the arrival of its last reply. */
public interface ReadTiming {
  /** Returns when the read was started, on the clock of the client's loop. */
  long getStartNanos();

  /** Returns the time until the first request was written to a socket. */
  long getQueueNanos();

  /** Returns the time from then until the request with the last reply was written. */
  long getEarlierAttemptNanos();

  /**
   * Returns that request's round trip without {@link #getStoreNanos}. It includes the waits in the
   * socket buffers of both ends, and so the time for which either process did not run.
   */
  long getNetworkNanos();

  /** Returns the time from when the node took that request from its socket until its reply. */
  long getStoreNanos();

  /**
   * Returns the first node that was late or refused, or else the one whose reply came last. Returns
   * null if the read needed no node.
   */
  @Nullable Address findSlowestStore();
}
