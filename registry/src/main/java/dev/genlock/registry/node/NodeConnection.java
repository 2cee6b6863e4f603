package dev.genlock.registry.node;

import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.MessageCodec;
import dev.genlock.registry.membership.ProcessRef;
import org.jspecify.annotations.Nullable;

/** The registry's end of a store node's connection. */
final class NodeConnection {
  private final Connection connection;
  private final long serialNumber;
  private @Nullable ProcessRef process;
  private boolean closed;
  private boolean hasGrant;

  NodeConnection(Connection connection, long serialNumber) {
    this.connection = connection;
    this.serialNumber = serialNumber;
  }

  /** Returns a number that grows with the time at which connections were accepted. */
  long getSerialNumber() {
    return serialNumber;
  }

  /** Returns the process that sent heartbeats here, if any. */
  @Nullable ProcessRef getProcess() {
    return process;
  }

  void setProcess(ProcessRef process) {
    this.process = process;
  }

  boolean isClosed() {
    return closed;
  }

  void markClosed() {
    closed = true;
  }

  /** Returns true until the first grant: the node may have been without a registry for long. */
  boolean isNew() {
    return !hasGrant;
  }

  boolean isWritable() {
    return connection.isWritable();
  }

  void send(RegistryMessage message) {
    sendFrame(MessageCodec.encodeFrame(message));
  }

  void sendGrant(byte[] frame) {
    hasGrant = true;
    sendFrame(frame);
  }

  void sendFrame(byte[] frame) {
    connection.send(frame);
  }
}
