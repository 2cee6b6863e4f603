package dev.genlock.registry.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.registry.membership.ProcessRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The registry's end of a store node's connection. */
final class NodeConnection {
  /** After this long, a node that still reports an older epoch receives the deltas again. */
  private static final long RESEND_DELAY_MICROS = 2_000_000;

  private static final int MAX_QUEUED_REPLY_BYTES = 1 << 20;

  private final Connection connection;
  private final long serialNumber;
  private @Nullable ProcessRef process;
  private boolean closed;
  private boolean hasGrant;
  private List<Address> announcedVoters = List.of();
  private long sentEpoch;
  private long resendMicros;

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

  void announceVoters(List<Address> voters) {
    if (!voters.equals(announcedVoters)) {
      announcedVoters = voters;
      send(new RegistryMessage.Voters(voters));
    }
  }

  /** Refuses a large reply while earlier ones are unsent, which bounds the send buffer. */
  void sendAdminResult(long requestId, byte[] reply) {
    byte[] result =
        reply.length <= MAX_QUEUED_REPLY_BYTES || isWritable()
            ? reply
            : AdminCodec.encodeFailure(
                ErrorCode.OVERLOADED, "the registry is still sending other large replies; retry");
    send(new RegistryMessage.AdminResult(requestId, result));
  }

  /**
   * Returns the epoch at which the deltas of the next grant start: {@code sentEpoch} while {@code
   * nowMicros} precedes {@code resendMicros}, and otherwise the node's {@code knownEpoch}.
   * Resending deltas that are still in transit would add to the congestion.
   */
  long selectBaseEpoch(long knownEpoch, long nowMicros) {
    if (knownEpoch < sentEpoch && nowMicros < resendMicros) {
      return sentEpoch;
    }
    // An image offer may follow instead of a grant, and the lost deltas must not count as sent.
    sentEpoch = knownEpoch;
    resendMicros = nowMicros + RESEND_DELAY_MICROS;
    return knownEpoch;
  }

  void sendGrant(long epoch, byte[] frame) {
    sentEpoch = epoch;
    hasGrant = true;
    sendFrame(frame);
  }

  void sendFrame(byte[] frame) {
    connection.send(frame);
  }
}
