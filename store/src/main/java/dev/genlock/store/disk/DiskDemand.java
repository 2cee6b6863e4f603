package dev.genlock.store.disk;

/**
 * The disk space that some replicas need, in bytes as they are written.
 *
 * @param dataBytes all tables and archives
 * @param unsavedBytes what a checkpoint of every shard would write now
 * @param switchBytes the copies of served tables that the switches to staged versions would archive
 * @param maxShardBytes the largest {@code dataBytes} of one shard
 * @param maxCheckpointBytes the largest {@code unsavedBytes} of one shard
 * @param obsoleteBytes the removed rows that stay on disk until the next checkpoints
 */
public record DiskDemand(
    long dataBytes,
    long unsavedBytes,
    long switchBytes,
    long maxShardBytes,
    long maxCheckpointBytes,
    long obsoleteBytes) {
  public static final DiskDemand NONE = new DiskDemand(0, 0, 0, 0, 0, 0);

  public static DiskDemand ofShard(long dataBytes, long unsavedBytes, long switchBytes) {
    return new DiskDemand(dataBytes, unsavedBytes, switchBytes, dataBytes, unsavedBytes, 0);
  }

  public DiskDemand withObsoleteBytes(long byteCount) {
    return new DiskDemand(
        dataBytes, unsavedBytes, switchBytes, maxShardBytes, maxCheckpointBytes, byteCount);
  }

  public DiskDemand add(DiskDemand other) {
    return new DiskDemand(
        dataBytes + other.dataBytes,
        unsavedBytes + other.unsavedBytes,
        switchBytes + other.switchBytes,
        Math.max(maxShardBytes, other.maxShardBytes),
        Math.max(maxCheckpointBytes, other.maxCheckpointBytes),
        obsoleteBytes + other.obsoleteBytes);
  }
}
