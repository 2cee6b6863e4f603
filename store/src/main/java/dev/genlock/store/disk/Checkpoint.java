package dev.genlock.store.disk;

import java.nio.ByteBuffer;

/** A complete checkpoint file that replaces a shard's entries up to {@code index}. */
record Checkpoint(long index, long fileId, long fileSize) {
  static Checkpoint fromRecord(DiskRecord record) {
    ByteBuffer payload = ByteBuffer.wrap(record.payload());
    return new Checkpoint(record.index(), payload.getLong(), payload.getLong());
  }

  DiskRecord toRecord(int shardId) {
    byte[] payload = ByteBuffer.allocate(16).putLong(fileId).putLong(fileSize).array();
    return new DiskRecord(RecordType.CHECKPOINT, shardId, index, payload);
  }
}
