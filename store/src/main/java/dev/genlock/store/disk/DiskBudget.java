package dev.genlock.store.disk;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a node's disk, so that no work takes the space which a checkpoint needs. Thread-safe.
 *
 * <p>The <i>capacity</i> is the free space plus the node's own files. It must hold the tables and
 * archives, and the next checkpoint of any one shard beside its last. The rest is the
 * <i>headroom</i>, of which the log may take half. As the headroom shrinks, checkpoints become more
 * frequent, then background work fails, then large sources cannot grow, and at last all writes are
 * refused.
 */
public final class DiskBudget {
  private static final Logger LOG = LoggerFactory.getLogger(DiskBudget.class);

  /** Deleted files return their space late, so a lower capacity counts after this many ticks. */
  private static final int CAPACITY_WINDOW_TICKS = 100;

  private static final int MIN_RESERVE_SEGMENTS = 2;
  private static final int MAX_RESERVE_SEGMENTS = 6;

  private final String nodeId;
  private final ShardDisk disk;
  private final List<Share> shares = new ArrayList<>();
  private long tickCount;
  private long windowCapacityBytes;
  private long previousWindowCapacityBytes;
  private volatile Balance balance =
      new Balance(new DiskSpace(Long.MAX_VALUE, 0, 0, 0), Long.MAX_VALUE, DiskDemand.NONE);

  private record Balance(DiskSpace space, long capacityBytes, DiskDemand demand) {
    long getHeadroomBytes() {
      return capacityBytes - demand.dataBytes() - demand.maxCheckpointBytes();
    }

    /** Background work must also leave room for an erasure, which rewrites a whole shard. */
    long getBackgroundBytes() {
      return demand.dataBytes() + demand.switchBytes() + demand.maxShardBytes() + getReserveBytes();
    }

    long getReserveBytes() {
      return Math.clamp(
          capacityBytes / 10,
          MIN_RESERVE_SEGMENTS * space.segmentBytes(),
          MAX_RESERVE_SEGMENTS * space.segmentBytes());
    }

    /** Returns by how much the log can grow before a checkpoint no longer fits. */
    long getSlackBytes() {
      return getHeadroomBytes() - space.logBytes();
    }
  }

  public DiskBudget(String nodeId, ShardDisk disk) {
    this.nodeId = nodeId;
    this.disk = disk;
  }

  /**
   * Must be called for every shard loop before any of them starts.
   *
   * @param getFileBytes returns the size of the loop's row files, on any thread
   */
  public synchronized Share addShare(LongSupplier getFileBytes) {
    shares.add(new Share(getFileBytes));
    return shares.getLast();
  }

  /** Returns the size of the node's tables and archives as they are written. */
  public long getDataBytes() {
    return balance.demand.dataBytes();
  }

  /** Returns the capacity that the node needs to admit loads, backfills and reshards. */
  public long getRequiredBytes() {
    return balance.getBackgroundBytes();
  }

  public boolean allowsBackgroundWork() {
    Balance current = balance;
    // A follower cannot pause the primaries that fill its log.
    return current.demand.dataBytes() == 0
        || (current.getBackgroundBytes() <= current.capacityBytes
            && Math.min(current.getSlackBytes(), current.space.freeBytes())
                >= current.space.segmentBytes() * 3 / 4);
  }

  /** Returns whether large sources may still grow. */
  public boolean allowsGrowth() {
    Balance current = balance;
    return current.capacityBytes - current.demand.dataBytes() - current.demand.maxShardBytes()
        >= current.getReserveBytes() * 3 / 4;
  }

  /** Returns whether a joining replica may store another message. It measures the disk anew. */
  public boolean allowsCopies() {
    DiskSpace space = disk.measureSpace();
    return space.freeBytes() >= space.segmentBytes() * 3 / 4;
  }

  /** Returns whether bulk writes must wait until checkpoints have shortened the log. */
  public boolean isLogFull() {
    Balance current = balance;
    return current.space.logBytes() > current.getHeadroomBytes() / 2
        && !disk.listOverdueShards().isEmpty();
  }

  /** Returns whether the log has no room, even after checkpoints. */
  public boolean isExhausted() {
    Balance current = balance;
    return current.demand.dataBytes() > 0
        && current.getHeadroomBytes() < current.space.segmentBytes();
  }

  /** Throws OVERLOADED while a write must wait for checkpoints, or for another primary. */
  public void checkLogSpace(boolean isBulkWrite) {
    Balance current = balance;
    if (isExhausted()) {
      throw new GenlockException(ErrorCode.OVERLOADED, describeShortage("writes"));
    } else if (current.demand.dataBytes() > 0
        && (current.getSlackBytes() < current.space.segmentBytes() / 2
            || (isBulkWrite && isLogFull()))) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          describeShortage("writes until checkpoints have shortened its log"));
    }
  }

  /** {@code refusedWork} completes "has no space for". */
  public GenlockException createFailure(String refusedWork) {
    return new GenlockException(ErrorCode.INSUFFICIENT_MEMORY, describeShortage(refusedWork));
  }

  private String describeShortage(String refusedWork) {
    Balance current = balance;
    return ("the disk of node %s has no space for %s: it can use %d bytes, of which its tables and archives take %d"
            + " and its log %d, and %d are reserved for checkpoints and streams;"
            + " enlarge or free the disk, add nodes, or retire generations")
        .formatted(
            nodeId,
            refusedWork,
            current.capacityBytes,
            current.demand.dataBytes(),
            current.space.logBytes(),
            current.getBackgroundBytes() - current.demand.dataBytes());
  }

  private void updateBalance() {
    boolean wasExhausted = isExhausted();
    // A file that is written or deleted during the measurement must not count twice.
    long fileBytes = sumFileBytes();
    DiskSpace space = disk.measureSpace();
    fileBytes = Math.min(fileBytes, sumFileBytes());
    if (++tickCount % ((long) CAPACITY_WINDOW_TICKS * shares.size()) == 0) {
      previousWindowCapacityBytes = windowCapacityBytes;
      windowCapacityBytes = 0;
    }
    windowCapacityBytes =
        Math.max(
            windowCapacityBytes,
            space.freeBytes() + space.logBytes() + space.checkpointBytes() + fileBytes);
    balance =
        new Balance(
            space,
            Math.max(windowCapacityBytes, previousWindowCapacityBytes),
            shares.stream().map(share -> share.demand).reduce(DiskDemand.NONE, DiskDemand::add));
    if (!wasExhausted && isExhausted()) {
      LOG.error("stopped serving writes: {}", describeShortage("its log"));
    }
    disk.limitLog(Math.max(space.segmentBytes() / 4, balance.getHeadroomBytes() / 2));
  }

  private long sumFileBytes() {
    return shares.stream().mapToLong(share -> share.getFileBytes.getAsLong()).sum();
  }

  /** The part of one shard loop, which writes one checkpoint at a time. */
  public final class Share {
    private final LongSupplier getFileBytes;
    private DiskDemand demand = DiskDemand.NONE;
    private long appendedBytes;
    private long reservedBytes;

    private Share(LongSupplier getFileBytes) {
      this.getFileBytes = getFileBytes;
    }

    /** Call it on each tick. {@code newAppendedBytes} is the size of all the loop's entries. */
    public void update(DiskDemand newDemand, long newAppendedBytes) {
      synchronized (DiskBudget.this) {
        demand = newDemand;
        appendedBytes = newAppendedBytes;
        updateBalance();
      }
    }

    public long getSegmentBytes() {
      return balance.space.segmentBytes();
    }

    /** Returns the size of the entries that all loops have appended to their common log. */
    public long sumAppendedBytes() {
      synchronized (DiskBudget.this) {
        return shares.stream().mapToLong(share -> share.appendedBytes).sum();
      }
    }

    /** Returns this loop's fraction of what the node's next checkpoints will write. */
    public double getUnsavedFraction() {
      synchronized (DiskBudget.this) {
        return (double) demand.unsavedBytes() / (double) Math.max(1, balance.demand.unsavedBytes());
      }
    }

    /**
     * Reserves {@code byteCount} bytes until {@link #releaseSpace}, if they fit. Beside the
     * checkpoint of another loop, they must also leave the log its share.
     */
    public boolean tryReserveSpace(long byteCount) {
      synchronized (DiskBudget.this) {
        long otherBytes = shares.stream().mapToLong(share -> share.reservedBytes).sum();
        long logGrowthBytes =
            otherBytes == 0
                ? 0
                : Math.max(
                    balance.space.segmentBytes(),
                    balance.getHeadroomBytes() / 2 - balance.space.logBytes());
        if (byteCount > disk.measureSpace().freeBytes() - otherBytes - logGrowthBytes) {
          return false;
        }
        reservedBytes = byteCount;
        return true;
      }
    }

    public void releaseSpace() {
      synchronized (DiskBudget.this) {
        reservedBytes = 0;
      }
    }
  }
}
