package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.transport.FrameType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * What a registry node tells another about itself, both as a request and as its reply.
 *
 * @param registryAddresses the addresses in its settings
 * @param founders the members that created its group; empty while it belongs to none
 * @param voters see {@link RatisGroup#getReportedVoters}
 */
record MemberReport(
    Member member,
    List<Address> registryAddresses,
    List<Member> founders,
    List<Member> voters,
    LogPosition position,
    boolean leading) {
  private static final byte VERSION = 1;

  byte[] encodeFrame() {
    byte[] body = MessageCodec.encodeVersioned(VERSION, this);
    return ByteBuffer.allocate(1 + body.length).put(FrameType.REGISTRY_MEMBER).put(body).array();
  }

  static MemberReport decodeFrame(byte[] buffer, int offset, int length) {
    return MessageCodec.decodeVersioned(
        VERSION, Arrays.copyOfRange(buffer, offset + 1, offset + length), MemberReport.class);
  }
}
