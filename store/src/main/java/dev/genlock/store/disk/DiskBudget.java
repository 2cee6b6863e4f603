package dev.genlock.store.disk;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a node's disk, so that no work takes the space which a checkpoint needs. Thread-safe.
 *
 * <p>The <i>capacity</i> is the free space plus the node's own files. It must hold the tables and
 * archives, and the next checkpoint of any one shard beside its last. The rest is the
 * <i>headroom</i>, of which the log and the obsolete rows of checkpoints may take half. As the
 * headroom shrinks, checkpoints become more frequent, and then the {@link DiskPressure} rises. A
 * write is stored by every voter of its shard, so the budget also keeps the pressure that each peer
 * has last reported.
 */
public final class DiskBudget {
  private static final Logger LOG = LoggerFactory.getLogger(DiskBudget.class);

  /** Deleted files return their space late, so a lower capacity counts after this many ticks. */
  private static final int CAPACITY_WINDOW_TICKS = 100;

  private static final int MIN_RESERVE_SEGMENTS = 2;
  static final int MAX_RESERVE_SEGMENTS = 6;

  private final String nodeId;
  private final ShardDisk disk;
  private final List<Share> shares = new ArrayList<>();
  private final Map<String, DiskPressure> pressureByPeerId = new ConcurrentHashMap<>();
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
      return getHeadroomBytes() - space.logBytes() - demand.obsoleteBytes();
    }

    long getMaxLogBytes() {
      return getHeadroomBytes() / 2 - demand.obsoleteBytes();
    }

    boolean needsReclamation() {
      return demand.obsoleteBytes() > Math.max(0, getHeadroomBytes() / 4);
    }

    boolean isExhausted() {
      return demand.dataBytes() > 0 && getHeadroomBytes() < space.segmentBytes();
    }

    boolean allowsBackgroundWork() {
      return demand.dataBytes() == 0
          || (getBackgroundBytes() <= capacityBytes
              && Math.min(getSlackBytes(), space.freeBytes()) >= space.segmentBytes() * 3 / 4);
    }

    DiskPressure getPressure() {
      // The headroom during an erasure, which must stay above one segment.
      long spareBytes = capacityBytes - demand.dataBytes() - demand.maxShardBytes();
      long largeSourceReserveBytes = getReserveBytes() * 3 / 4;
      if (allowsBackgroundWork()) {
        return DiskPressure.NONE;
      } else if (isExhausted() || getSlackBytes() < space.segmentBytes() / 2) {
        return DiskPressure.WRITES;
      } else if (spareBytes < (largeSourceReserveBytes + space.segmentBytes()) / 2) {
        return DiskPressure.GROWTH;
      }
      return spareBytes < largeSourceReserveBytes
          ? DiskPressure.LARGE_SOURCE_GROWTH
          : DiskPressure.BACKGROUND_WORK;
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

  public String getNodeId() {
    return nodeId;
  }

  public boolean allowsBackgroundWork() {
    return balance.allowsBackgroundWork();
  }

  public DiskPressure getPressure() {
    return balance.getPressure();
  }

  /** Returns this node's present pressure, or the last that the peer {@code voterId} reported. */
  public DiskPressure getPressure(String voterId) {
    return voterId.equals(nodeId)
        ? getPressure()
        : pressureByPeerId.getOrDefault(voterId, DiskPressure.NONE);
  }

  public void recordPeerPressure(String peerId, DiskPressure pressure) {
    if (pressure == DiskPressure.NONE) {
      pressureByPeerId.remove(peerId);
    } else {
      pressureByPeerId.put(peerId, pressure);
    }
  }

  public boolean hasPeerPressure() {
    return !pressureByPeerId.isEmpty();
  }

  /** Returns the node with the highest pressure among this one and {@code voterIds}. */
  public String findFullestNode(List<String> voterIds) {
    String fullestId = nodeId;
    for (String voterId : voterIds) {
      if (!getPressure(fullestId).includes(getPressure(voterId))) {
        fullestId = voterId;
      }
    }
    return fullestId;
  }

  /** Returns whether a joining replica may store another message. It measures the disk anew. */
  public boolean allowsCopies() {
    DiskSpace space = disk.measureSpace();
    return space.freeBytes() >= space.segmentBytes() * 3 / 4;
  }

  /** Returns whether the shards with obsolete rows must be checkpointed without delay. */
  public boolean needsReclamation() {
    return balance.needsReclamation();
  }

  /** Returns whether bulk writes must wait until checkpoints have freed space. */
  public boolean isLogFull() {
    Balance current = balance;
    return current.space.logBytes() > current.getMaxLogBytes()
        && (current.needsReclamation() || !disk.listOverdueShards().isEmpty());
  }

  /** Returns whether the log has no room, even after checkpoints. */
  public boolean isExhausted() {
    return balance.isExhausted();
  }

  /** Returns the refusal of the work that {@code pressure} on the node {@code fullNodeId} stops. */
  public GenlockException createFailure(String fullNodeId, DiskPressure pressure) {
    return new GenlockException(
        pressure == DiskPressure.WRITES ? ErrorCode.OVERLOADED : ErrorCode.INSUFFICIENT_MEMORY,
        describeShortage(fullNodeId, pressure.refusedWork));
  }

  /** Throws OVERLOADED while a bulk write must wait for checkpoints. */
  public void checkBulkLogSpace() {
    if (getDataBytes() > 0 && isLogFull()) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          describeShortage(nodeId, "writes until checkpoints have shortened its log"));
    }
  }

  private String describeShortage(String fullNodeId, String refusedWork) {
    return "the disk of node %s has no space for %s%s; enlarge or free the disk, add nodes, or retire generations"
        .formatted(fullNodeId, refusedWork, fullNodeId.equals(nodeId) ? describeBalance() : "");
  }

  private String describeBalance() {
    Balance current = balance;
    return (": it can use %d bytes, of which its tables and archives take %d and its log %d,"
            + " and %d are reserved for checkpoints and streams")
        .formatted(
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
      LOG.error("stopped serving writes: {}", describeShortage(nodeId, "its log"));
    }
    disk.limitLog(Math.max(space.segmentBytes() / 4, balance.getMaxLogBytes()));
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

    /** Returns whether writes wait, or soon will, for checkpoints of any loop. */
    public boolean awaitsCheckpoints() {
      return isLogFull() || needsReclamation() || getPressure() == DiskPressure.WRITES;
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
