package dev.genlock.store.materialization.write;

/**
 * A shard's part in its keyspace. No row expires during a reshard: the old and the new shards would
 * remove it at different times, and reads could see it return.
 */
public enum ShardRole {
  /** It serves its keys, and no reshard is running. */
  STABLE,
  /** It serves its keys during a reshard. */
  RESHARDING,
  /** It is a new shard before the reshard's switch, or an old one after it. */
  IDLE
}
