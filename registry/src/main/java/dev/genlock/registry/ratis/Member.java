package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/**
 * A registry node with one particular disk.
 *
 * @param address the service address, which a replacement with a new disk inherits
 */
record Member(Address address, int consensusPort, String diskId) {
  /** Parses the result of {@link #getPeerId}. */
  static Member fromPeerId(RaftPeerId peerId) {
    String[] parts = peerId.toString().split("_", 4);
    return new Member(
        new Address(parts[3], Integer.parseInt(parts[1])), Integer.parseInt(parts[2]), parts[0]);
  }

  /** Returns the Ratis id, which holds every component. */
  RaftPeerId getPeerId() {
    return RaftPeerId.valueOf(
        diskId + "_" + address.port() + "_" + consensusPort + "_" + address.host());
  }

  RaftPeer toPeer() {
    return RaftPeer.newBuilder()
        .setId(getPeerId())
        .setAddress(new Address(address.host(), consensusPort).toString())
        .build();
  }
}
