package dev.genlock.store.disk;

/**
 * One measurement of a {@link ShardDisk}.
 *
 * @param freeBytes what can still be written, including the space of spare segments
 * @param logBytes the size of the log
 * @param checkpointBytes the size of the current checkpoints, without their row files
 * @param segmentBytes the unit in which the log is freed
 */
public record DiskSpace(long freeBytes, long logBytes, long checkpointBytes, long segmentBytes) {}
