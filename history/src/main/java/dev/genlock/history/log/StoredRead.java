package dev.genlock.history.log;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.history.file.Block;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.serving.LoggedRead;
import dev.genlock.protocol.serving.LoggedReadCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** A block of a log table: the length of the encoded header, that header, and the read. */
public record StoredRead(Header header, LoggedRead read) {
  /**
   * What the reads of one reader share.
   *
   * @param entities those of the key of each stored view, which precede the read's request views,
   *     so that an erasure needs no manifest
   */
  public record Header(String manifestId, List<List<EntityDefinition>> entities) {}

  public static StoredRead fromBlock(Block block) {
    ByteBuffer input = ByteBuffer.wrap(block.bytes());
    byte[] header = new byte[input.getInt()];
    input.get(header);
    return new StoredRead(
        MessageCodec.decode(header, Header.class), LoggedReadCodec.decodeRead(input));
  }

  public Block toBlock() {
    return createBlock(MessageCodec.encode(header), read);
  }

  static Block createBlock(byte[] header, LoggedRead read) {
    byte[] bytes = LoggedReadCodec.encodeReads(List.of(read));
    return new Block(
        Objects.hashCode(read.requestId()),
        read.timeMicros(),
        ByteBuffer.allocate(Integer.BYTES + header.length + bytes.length)
            .putInt(header.length)
            .put(header)
            .put(bytes)
            .array());
  }
}
