package dev.genlock.store.materialization.dataversion;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.profile.ColumnProfiles;
import dev.genlock.core.profile.VersionProfile;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.generation.TransformPlan;
import dev.genlock.store.materialization.row.EntryBuilder;
import dev.genlock.store.materialization.row.LegacyCorrections;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.BackgroundTask;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.state.VersionScan;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Completes a staged data version with the rows that were written before it was staged, and counts
 * what a switch to it would delete. For the value checks it also profiles the loaded and served
 * rows.
 *
 * <p>A version's rows that are dated after its own as-of time were written, and the others loaded.
 * The merge copies the written rows that are also dated after the staged version's as-of time. The
 * served version has all of these unless its as-of time is the later one. A rollback also copies
 * the whole archive of the version that it restores.
 */
public final class VersionMerge extends BackgroundTask {
  private final IndexedSource source;
  private final DataVersion staged;
  private final ArrayDeque<Input> inputs = new ArrayDeque<>();
  private final VersionScan loadedScan;
  private final ColumnProfiles loadedColumns;
  private final ColumnProfiles servedColumns;
  private long freshRowCount;
  private long deletedFreshRowCount;
  private long deletedRowCount;

  private long keptRowCount;
  private boolean isScanCommitted;
  private long erasureEpoch;

  /** The rows of {@code scan} that are ordered after {@code afterMicros} are copied. */
  private record Input(VersionScan scan, DataVersion version, long afterMicros) {}

  public VersionMerge(ShardContext shard, IndexedSource source, DataVersion staged) {
    super(shard, null);
    this.source = source;
    this.staged = staged;
    loadedScan = new VersionScan(shard.state(), source.getId(), staged.tableId());
    loadedColumns = new ColumnProfiles(source.generation().definition(), staged.sampleSize());
    servedColumns = new ColumnProfiles(source.generation().definition(), staged.sampleSize());
    for (DataVersion version : source.archived()) {
      if (version.number() == staged.number()) {
        addInput(version, Long.MIN_VALUE);
      } else if (staged.asOfMicros() < source.served().asOfMicros()) {
        addWrittenRows(version);
      }
    }
    addWrittenRows(source.served());
  }

  public DataVersion getVersion() {
    return staged;
  }

  /**
   * Returns false once the version has changed, or the retention has been lengthened: the pages
   * that wait in the queue may hold rows that a sweep has since removed, and that the new floor
   * admits.
   */
  public boolean canContinue(IndexedSource current) {
    return staged.equals(current.staged())
        && Objects.equals(
            source.generation().expiredBeforeMicros(), current.generation().expiredBeforeMicros());
  }

  /** Notes that the shard has no uncommitted entry. */
  public void handleIdleShard() {
    if (!isScanCommitted) {
      isScanCommitted = isFinished();
      erasureEpoch = shard.node().erasures.getNewestEpoch();
    }
  }

  /**
   * The merge skips erased rows, which leaves the older rows of their keys in the staged version.
   * So it ends only when the erasures that it has met have removed those.
   */
  public boolean isCommitted() {
    return isScanCommitted && shard.state().getErasedEpoch() >= erasureEpoch;
  }

  /** Requires {@link #isCommitted}. */
  public NodeMessage.DataVersionReady createReport(ClusterImage image) {
    ShardTable table = shard.state().findTable(source.getId());
    return new NodeMessage.DataVersionReady(
        shard.state().getShardId(),
        staged.tableId(),
        staged.stateEpoch(),
        table == null ? 0 : table.getStagedRowCount(),
        freshRowCount,
        deletedFreshRowCount,
        deletedRowCount,
        keptRowCount,
        new VersionProfile(loadedColumns.getProfiles(), servedColumns.getProfiles()));
  }

  @Override
  public boolean isCostly() {
    TransformPlan plan = shard.node().generations.findCopyPlan(staged.tableId());
    return plan != null && plan.isCostly();
  }

  @Override
  public boolean hasReadAllPages() {
    return inputs.isEmpty();
  }

  @Override
  public boolean awaitsRepair() {
    RowArchive archive = shard.state().findArchive(inputs.getFirst().scan.getVersionId());
    return archive != null && archive.isDamaged();
  }

  @Override
  public @Nullable Write readPage(int pageBytes, long nowMicros, Write.Callback callback) {
    NodeContext node = shard.node();
    RowBlockWriter page = node.clearScannedRows();
    if (staged.sampleSize() > 0 && !loadedScan.isFinished()) {
      awaitsDisk = !loadedScan.readPage(pageBytes, staged.tableId(), page);
      loadedColumns.addBlock(
          page.getBuffer(), page.size(), row -> getVersionMicros(row) <= staged.asOfMicros());
      return null;
    }
    Input input = inputs.getFirst();
    awaitsDisk = !input.scan.readPage(pageBytes, staged.tableId(), page);
    if (input.scan.isFinished()) {
      inputs.removeFirst();
    }
    boolean isServed = input.scan.getVersionId() == source.served().tableId();
    if (isServed) {
      countServedRows(page, input.afterMicros, nowMicros);
    }
    long expiredBeforeMicros = getExpiredBeforeMicros(input.version);
    RowBlockWriter copiedRows = node.clearExpandedRows();
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      if (getVersionMicros(row) <= input.afterMicros) {
        if (isServed) {
          LegacyCorrections.appendRevokedTimes(source, row, copiedRows);
        }
      } else if (getExpiryMicros(row) < expiredBeforeMicros) {
        node.router.removeSupersededStagedRow(shard.state(), source, row);
      } else {
        copiedRows.append(row.getTableId(), row);
      }
    }
    return copiedRows.size() == 0
        ? null
        : Write.createCopy(
            copiedRows.toByteArray(), Write.Kind.COPY, node.generations, 0, callback);
  }

  @Override
  public void addRows(Write write, RowBlockWriter expandedRows, long nowMicros) {
    shard.node().merger.addRows(shard.state(), write, expandedRows, nowMicros);
  }

  /**
   * Returns the floor of the rows that are copied from {@code version}. A rollback restores what a
   * version served after a longer retention. A load takes no write that an earlier retention had
   * expired, which matters only below cluster version 3: later its as-of time cannot precede those.
   */
  private long getExpiredBeforeMicros(DataVersion version) {
    Long floorMicros = source.generation().expiredBeforeMicros();
    boolean isRollback =
        source.archived().stream().anyMatch(archived -> archived.number() == staged.number());
    return floorMicros == null || isRollback || version.state() != DataVersion.State.ARCHIVED
        ? version.expiredBeforeMicros()
        : floorMicros;
  }

  private void addWrittenRows(DataVersion version) {
    addInput(version, Math.max(version.asOfMicros(), staged.asOfMicros()));
  }

  private void addInput(DataVersion version, long afterMicros) {
    inputs.add(
        new Input(
            new VersionScan(shard.state(), source.getId(), version.tableId()),
            version,
            afterMicros));
  }

  private void countServedRows(RowBlockWriter page, long keptAfterMicros, long nowMicros) {
    int stagedTableId = TableIds.toStaged(source.getId());

    Table stagedRows = shard.state().findRows(stagedTableId);
    for (RowBlockReader row = page.createReader(); stagedRows != null && row.next(); ) {
      shard.state().getPrefetcher().addKey(stagedRows, row.computeEntityKeyHash());
    }
    shard.state().getPrefetcher().flush();
    long floorMicros = source.generation().getRetentionFloorMicros(nowMicros);
    if (staged.sampleSize() > 0) {
      servedColumns.addBlock(
          page.getBuffer(),
          page.size(),
          row -> getExpiryMicros(row) >= floorMicros && !isWrittenDuringLoad(stagedTableId, row));
    }
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      if (getExpiryMicros(row) < floorMicros
          || RowHeader.isTombstone(row.getBuffer(), row.getRowOffset())) {
        continue;
      }
      boolean isFresh =
          RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset())
              > staged.freshAfterMicros();
      freshRowCount += isFresh ? 1 : 0;
      if (getVersionMicros(row) > keptAfterMicros) {
        keptRowCount++;
      } else if (isRowMissing(stagedTableId, row)) {
        deletedRowCount++;
        deletedFreshRowCount += isFresh ? 1 : 0;
      }
    }
  }

  /**
   * Such a write has replaced the key's loaded row before {@link #loadedColumns} could count it, so
   * {@link #servedColumns} must omit the key too.
   */
  private boolean isWrittenDuringLoad(int stagedTableId, RowBlockReader servedRow) {
    EntryBuilder entry = shard.node().entry;
    return getVersionMicros(servedRow) > staged.asOfMicros()
        && entry.findCurrentRow(shard.state(), stagedTableId, servedRow.computeKeyHash(), servedRow)
        && RowTrailer.getVersionMicros(entry.currentRow, entry.currentOffset, entry.currentLength)
            > staged.asOfMicros();
  }

  private boolean isRowMissing(int tableId, RowBlockReader row) {
    NodeContext node = shard.node();
    return !node.entry.findCurrentRow(shard.state(), tableId, row.computeKeyHash(), row)
        || RowHeader.isTombstone(node.entry.currentRow, node.entry.currentOffset);
  }

  private static long getExpiryMicros(RowBlockReader row) {
    return RowTrailer.getExpiryMicros(row.getBuffer(), row.getRowOffset(), row.getRowLength());
  }

  private static long getVersionMicros(RowBlockReader row) {
    return RowTrailer.getVersionMicros(row.getBuffer(), row.getRowOffset(), row.getRowLength());
  }
}
