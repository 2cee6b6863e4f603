package dev.genlock.store.materialization;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowOrder;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * Decides which data versions take each expanded source row, and adds its record to the entry. The
 * shard's tables must match the image.
 *
 * <p>A row is dropped if it is erased or expired. Otherwise each version that accepts its time
 * keeps the greater of it and the current row. If the served version does not accept its time, an
 * archive keeps it for a rollback.
 */
final class RowMerger {
  private final GenerationIndex generations;
  private final ErasureIndex erasures;
  private final EntryBuilder entry;

  // The source row being merged, which may have gained a trailer.
  private byte[] row = new byte[0];
  private int offset;
  private int length;
  private long keyHash;
  private @Nullable Erasure erasure;
  private boolean isInServedTable;

  RowMerger(GenerationIndex generations, ErasureIndex erasures, EntryBuilder entry) {
    this.generations = generations;
    this.erasures = erasures;
    this.entry = entry;
  }

  /** {@code nowMicros} must not be below the time of any entry of the shard. */
  void addRows(ShardState state, Write write, RowBlockWriter expandedRows, long nowMicros) {
    if (write.kind == Write.Kind.SNAPSHOT) {
      WriteValidator.checkLoad(generations, write.argument);
    } else if (write.kind == Write.Kind.CORRECTION) {
      WriteValidator.checkCorrection(generations, write.readRemainingRows(), write.argument);
    } else if (write.kind == Write.Kind.RESTORE) {
      WriteValidator.checkRestore(generations, write.readRemainingRows());
    }
    if (write.session != null) {
      WriteValidator.checkSession(generations, write.readRemainingRows(), write.session);
    }
    if (!write.isCopy()) {
      checkSources(expandedRows);
    }
    boolean isDirectWrite =
        switch (write.kind) {
          case PUSH, MERGE, CORRECTION, SNAPSHOT -> generations.recordsDirectWrites();
          case RESTORE, COPY, IMPORT, BACKFILL -> false;
        };
    prefetchRows(state, write, expandedRows);
    for (RowBlockReader next = expandedRows.createReader(); next.next(); ) {
      int id = RowExpander.getTableId(next.getTableId());
      isInServedTable = false;
      // A copied or fed generation may have been retired since the row was expanded.
      IndexedSource source = findSource(write, id);
      boolean isSuperseded =
          source != null
              && next.getRowLength() > 0
              && !addSourceRow(state, write, source, next, nowMicros);
      if (!RowExpander.isProjection(next.getTableId())) {
        write.supersededRows.set(write.rowIndex++, isSuperseded);
        if (source != null && isDirectWrite) {
          entry.addDirectWrite(id);
        }
      }
    }
  }

  /**
   * Returns whether the table that an expanded row of {@code write} is meant for holds that row.
   * The stored record is then the entry's current row.
   */
  boolean findEqualRow(ShardState state, Write write, RowBlockReader expandedRow) {
    int id = RowExpander.getTableId(expandedRow.getTableId());
    IndexedSource source = findSource(write, id);
    if (source == null) {
      return false;
    }
    int tableId = getOwnTableId(write, source, id);
    return !TableIds.isArchive(tableId)
        && entry.findCurrentRow(state, tableId, expandedRow.computeKeyHash(), expandedRow)
        && compareToCurrentRow(
                expandedRow.getBuffer(), expandedRow.getRowOffset(), expandedRow.getRowLength())
            == 0;
  }

  /**
   * Removes the written row of the staged version that loses to {@code expiredRow}, which a merge
   * omits. The switch would otherwise serve a superseded row.
   */
  void removeSupersededStagedRow(
      ShardState state, IndexedSource source, RowBlockReader expiredRow) {
    DataVersion staged = source.staged();
    int tableId = TableIds.toStaged(source.getId());
    if (staged != null
        && entry.findCurrentRow(state, tableId, expiredRow.computeKeyHash(), expiredRow)
        && RowTrailer.getOrderMicros(entry.currentRow, entry.currentOffset, entry.currentLength)
            > staged.asOfMicros()
        && compareToCurrentRow(
                expiredRow.getBuffer(), expiredRow.getRowOffset(), expiredRow.getRowLength())
            > 0) {
      entry.removeRow(tableId, expiredRow);
    }
  }

  /** Throws if a written generation was retired after the write arrived. */
  private void checkSources(RowBlockWriter expandedRows) {
    for (RowBlockReader next = expandedRows.createReader(); next.next(); ) {
      if (!RowExpander.isProjection(next.getTableId())) {
        WriteValidator.getSource(generations, next.getTableId());
      }
    }
  }

  private @Nullable IndexedSource findSource(Write write, int id) {
    return write.isCopy() ? generations.findSourceOfVersion(id) : generations.findSource(id);
  }

  /** Returns the table that a row of {@code write} with this id is meant for. */
  private static int getOwnTableId(Write write, IndexedSource source, int id) {
    return switch (write.kind) {
      case COPY, IMPORT -> source.getTableId(id);
      case SNAPSHOT -> TableIds.toStaged(id);
      default -> id;
    };
  }

  private void prefetchRows(ShardState state, Write write, RowBlockWriter expandedRows) {
    for (RowBlockReader next = expandedRows.createReader(); next.next(); ) {
      int id = RowExpander.getTableId(next.getTableId());
      IndexedSource source = findSource(write, id);
      int tableId = source == null ? 0 : getOwnTableId(write, source, id);
      Table rows = source == null || TableIds.isArchive(tableId) ? null : state.findRows(tableId);
      if (rows != null) {
        state.getPrefetcher().addKey(rows, next.computeKeyHash());
      }
    }
    state.getPrefetcher().flush();
  }

  /** Returns false if the row is superseded in the table that it is meant for. */
  private boolean addSourceRow(
      ShardState state, Write write, IndexedSource source, RowBlockReader key, long nowMicros) {
    row = key.getBuffer();
    offset = key.getRowOffset();
    length = key.getRowLength();
    keyHash = key.computeKeyHash();
    erasure = erasures.findErasure(source, key);
    long floorMicros = source.generation().getRemovalFloorMicros(nowMicros);
    int tableId = getOwnTableId(write, source, RowExpander.getTableId(key.getTableId()));
    return switch (write.kind) {
      case IMPORT -> isRetained(Long.MIN_VALUE) && addToTable(state, tableId, key);
      case COPY -> {
        if (RowTrailer.getOrderMicros(row, offset, length) < floorMicros) {
          removeSupersededStagedRow(state, source, key);
        } else if (RowHeader.getEventTimeMicros(row, offset) > nowMicros) {
          refreshReplayTime(state, source, key);
        }
        yield isRetained(floorMicros) && addToTable(state, tableId, key);
      }
      case RESTORE -> isRetained(floorMicros) && addToTable(state, tableId, key);
      case SNAPSHOT -> {
        markAsWrittenAfterErasure();
        yield source.staged() != null && isRetained(floorMicros) && addToTable(state, tableId, key);
      }
      default -> addWrittenRow(state, write, source, key, nowMicros);
    };
  }

  private boolean addWrittenRow(
      ShardState state, Write write, IndexedSource source, RowBlockReader key, long nowMicros) {
    boolean hasCurrentRow = findCurrentRow(state, source.getId(), key);
    boolean isCorrection = write.kind == Write.Kind.CORRECTION;
    if (isCorrection) {
      if (!tryMarkAsCorrection(hasCurrentRow, write.argument, nowMicros)) {
        return false;
      }
    } else {
      if (!hasCurrentRow || !tryInheritTrailer()) {
        markAsWrittenAfterErasure();
      }
      if (hasCurrentRow) {
        inheritReplayTime(nowMicros);
      }
    }
    if (source.served().asOfMicros() > nowMicros) {
      includeHiddenFutureRows(isCorrection, nowMicros);
    }
    SourceGeneration generation = source.generation();
    Long expiredBeforeMicros = generation.expiredBeforeMicros();
    if (!isRetained(generation.getRetentionFloorMicros(nowMicros))
        || (!isCorrection && expiredBeforeMicros != null && !isRetained(expiredBeforeMicros))) {
      return false;
    }
    long orderMicros = RowTrailer.getOrderMicros(row, offset, length);
    boolean isLate = orderMicros <= source.served().asOfMicros();
    boolean isSaved;
    if (!isLate || isCorrection) {
      boolean advancesKey =
          !hasCurrentRow
              || RowHeader.getEventTimeMicros(row, offset)
                  > RowHeader.getEventTimeMicros(entry.currentRow, entry.currentOffset);
      isSaved = addIfNewer(source.getId(), key, hasCurrentRow);
      if (write.kind == Write.Kind.PUSH
          && isInServedTable
          && advancesKey
          && !RowHeader.isTombstone(row, offset)) {
        entry.addProgress(source);
      }
    } else {
      isSaved = hasCurrentRow && compareToCurrentRow(row, offset, length) == 0;
    }
    DataVersion archive = isLate ? source.findArchiveFor(orderMicros) : null;
    if (archive != null) {
      entry.addArchivedRow(archive.tableId(), key, row, offset, length);
    }
    DataVersion staged = source.staged();
    // The row that superseded this one may expire before the merge has copied it.
    if (staged != null && orderMicros > staged.asOfMicros() && (isSaved || isLate)) {
      addToTable(state, TableIds.toStaged(source.getId()), key);
    }
    if (!isSaved && RowHeader.getEventTimeMicros(row, offset) > nowMicros) {
      recordSupersededFutureRow(state, source.getId(), key);
      recordSupersededFutureRow(state, TableIds.toStaged(source.getId()), key);
    }
    return isSaved;
  }

  private boolean isRetained(long floorMicros) {
    return RowTrailer.getOrderMicros(row, offset, length) >= floorMicros
        && (erasure == null || !ErasureIndex.isErased(erasure, row, offset, length));
  }

  /** An erased row that no sweep has reached yet counts as absent. */
  private boolean findCurrentRow(ShardState state, int tableId, RowBlockReader key) {
    return entry.findCurrentRow(state, tableId, keyHash, key)
        && (erasure == null
            || !ErasureIndex.isErased(
                erasure, entry.currentRow, entry.currentOffset, entry.currentLength));
  }

  private boolean addToTable(ShardState state, int tableId, RowBlockReader key) {
    if (TableIds.isArchive(tableId)) {
      entry.addArchivedRow(TableIds.getBaseId(tableId), key, row, offset, length);
      return true;
    }
    return addIfNewer(tableId, key, findCurrentRow(state, tableId, key));
  }

  /** Returns whether the table holds the row afterwards. */
  private boolean addIfNewer(int tableId, RowBlockReader key, boolean hasCurrentRow) {
    int order = hasCurrentRow ? compareToCurrentRow(row, offset, length) : 1;
    if (order > 0) {
      entry.addSourceRow(tableId, keyHash, key, row, offset, length);
      isInServedTable |= !TableIds.isStaged(tableId);
    }
    return order >= 0;
  }

  private int compareToCurrentRow(byte[] other, int otherOffset, int otherLength) {
    return RowOrder.compare(
        other,
        otherOffset,
        otherLength,
        entry.currentRow,
        entry.currentOffset,
        entry.currentLength);
  }

  /** Returns false if a newer correction or erasure has preceded this one. */
  private boolean tryMarkAsCorrection(boolean hasCurrentRow, long epoch, long nowMicros) {
    long barrierMicros = RowHeader.getEventTimeMicros(row, offset);
    if (hasCurrentRow) {
      long currentEpoch =
          RowTrailer.getEpoch(entry.currentRow, entry.currentOffset, entry.currentLength);
      if (currentEpoch > epoch) {
        return false;
      } else if (currentEpoch == epoch) {
        // A repetition must not replace the rows that were written since its first attempt.
        copyCurrentTrailer();
        setReplayTime(getCurrentReplayMicros());
        return true;
      }
      barrierMicros =
          Math.max(
              barrierMicros,
              RowTrailer.getOrderMicros(
                  entry.currentRow, entry.currentOffset, entry.currentLength));
    }
    addTrailer(epoch, barrierMicros, nowMicros);
    if (hasCurrentRow) {
      setReplayTime(findFirstFutureMicros(nowMicros));
    }
    return true;
  }

  /**
   * Passes the current row's trailer on, unless the row may be a replay of one that the correction
   * replaced: dated before the correction, or from the replay time to the barrier.
   */
  private boolean tryInheritTrailer() {
    if (RowTrailer.getEpoch(entry.currentRow, entry.currentOffset, entry.currentLength) == 0) {
      return false;
    }
    long eventTimeMicros = RowHeader.getEventTimeMicros(row, offset);
    long correctionMicros =
        RowTrailer.getCorrectionMicros(entry.currentRow, entry.currentOffset, entry.currentLength);
    long barrierMicros = getCurrentBarrierMicros();
    boolean mayBeReplay =
        eventTimeMicros <= correctionMicros
            || eventTimeMicros >= Math.min(barrierMicros, getCurrentReplayMicros());
    if (eventTimeMicros <= barrierMicros && mayBeReplay) {
      return false;
    }
    copyCurrentTrailer();
    return true;
  }

  /** Keeps the times of the future rows that this one supersedes, for a correction of the key. */
  private void inheritReplayTime(long nowMicros) {
    boolean keepsPosition =
        RowTrailer.getOrderMicros(row, offset, length)
            == RowTrailer.getOrderMicros(
                entry.currentRow, entry.currentOffset, entry.currentLength);
    setReplayTime(keepsPosition ? getCurrentReplayMicros() : findFirstFutureMicros(nowMicros));
  }

  /** A data version that is dated in the future hides future rows, whose times are not known. */
  private void includeHiddenFutureRows(boolean isCorrection, long nowMicros) {
    if (isCorrection
        || RowHeader.getEventTimeMicros(row, offset)
            > Math.max(nowMicros, RowTrailer.getBarrierMicros(row, offset, length))) {
      setReplayTime(Math.min(nowMicros, RowTrailer.getReplayMicros(row, offset, length)));
    }
  }

  /**
   * Returns a lower bound of the event times after {@code nowMicros} of the current row and of the
   * rows that it has superseded, or {@code Long.MAX_VALUE} if there are none.
   */
  private long findFirstFutureMicros(long nowMicros) {
    long eventTimeMicros = RowHeader.getEventTimeMicros(entry.currentRow, entry.currentOffset);
    long barrierMicros = getCurrentBarrierMicros();
    if (Math.max(eventTimeMicros, barrierMicros) <= nowMicros) {
      return Long.MAX_VALUE;
    }
    // Rows that share a correction's position supersede each other without a record.
    long firstMicros =
        eventTimeMicros > barrierMicros
            ? eventTimeMicros
            : eventTimeMicros > nowMicros ? nowMicros : barrierMicros;
    return Math.min(firstMicros, getCurrentReplayMicros());
  }

  /** A write may have lowered the served row's replay time since a merge read that row. */
  private void refreshReplayTime(ShardState state, IndexedSource source, RowBlockReader key) {
    if (findCurrentRow(state, source.getId(), key)
        && RowHeader.getEventTimeMicros(entry.currentRow, entry.currentOffset)
            == RowHeader.getEventTimeMicros(row, offset)) {
      setReplayTime(
          Math.min(getCurrentReplayMicros(), RowTrailer.getReplayMicros(row, offset, length)));
    }
  }

  /** Lowers the replay time of the table's row to the event time of the row that has lost to it. */
  private void recordSupersededFutureRow(ShardState state, int tableId, RowBlockReader key) {
    if (!findCurrentRow(state, tableId, key)) {
      return;
    }
    long eventTimeMicros = RowHeader.getEventTimeMicros(row, offset);
    long currentMicros = RowHeader.getEventTimeMicros(entry.currentRow, entry.currentOffset);
    if (currentMicros > getCurrentBarrierMicros()
        && eventTimeMicros < Math.min(currentMicros, getCurrentReplayMicros())) {
      byte[] current =
          RowTrailer.setReplayMicros(
              entry.currentRow, entry.currentOffset, entry.currentLength, eventTimeMicros);
      entry.addSourceRow(tableId, keyHash, key, current, 0, current.length);
    }
  }

  private long getCurrentBarrierMicros() {
    return RowTrailer.getBarrierMicros(entry.currentRow, entry.currentOffset, entry.currentLength);
  }

  private long getCurrentReplayMicros() {
    return RowTrailer.getReplayMicros(entry.currentRow, entry.currentOffset, entry.currentLength);
  }

  private void setReplayTime(long replayMicros) {
    if (replayMicros != Long.MAX_VALUE) {
      row = RowTrailer.setReplayMicros(row, offset, length, replayMicros);
      offset = 0;
      length = row.length;
    }
  }

  private void copyCurrentTrailer() {
    addTrailer(
        RowTrailer.getEpoch(entry.currentRow, entry.currentOffset, entry.currentLength),
        getCurrentBarrierMicros(),
        RowTrailer.getCorrectionMicros(entry.currentRow, entry.currentOffset, entry.currentLength));
  }

  /** Distinguishes the row from one that was written before the erasure with a future date. */
  private void markAsWrittenAfterErasure() {
    if (erasure != null
        && ErasureIndex.mayPrecede(
            RowHeader.getEventTimeMicros(row, offset), erasure.timeMicros())) {
      addTrailer(erasure.epoch(), Long.MIN_VALUE, Long.MIN_VALUE);
    }
  }

  private void addTrailer(long epoch, long barrierMicros, long correctionMicros) {
    row = RowTrailer.addTrailer(row, offset, length, epoch, barrierMicros, correctionMicros);
    offset = 0;
    length = row.length;
  }
}
