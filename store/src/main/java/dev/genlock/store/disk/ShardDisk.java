package dev.genlock.store.disk;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of all voter replicas on one node: for each shard, one checkpoint and the log
 * entries after it. Entries, headers and chunks are opaque and never modified by either side.
 *
 * <p>It is thread-safe, and only {@link #recover} and {@link #saveClusterId} block. Each shard
 * belongs to one loop, which makes its calls and runs its callbacks, never inline. Changes to one
 * shard's log become durable, and report it, in submission order, so a crash keeps a prefix of
 * them. After an I/O error no further callback runs, and the owner of the disk is told.
 */
public interface ShardDisk {
  /** Returns the random id that was assigned when the directory was created. */
  String getDiskId();

  /** Returns the cluster that the data belongs to, or null before the first registration. */
  @Nullable String getClusterId();

  void saveClusterId(String clusterId);

  /**
   * Replays the shards that {@code visitor} includes, once, before any change of them. For each
   * shard it gives the checkpoint, if there is one, and then the surviving entries after it in
   * index order. Calls for different shards may interleave.
   */
  void recover(RecoveryVisitor visitor);

  /** Saves {@code entry} at {@code index}, and discards any entries at or after that index. */
  void append(int shardId, long index, byte[] entry, Runnable onDurable);

  /**
   * Reads consecutive durable entries from {@code firstIndex} up to at most {@code lastIndex}: at
   * least one, and more while they fit in {@code maxBytes}. The list is empty if a checkpoint
   * replaced the entry at {@code firstIndex}.
   */
  void readEntries(
      int shardId, long firstIndex, long lastIndex, int maxBytes, Consumer<List<byte[]>> onRead);

  /**
   * Starts a checkpoint that replaces the previous one and the entries up to {@code index}. A shard
   * has at most one checkpoint in progress, and appends may continue meanwhile. For a shard without
   * entries, {@code index} is arbitrary and the next append follows it.
   */
  CheckpointWriter beginCheckpoint(int shardId, long index, byte[] header);

  /** Returns the shards whose logs should be replaced by a checkpoint, the most urgent first. */
  List<Integer> listShardsToCheckpoint();

  /** Returns the shards that keep so much of the log that their checkpoints cannot wait. */
  List<Integer> listOverdueShards();

  /** Returns the present use of the disk, without waiting for I/O. */
  DiskSpace measureSpace();

  /**
   * Makes shards due early enough, and overdue, if the log would exceed {@code maxBytes}. It may do
   * so anyway, because every append is accepted.
   */
  void limitLog(long maxBytes);

  /**
   * Saves all entries after a shard's checkpoint again, atomically, so that they keep no old part
   * of the node's log.
   */
  void moveEntries(int shardId, long firstIndex, List<byte[]> entries);

  /**
   * Removes the bytes of every entry appended before this call, of the checkpoints that precede
   * such an entry, and of all data that was deleted, replaced or quarantined before it. Meanwhile
   * {@link #listShardsToCheckpoint} returns the shards that have such entries, and the purge ends
   * only once checkpoints have replaced them. {@code onPurged} runs on the node loop. A copy of
   * {@link #quarantineShard} stays if it already follows the erasure of {@code erasureEpoch}.
   */
  void purge(long erasureEpoch, Runnable onPurged);

  /**
   * Deletes a shard, together with any checkpoint in progress or finishing, whose writer must not
   * be used again. A later append at index 1 or a checkpoint starts the shard again.
   */
  void deleteShard(int shardId, Runnable onDurable);

  /**
   * As {@link #deleteShard}, but first copies the shard for a salvage if the disk has room. Neither
   * the shard nor its row files may change before {@code onDurable}.
   */
  void quarantineShard(Quarantine quarantine, Runnable onDurable);

  /**
   * A replica to copy.
   *
   * @param erasedEpoch no file of the replica holds a row of an erasure up to this epoch
   * @param rowFileIds includes every file to which its checkpoint or entries refer
   */
  record Quarantine(
      int shardId, long lastTerm, long lastIndex, long erasedEpoch, List<Long> rowFileIds) {}

  /** A checkpoint in progress. A crash before {@link #finish} completes keeps the old state. */
  interface CheckpointWriter {
    /** Adds a chunk. {@code onWritten} provides flow control and does not imply durability. */
    void write(byte[] chunk, Runnable onWritten);

    /**
     * Makes the checkpoint durable, after every append of the shard submitted before this call.
     *
     * @param tableFileBytes the size of the other files that it has written for changed tables. The
     *     log may grow by as much.
     */
    void finish(long tableFileBytes, Runnable onDurable);
  }

  /** Receives the recovered state. */
  interface RecoveryVisitor {
    default boolean includesShard(int shardId) {
      return true;
    }

    void onCheckpoint(int shardId, long index, byte[] header);

    void onChunk(int shardId, byte[] chunk);

    void onEntry(int shardId, long index, byte[] entry);
  }
}
