package dev.genlock.store.node;

import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.lease.RegistrySession;

/** Separates the queries for leases from replication, which share the peer port. */
record PeerPortHandler(Connection connection, RegistrySession session, FrameHandler replication)
    implements FrameHandler {
  @Override
  public void onFrame(byte[] buffer, int offset, int length) {
    if (buffer[offset] == FrameType.MESSAGE) {
      session.handlePeerFrame(connection, buffer, offset, length);
    } else {
      replication.onFrame(buffer, offset, length);
    }
  }

  @Override
  public void onBatchEnd() {
    replication.onBatchEnd();
  }

  @Override
  public void onClosed() {
    replication.onClosed();
  }
}
