package dev.genlock.store.materialization.write;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.MemoryLimits;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * Decides what a node may still store, in its table memory and within its {@link DiskBudget}.
 * Background work stops first. At the limit, streams can still overwrite and delete rows, because
 * that takes no more memory.
 */
public final class MemoryGuard {
  /** Tombstones of absent keys, and trailers, may exceed the limit by this factor. */
  private static final double TOMBSTONE_FRACTION = 1.05;

  /** The end of the memory is kept for the sources that take less than this fraction of it. */
  private static final double SMALL_SOURCE_FRACTION = 0.03;

  private static final byte[] NO_OUTPUT = new byte[0];

  private final String nodeId;
  private final LongSupplier usedBytes;
  private final LongSupplier reclaimableBytes;
  private final IntToLongFunction getSourceBytes;
  private final long limitBytes;
  private final DiskBudget disk;

  /** {@code getSourceBytes} gives the size of a source generation in all replicas of the node. */
  public MemoryGuard(
      String nodeId,
      LongSupplier usedBytes,
      LongSupplier reclaimableBytes,
      IntToLongFunction getSourceBytes,
      long limitBytes,
      DiskBudget disk) {
    this.disk = disk;
    this.getSourceBytes = getSourceBytes;
    this.nodeId = nodeId;
    this.usedBytes = usedBytes;
    this.reclaimableBytes = reclaimableBytes;
    this.limitBytes = limitBytes;
  }

  /**
   * Guards {@code tables} as if no compaction were running. Its second copy is at most one table,
   * and can begin on a full node anyway.
   */
  public static MemoryGuard create(
      String nodeId,
      TableFactory tables,
      LongSupplier backfillingBytes,
      IntToLongFunction getSourceBytes,
      long limitBytes,
      DiskBudget disk) {
    return new MemoryGuard(
        nodeId,
        () -> tables.getUsedBytes() - tables.getDuplicateBytes(),
        () -> estimateReclaimableBytes(tables, backfillingBytes.getAsLong()),
        getSourceBytes,
        limitBytes,
        disk);
  }

  static long estimateReclaimableBytes(TableFactory tables, long backfillingBytes) {
    return tables.estimateReclaimableBytes() - tables.getDuplicateBytes() + backfillingBytes;
  }

  /** Returns a guard that also counts the tables of the node's other shard loops. */
  MemoryGuard addOtherLoops(
      LongSupplier otherUsedBytes,
      LongSupplier otherReclaimableBytes,
      IntToLongFunction getOtherSourceBytes) {
    return new MemoryGuard(
        nodeId,
        () -> usedBytes.getAsLong() + otherUsedBytes.getAsLong(),
        () -> reclaimableBytes.getAsLong() + otherReclaimableBytes.getAsLong(),
        sourceId ->
            getSourceBytes.applyAsLong(sourceId) + getOtherSourceBytes.applyAsLong(sourceId),
        limitBytes,
        disk);
  }

  public boolean allowsBackgroundWork() {
    return hasBackgroundMemory() && disk.allowsBackgroundWork();
  }

  /** Returns whether background work must pause until checkpoints have shortened the log. */
  public boolean awaitsCheckpoints() {
    return disk.isLogFull();
  }

  private boolean hasBackgroundMemory() {
    return usedBytes.getAsLong() < MemoryLimits.BACKGROUND_FRACTION * limitBytes;
  }

  public GenlockException createBackgroundFailure() {
    if (hasBackgroundMemory() && !disk.allowsBackgroundWork()) {
      return disk.createFailure(disk.getNodeId(), DiskPressure.BACKGROUND_WORK);
    }
    return new GenlockException(
        ErrorCode.INSUFFICIENT_MEMORY,
        "the tables of node %s use %d of %d bytes, and the last %.0f%% are reserved for streams; add nodes or retire generations"
            .formatted(
                nodeId,
                usedBytes.getAsLong(),
                limitBytes,
                100 * (1 - MemoryLimits.BACKGROUND_FRACTION)));
  }

  /** Returns whether {@link #checkWrite} may need the sizes of sources. */
  boolean restrictsGrowth() {
    return !allowsBackgroundWork() || disk.hasPeerPressure();
  }

  /**
   * Throws INSUFFICIENT_MEMORY unless this node's memory and the disks of the shard's {@code
   * voterIds} may store the valid rows of {@code write}, and OVERLOADED if they may after their
   * next checkpoints.
   */
  public void checkWrite(ShardState state, ClientRequest.Write write, List<String> voterIds) {
    boolean isLoad =
        switch (write.kind()) {
          case PUSH, SESSION, OVERWRITE -> false;
          case LOAD, RESTORE, REPLACE -> true;
        };
    if (!allowsBackgroundWork()) {
      checkGrowth(state, write, isLoad);
    }
    checkDisk(state, write, isLoad, disk.findFullestNode(voterIds));
    if (isLoad) {
      disk.checkBulkLogSpace();
    }
  }

  private void checkDisk(
      ShardState state, ClientRequest.Write write, boolean isLoad, String voterId) {
    DiskPressure pressure = disk.getPressure(voterId);
    boolean isRefused =
        switch (pressure) {
          case NONE -> false;
          case BACKGROUND_WORK -> isLoad && growsAnySource(state, write);
          case LARGE_SOURCE_GROWTH ->
              isLoad
                  ? growsAnySource(state, write)
                  : growsLargeSource(state, write, Math.min(limitBytes, disk.getDataBytes()));
          // Tombstones of absent keys take disk space too.
          case GROWTH -> needsSpace(state, new RowBlockReader(write.rows()), _ -> true, false);
          case WRITES -> true;
        };
    if (isRefused) {
      throw disk.createFailure(
          voterId,
          isLoad && pressure != DiskPressure.WRITES ? DiskPressure.BACKGROUND_WORK : pressure);
    }
  }

  private void checkGrowth(ShardState state, ClientRequest.Write write, boolean isLoad) {
    if (write.kind() == ClientRequest.WriteKind.REPLACE) {
      throw createBackgroundFailure();
    }
    if ((isLoad || isFullBeyondTimeout()) && growsAnySource(state, write)) {
      throw isLoad
          ? createBackgroundFailure()
          : new GenlockException(
              ErrorCode.INSUFFICIENT_MEMORY,
              "the tables of node %s have reached its memory limit; add nodes, retire generations or set a retention"
                  .formatted(nodeId));
    }
    if (usedBytes.getAsLong() >= (1 - SMALL_SOURCE_FRACTION) * limitBytes
        && growsLargeSource(state, write, limitBytes)) {
      throw new GenlockException(
          ErrorCode.INSUFFICIENT_MEMORY,
          "the tables of node %s have reached its memory limit, except for the %.0f%% that are reserved for small sources; add nodes, retire generations or set a retention"
              .formatted(nodeId, 100 * SMALL_SOURCE_FRACTION));
    }
  }

  private boolean growsAnySource(ShardState state, ClientRequest.Write write) {
    return needsMemory(state, new RowBlockReader(write.rows()), _ -> true);
  }

  private boolean growsLargeSource(ShardState state, ClientRequest.Write write, long totalBytes) {
    Map<Integer, Long> bytesBySourceId = new HashMap<>();
    return needsMemory(
        state,
        new RowBlockReader(write.rows()),
        sourceId ->
            bytesBySourceId.computeIfAbsent(sourceId, getSourceBytes::applyAsLong)
                > SMALL_SOURCE_FRACTION * totalBytes);
  }

  /** A small source must not fail for the memory of a failed backfill or of a compaction. */
  private boolean isFullBeyondTimeout() {
    long excessBytes = usedBytes.getAsLong() - limitBytes;
    return excessBytes >= 0 && excessBytes >= reclaimableBytes.getAsLong();
  }

  /** Checks a load again before each slice, because queued rows grow by their derived columns. */
  public void checkSlice(ShardState state, Write write) {
    if ((write.isMergeLoad || write.kind == Write.Kind.RESTORE)
        && !allowsBackgroundWork()
        && needsMemory(state, write.readRemainingRows(), _ -> true)) {
      throw createBackgroundFailure();
    }
  }

  private boolean needsMemory(
      ShardState state, RowBlockReader row, IntPredicate isRestrictedSource) {
    return needsSpace(state, row, isRestrictedSource, true);
  }

  private boolean needsSpace(
      ShardState state,
      RowBlockReader row,
      IntPredicate isRestrictedSource,
      boolean allowsNewTombstones) {
    byte[] block = row.getBuffer();
    boolean allowsTombstones = usedBytes.getAsLong() < TOMBSTONE_FRACTION * limitBytes;
    while (row.next()) {
      Table rows = state.findRows(row.getTableId());
      int storedLength =
          rows == null
              ? -1
              : rows.copyRow(
                  row.computeKeyHash(),
                  block,
                  row.getKeyOffset(),
                  row.getKeyLength(),
                  NO_OUTPUT,
                  0);
      boolean isTombstone = RowHeader.isTombstone(block, row.getRowOffset());
      // A correction that is no larger than the stored row counts like any such row, until its
      // trailers would exceed the reserve of tombstones.
      int length =
          allowsTombstones
              ? RowTrailer.getValueLength(block, row.getRowOffset(), row.getRowLength())
              : row.getRowLength();
      if (length > storedLength
          && isRestrictedSource.test(row.getTableId())
          && !(allowsTombstones && isTombstone && (allowsNewTombstones || storedLength >= 0))) {
        return true;
      }
    }
    return false;
  }
}
