package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.record.Copyable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One set of entity keys, hashed into shards.
 *
 * @param reshard the replacement of the shards that is in progress, if any
 * @param cancelledReshard why the last reshard was abandoned, until another one starts
 * @param shardIds the shard of each equal slot of the hash space. A shard may own several slots,
 *     and repeating every element twice describes the same mapping.
 * @param forcedRecoveryEpoch the newest {@link Roster#forcedRecoveryEpoch} of its present and
 *     former shards
 */
@Copyable
public record Keyspace(
    int id,
    List<EntityDefinition> entities,
    List<Integer> shardIds,
    @Nullable Reshard reshard,
    Reshard.@Nullable Cancellation cancelledReshard,
    @Nullable Pin pin,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long forcedRecoveryEpoch)
    implements KeyspaceBuilder.With {

  /**
   * The parts of the layout that an operator has chosen. The registry chooses those that are null.
   */
  public record Pin(@Nullable Integer shardCount, @Nullable CacheMode cacheMode) {
    public static final Pin NONE = new Pin(null, null);

    public String describe() {
      return (shardCount == null ? "automatic shards" : shardCount + " shards")
          + ", "
          + (cacheMode == null ? "automatic caches" : "caches " + cacheMode);
    }
  }

  public Keyspace(int id, List<EntityDefinition> entities, List<Integer> shardIds) {
    this(id, entities, shardIds, null, null, null, 0);
  }

  public Keyspace withShards(List<Integer> newShardIds, @Nullable Reshard newReshard) {
    return with().shardIds(newShardIds).reshard(newReshard).cancelledReshard(null).build();
  }

  public Keyspace withReshardCancellation(Reshard.Cancellation cancellation) {
    return with().reshard(null).cancelledReshard(cancellation).build();
  }

  public Pin getPinOrNone() {
    return pin == null ? Pin.NONE : pin;
  }

  /** Maps a key hash to a slot by its upper 32 bits. */
  public static int getSlotIndex(long keyHash, int slotCount) {
    return (int) (((keyHash >>> 32) * slotCount) >>> 32);
  }

  public int getShardId(long keyHash) {
    return shardIds.get(getSlotIndex(keyHash, shardIds.size()));
  }

  /** Returns the number of shards that remain when the reshard, if any, has ended. */
  public int countTargetShards() {
    return reshard == null || reshard.phase() == Reshard.Phase.SWITCHED
        ? shardIds.size()
        : reshard.idleShardIds().size();
  }
}
