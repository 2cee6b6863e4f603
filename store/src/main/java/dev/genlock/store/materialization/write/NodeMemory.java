package dev.genlock.store.materialization.write;

import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.TableFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Adds up the table memory of a node's shard loops, which share one limit. The size of another
 * loop's tables is current, and the other figures about them are from its last tick.
 */
public final class NodeMemory {
  private final String nodeId;
  private final long limitBytes;
  private final DiskBudget disk;
  private final List<Share> shares = new ArrayList<>();

  public NodeMemory(String nodeId, long limitBytes, DiskBudget disk) {
    this.disk = disk;
    this.nodeId = nodeId;
    this.limitBytes = limitBytes;
  }

  /** Must be called for every loop before any of them starts. */
  public Share addShare(TableFactory tables, ReplicaSet replicas) {
    shares.add(new Share(tables, replicas));
    return shares.getLast();
  }

  /** Thread-safe. */
  public long getUsedBytes() {
    return shares.stream().mapToLong(share -> share.tables.getUsedBytes()).sum();
  }

  /** The memory of one shard loop, which alone calls it. */
  public final class Share {
    private final TableFactory tables;
    private final ReplicaSet replicas;
    private final MemoryGuard guard;
    private volatile long duplicateBytes;
    private volatile long reclaimableBytes;
    private volatile Map<Integer, Long> bytesBySourceId = Map.of();

    private Share(TableFactory tables, ReplicaSet replicas) {
      this.tables = tables;
      this.replicas = replicas;
      guard =
          MemoryGuard.create(
                  nodeId,
                  tables,
                  replicas::getBackfillingTableBytes,
                  replicas::getSourceBytes,
                  limitBytes,
                  disk)
              .addOtherLoops(
                  () -> sumOthers(other -> other.tables.getUsedBytes() - other.duplicateBytes),
                  () -> sumOthers(other -> other.reclaimableBytes),
                  sourceId -> sumOthers(other -> other.bytesBySourceId.getOrDefault(sourceId, 0L)));
    }

    public MemoryGuard getGuard() {
      return guard;
    }

    /** Publishes this loop's figures. Only a nearly full node needs more than the first. */
    public void tick() {
      duplicateBytes = tables.getDuplicateBytes();
      if (shares.size() > 1 && guard.restrictsGrowth()) {
        reclaimableBytes =
            MemoryGuard.estimateReclaimableBytes(tables, replicas.getBackfillingTableBytes());
        bytesBySourceId =
            replicas.getAll().stream()
                .flatMap(replica -> replica.getState().getSources().stream())
                .collect(
                    Collectors.toMap(
                        ShardTable::getId, table -> table.getRows().getByteCount(), Long::sum));
      }
    }

    private long sumOthers(ToLongFunction<Share> getBytes) {
      long byteCount = 0;
      for (Share other : shares) {
        byteCount += other.equals(this) ? 0 : getBytes.applyAsLong(other);
      }
      return byteCount;
    }
  }
}
