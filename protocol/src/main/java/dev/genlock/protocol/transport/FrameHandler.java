package dev.genlock.protocol.transport;

/** Receives the events of one connection, on the connection's loop. */
public interface FrameHandler {
  /**
   * Handles one frame, whose first byte is a {@link FrameType}. The frames of one batch share
   * {@code buffer}, which stays unchanged until {@link #onBatchEnd} returns. An exception closes
   * the connection.
   */
  void onFrame(byte[] buffer, int offset, int length);

  /** Follows the frames of one socket read. */
  default void onBatchEnd() {}

  /** Reports, once, that the connection closed or could not be established. */
  void onClosed();
}
