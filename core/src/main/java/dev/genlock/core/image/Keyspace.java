package dev.genlock.core.image;

import dev.genlock.core.definition.EntityDefinition;
import java.util.List;

/**
 * One set of entity keys, hashed into shards.
 *
 * @param shardIds the shard of each equal slot of the hash space. A shard may own several slots,
 *     and repeating every element twice describes the same mapping.
 */
public record Keyspace(int id, List<EntityDefinition> entities, List<Integer> shardIds) {
  /** Maps a key hash to a slot by its upper 32 bits. */
  public static int getSlotIndex(long keyHash, int slotCount) {
    return (int) (((keyHash >>> 32) * slotCount) >>> 32);
  }

  public int getShardId(long keyHash) {
    return shardIds.get(getSlotIndex(keyHash, shardIds.size()));
  }
}
