package dev.genlock.store.disk;

import java.nio.ByteBuffer;

/**
 * A complete checkpoint file that replaces a shard's entries up to {@code index}.
 *
 * @param tableFileBytes see {@link ShardDisk.CheckpointWriter#finish}; absent before release 0.4.0
 */
record Checkpoint(long index, long fileId, long fileSize, long tableFileBytes) {
  static Checkpoint fromRecord(DiskRecord record) {
    ByteBuffer payload = ByteBuffer.wrap(record.payload());
    return new Checkpoint(
        record.index(),
        payload.getLong(),
        payload.getLong(),
        payload.hasRemaining() ? payload.getLong() : 0);
  }

  DiskRecord toRecord(int shardId) {
    byte[] payload =
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(fileId)
            .putLong(fileSize)
            .putLong(tableFileBytes)
            .array();
    return new DiskRecord(RecordType.CHECKPOINT, shardId, index, payload);
  }
}
