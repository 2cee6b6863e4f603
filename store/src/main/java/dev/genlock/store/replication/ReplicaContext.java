package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.archive.ArchiveFactory;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.table.TableFactory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What the replicas of one node share. */
public final class ReplicaContext {
  /**
   * The interval of the node's tick. Waits are counted in ticks, which a pause does not advance.
   */
  public static final long TICK_NANOS = 50_000_000;

  /** The delay before a scan that waits for the disk is tried again. */
  static final long SCAN_RETRY_NANOS = 1_000_000;

  private static final int MAX_CONCURRENT_TRANSFERS = 3;

  final EventLoop loop;
  final ShardDisk disk;
  final TableFactory memory;
  final ArchiveFactory archives;
  final Purger purger;
  final PeerLinks links;
  final RegistrySession session;
  final BatchLimits limits;
  final VisibilitySettings visibilitySettings;
  final ReplicationMetrics metrics;

  /** The size of all entries that were appended to the disk. */
  long appendedBytes;

  /** The fastest of the recent appends, from the call until it was durable. */
  long minSyncNanos = Long.MAX_VALUE;

  /** The streams that found no free snapshot transfer. */
  final Set<PeerStream> waitingStreams = new LinkedHashSet<>();

  private final long firstId;
  private long nextId;
  private int transferCount;

  public ReplicaContext(
      EventLoop loop,
      ShardDisk disk,
      TableFactory memory,
      ArchiveStore archives,
      PeerLinks links,
      RegistrySession session,
      BatchLimits limits,
      VisibilitySettings visibilitySettings,
      ReplicationMetrics metrics) {
    this.loop = loop;
    this.disk = disk;
    this.memory = memory;
    this.archives = archives;
    this.links = links;
    this.session = session;
    this.limits = limits;
    this.visibilitySettings = visibilitySettings;
    this.metrics = metrics;
    purger = new Purger(disk, archives);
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

  /** Reserves one of the node's outbound snapshot transfers, which throttles rebuilds. */
  boolean tryStartTransfer() {
    if (transferCount == MAX_CONCURRENT_TRANSFERS) {
      return false;
    }
    transferCount++;
    return true;
  }

  /** Ends a transfer, and starts that of a waiting stream. */
  void endTransfer() {
    transferCount--;
    loop.execute(this::startWaitingTransfers);
  }

  /** Voters go first. Caches are drawn at random, or all primaries would fill the same nodes. */
  private void startWaitingTransfers() {
    while (transferCount < MAX_CONCURRENT_TRANSFERS && !waitingStreams.isEmpty()) {
      List<PeerStream> streams = List.copyOf(waitingStreams);
      PeerStream next =
          streams.stream()
              .filter(stream -> stream.getKind() == ReplicaKind.VOTER)
              .findFirst()
              .orElseGet(() -> streams.get(loop.getRandom().nextInt(streams.size())));
      waitingStreams.remove(next);
      next.retrySnapshot();
    }
  }
}
