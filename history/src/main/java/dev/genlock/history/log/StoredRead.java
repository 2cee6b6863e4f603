package dev.genlock.history.log;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.history.file.Block;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.List;
import java.util.Objects;

/**
 * A block of a log table.
 *
 * @param entities those of the key of each stored view, which precede the read's request views. An
 *     erasure needs no manifest.
 */
public record StoredRead(
    String manifestId, List<List<EntityDefinition>> entities, LoggedRead read) {
  public static StoredRead fromBlock(Block block) {
    return MessageCodec.decode(block.bytes(), StoredRead.class);
  }

  public Block toBlock() {
    return new Block(
        Objects.hashCode(read.requestId()), read.timeMicros(), MessageCodec.encode(this));
  }

  public StoredRead withVectors(List<LoggedRead.Vector> vectors) {
    return new StoredRead(manifestId, entities, read.withVectors(vectors));
  }
}
