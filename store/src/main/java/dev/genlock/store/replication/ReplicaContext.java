package dev.genlock.store.replication;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.table.TableFactory;

/** What the replicas of one shard loop share. */
public final class ReplicaContext {
  /**
   * The interval of the node's tick. Waits are counted in ticks, which a pause does not advance.
   */
  public static final long TICK_NANOS = 50_000_000;

  /** The delay before a scan that waits for the disk is tried again. */
  static final long SCAN_RETRY_NANOS = 1_000_000;

  private static final int MAX_CONCURRENT_TRANSFERS = 3;

  /** More would delay the entries of the shards that wait for this node already. */
  private static final int MAX_CONCURRENT_FETCHES = 2;

  final EventLoop loop;
  final ShardDisk disk;
  final DiskBudget diskBudget;
  final TableFactory memory;
  final ArchiveStore archives;
  final Purger purger;
  final ShardLinks links;
  final NodeSession session;
  final BatchLimits limits;
  final VisibilitySettings visibilitySettings;
  final ReplicationMetrics metrics;
  final SourceCopyWindow sourceCopyWindow;

  /** The size of all entries that were appended to the disk. */
  long appendedBytes;

  /** The fastest of the recent appends, from the call until it was durable. */
  long minSyncNanos = Long.MAX_VALUE;

  /** The snapshots that this node's caches are fetching. */
  int fetchCount;

  /** The size of the entries that {@link ChangeReader}s keep. */
  long retainedChangeBytes;

  /** While true, the node's replicas catch up, but no primary proposes them as readers. */
  boolean isWarmingUp;

  private final long firstId;
  private long nextId;
  private int transferCount;

  public ReplicaContext(
      EventLoop loop,
      ShardDisk disk,
      DiskBudget diskBudget,
      TableFactory memory,
      ArchiveStore archives,
      ShardLinks links,
      NodeSession session,
      BatchLimits limits,
      VisibilitySettings visibilitySettings,
      ReplicationMetrics metrics) {
    this.loop = loop;
    this.disk = disk;
    this.diskBudget = diskBudget;
    this.memory = memory;
    this.archives = archives;
    this.links = links;
    this.session = session;
    this.limits = limits;
    this.visibilitySettings = visibilitySettings;
    this.metrics = metrics;
    purger = new Purger(loop, disk, archives);
    sourceCopyWindow = new SourceCopyWindow(loop, limits.chunkBytes());
    firstId = loop.getRandom().nextLong(1, Long.MAX_VALUE / 2);
    nextId = firstId;
  }

  /** Returns an id that grows within this process and that no other process has used. */
  long createId() {
    return nextId++;
  }

  /** Returns whether {@link #createId} has returned {@code id} in this process. */
  boolean isOwnId(long id) {
    return id >= firstId && id < nextId;
  }

  /** Reserves one of the node's outbound snapshot transfers. Caches leave the last to voters. */
  boolean tryStartTransfer(ReplicaKind receiverKind) {
    if (transferCount >= MAX_CONCURRENT_TRANSFERS - (receiverKind == ReplicaKind.CACHE ? 1 : 0)) {
      return false;
    }
    transferCount++;
    return true;
  }

  void endTransfer() {
    transferCount--;
  }

  boolean mayStartFetch() {
    return fetchCount < MAX_CONCURRENT_FETCHES;
  }

  /** Returns the empty string for a node that the image lacks. */
  String getZone(String nodeId) {
    NodeInfo node = session.getImage().nodes().get(nodeId);
    return node == null ? "" : node.zone();
  }
}
