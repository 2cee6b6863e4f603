package dev.genlock.protocol.transport;

import dev.genlock.core.image.VersionRange;
import dev.genlock.protocol.security.Principal;
import org.jspecify.annotations.Nullable;

/**
 * A bidirectional stream of frames that belongs to one event loop. Protocol logic must tolerate
 * frames that are lost, delayed, reordered or duplicated.
 */
public interface Connection {
  /** The limit on the length of one frame. A longer one closes the connection. */
  int MAX_FRAME_BYTES = 64 << 20;

  /**
   * The wire versions of this build. Release 0.1.0 speaks 1, releases 0.2.0 and 0.3.0 speak 2, and
   * release 0.4.0 speaks 3.
   */
  VersionRange WIRE_VERSIONS = new VersionRange(4, 4);

  /** The wire versions that a port for clients accepts. Version 4 only adds to their messages. */
  VersionRange CLIENT_WIRE_VERSIONS = new VersionRange(3, WIRE_VERSIONS.max());

  EventLoop getLoop();

  /**
   * Returns the highest wire version of both peers, or this process's lowest until the peer's are
   * known. Must be called on the connection's loop.
   */
  default int getWireVersion() {
    return WIRE_VERSIONS.max();
  }

  /**
   * Copies one frame into the send buffer, or drops it if the connection is closed. Frames sent
   * before the connection is established are queued, and frames of one loop pass share one socket
   * write. Must be called on the connection's loop.
   */
  void send(byte[] frame, int offset, int length);

  default void send(byte[] frame) {
    send(frame, 0, frame.length);
  }

  /** As {@link #send}, but the frame may wait for the next {@link #send} or {@link #flush}. */
  default void buffer(byte[] frame, int offset, int length) {
    send(frame, offset, length);
  }

  /** Writes the buffered frames in this loop pass. Must be called on the connection's loop. */
  default void flush() {}

  /** Returns false while the send buffer is above its limit, or after the connection closed. */
  boolean isWritable();

  /**
   * Returns the round trip that the kernel currently sees, which excludes both processes, or {@link
   * Long#MAX_VALUE} during packet loss or if it is unknown. Must be called on the connection's
   * loop.
   */
  default long getNetworkDelayNanos() {
    return Long.MAX_VALUE;
  }

  /**
   * Makes the kernel space the packets of a large frame, where it can. Must be called on the
   * connection's loop.
   */
  default void limitSendRate(int bytesPerSecond) {}

  /** Closes the connection, which later calls {@link FrameHandler#onClosed}. Thread-safe. */
  void close();

  /** Returns the peer of an accepted connection. */
  default Principal getPrincipal() {
    return Principal.TRUSTED;
  }

  /** Returns whether the connection closed because a token or certificate was not accepted. */
  default boolean isUnauthenticated() {
    return false;
  }

  /** Returns why the connection closed, for error messages, or null if it is open or unknown. */
  default @Nullable String getCloseReason() {
    return null;
  }
}
