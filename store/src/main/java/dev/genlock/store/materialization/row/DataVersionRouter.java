package dev.genlock.store.materialization.row;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.ContestedRows;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.row.MergeOperator.Outcome;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableIds;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds a source row to the data versions that take it, as records of the entry. The shard's tables
 * must match the image.
 *
 * <p>A row that the {@link RowFilter} rejects goes nowhere. A written row goes to the served and
 * the staged version if it is ordered after their as-of times. If the served version ignores it, an
 * archive keeps it for a rollback. A correction also goes to the served version below its as-of
 * time, where it replaces a loaded row. Every other row goes to the one table that its write names.
 */
public final class DataVersionRouter {
  private final RowFilter filter;
  private final MergeOperator operator;
  private final EntryBuilder entry;
  private final LongUnaryOperator limitRemovalTime;
  private final RowSlice row = new RowSlice();
  private final RowSlice storedRow = new RowSlice();
  private long keyHash;

  /** What became of a row in the table that it is meant for. */
  enum Result {
    SAVED,
    SUPERSEDED,
    /** A row of a merge load or a session that lost only by its content. */
    TIED,
    /** It is not saved, because it would replace another event; see {@link #findObjection}. */
    COLLIDED,
    /** It would win, but is one of the {@link ContestedRows}, and so is not saved. */
    CONTESTED,
    /** It has lost, and is one of the {@link ContestedRows}. */
    CONTESTED_LOSER
  }

  public DataVersionRouter(
      RowFilter filter,
      MergeOperator operator,
      EntryBuilder entry,
      LongUnaryOperator limitRemovalTime) {
    this.limitRemovalTime = limitRemovalTime;
    this.filter = filter;
    this.operator = operator;
    this.entry = entry;
  }

  /** Returns the table that a row of a write of {@code kind} with the table {@code id} is for. */
  static int getOwnTableId(Write.Kind kind, IndexedSource source, int id) {
    return switch (kind) {
      case COPY, IMPORT -> source.getTableId(id);
      case SNAPSHOT -> TableIds.toStaged(id);
      default -> id;
    };
  }

  /** Adds the expanded row at the position of {@code key}. */
  Result addRow(
      ShardState state, Write.Kind kind, IndexedSource source, RowBlockReader key, long nowMicros) {
    selectRow(source, key);
    switch (kind) {
      case COPY, IMPORT, RESTORE -> filter.replaceErasedRow(row);
      case SNAPSHOT -> filter.markNewRow(row);
      default -> {
        filter.markNewRow(row);
        return addWrittenRow(state, kind, source, key, nowMicros);
      }
    }
    long floorMicros =
        kind == Write.Kind.IMPORT
            ? Long.MIN_VALUE
            : source.generation().getRemovalFloorMicros(limitRemovalTime.applyAsLong(nowMicros));
    if (kind == Write.Kind.COPY && row.getExpiryMicros() < floorMicros) {
      removeSupersededStagedRow(state, source, key);
    }
    int tableId = getOwnTableId(kind, source, RowExpander.getTableId(key.getTableId()));
    long asOfMicros = source.getAsOfMicros(tableId);
    if (kind == Write.Kind.SNAPSHOT
        && source.collisions().isPossible()
        && findStoredRow(state, tableId, key)) {
      Result objection = findObjection(source, /* isChecked= */ false);
      if (objection != null) {
        return objection;
      }
    }
    return filter.isRetained(row, floorMicros)
            && !(kind == Write.Kind.COPY && isRevoked(state, source, key, asOfMicros))
            && addToTable(state, tableId, key, asOfMicros)
        ? Result.SAVED
        : Result.SUPERSEDED;
  }

  /**
   * Removes the written row of the staged version that loses to {@code expiredRow}, which a merge
   * omits. The switch would otherwise serve a superseded row.
   */
  public void removeSupersededStagedRow(
      ShardState state, IndexedSource source, RowBlockReader expiredRow) {
    DataVersion staged = source.staged();
    int tableId = TableIds.toStaged(source.getId());
    if (staged != null
        && entry.findCurrentRow(state, tableId, expiredRow.computeKeyHash(), expiredRow)) {
      entry.getCurrentRow(storedRow);
      if (RowTrailer.getVersionMicros(storedRow.bytes, storedRow.offset, storedRow.length)
              > staged.asOfMicros()
          && new RowSlice().setRow(expiredRow).compareRow(storedRow) > 0) {
        entry.removeRow(tableId, expiredRow);
      }
    }
  }

  /** Merges the row at the position of {@code key} into the staged table, whatever its time. */
  public void addUnfilteredRow(ShardState state, IndexedSource source, RowBlockReader key) {
    row.setRow(key);
    keyHash = key.computeKeyHash();
    if (isRevoked(state, source, key, Long.MIN_VALUE)) {
      return;
    }
    int tableId = TableIds.toStaged(source.getId());
    boolean hasStoredRow = entry.findCurrentRow(state, tableId, keyHash, key);
    entry.getCurrentRow(storedRow);
    mergeIntoTable(tableId, key, hasStoredRow, Long.MAX_VALUE);
  }

  private void selectRow(IndexedSource source, RowBlockReader key) {
    filter.selectRow(source, key, row);
    keyHash = key.computeKeyHash();
    filter.selectKey(source, key);
  }

  private Result addWrittenRow(
      ShardState state, Write.Kind kind, IndexedSource source, RowBlockReader key, long nowMicros) {
    boolean isChecked = StreamOrigin.removeCheckedTag(row.bytes, row.offset);
    if (!filter.isRetained(row, getWriteFloorMicros(source.generation(), nowMicros))) {
      if (filter.isErased(row)) {
        removeErasedRow(state, source.getId(), key);
        removeErasedRow(state, TableIds.toStaged(source.getId()), key);
      }
      return Result.SUPERSEDED;
    }
    boolean hasStoredRow = findStoredRow(state, source.getId(), key);
    if (hasStoredRow && !LegacyCorrections.admitWrittenRow(row, storedRow)) {
      return Result.SUPERSEDED;
    }
    Outcome outcome = hasStoredRow ? mergeRows(source.served().asOfMicros()) : Outcome.REPLACES;
    long orderMicros = row.getOrderMicros();
    boolean isLate = orderMicros <= source.served().asOfMicros();
    Result objection = hasStoredRow && !isLate ? findObjection(source, isChecked) : null;
    if (objection != null) {
      return objection;
    }
    Result result;
    if (isLate && kind != Write.Kind.CORRECTION) {
      result = outcome == Outcome.EQUALS ? Result.SAVED : Result.SUPERSEDED;
    } else if (outcome.isSaved()) {
      result = Result.SAVED;
      if (kind == Write.Kind.PUSH
          && !row.isTombstone()
          && (!hasStoredRow || row.getEventTimeMicros() > storedRow.getEventTimeMicros())) {
        entry.addProgress(source);
      }
      saveWinner(outcome, source.getId(), key);
    } else {
      boolean isTied =
          kind == Write.Kind.MERGE
              && row.readPosition().compareIgnoringContent(storedRow.readPosition()) == 0;
      result = isTied ? Result.TIED : Result.SUPERSEDED;
    }
    DataVersion archive = isLate ? source.findArchiveFor(orderMicros) : null;
    if (archive != null) {
      addToTable(state, TableIds.toArchive(archive.tableId()), key, archive.asOfMicros());
    }
    // A loser stays out, because its winner may expire before the version merge has copied it.
    DataVersion staged = source.staged();
    if (staged != null && orderMicros > staged.asOfMicros() && (outcome.isSaved() || isLate)) {
      addToTable(state, TableIds.toStaged(source.getId()), key, staged.asOfMicros());
    }
    return result;
  }

  /**
   * Returns the result of {@code row} if the order alone must not decide between it and {@code
   * storedRow}, or else null. Of two different events, only the writer can judge an earlier row,
   * which may be the replay of an event that has moved since, and a record of a stream, whose
   * retraction may still come. A later push is refused, because clients of 0.4.0 ignore a contested
   * row.
   */
  private @Nullable Result findObjection(IndexedSource source, boolean isChecked) {
    if (!isChecked && !source.collisions().isPossible()) {
      return null;
    }
    RowPosition position = row.readPosition();
    RowPosition stored = storedRow.readPosition();
    boolean wins = position.compareIgnoringContent(stored) >= 0;
    boolean isContested;
    if (isChecked) {
      isContested = ContestedRows.isDeleteOutOfOrder(position, stored);
    } else if (source
        .collisions()
        .areDifferentEvents(row.bytes, row.offset, storedRow.bytes, storedRow.offset)) {
      if (wins && !position.hasStreamOrigin() && !stored.hasStreamOrigin()) {
        return Result.COLLIDED;
      }
      isContested = true;
    } else if (stored.isTombstone() && !position.isTombstone()) {
      return ContestedRows.mayLoseToOtherRetraction(position, stored)
          ? Result.CONTESTED_LOSER
          : null;
    } else {
      int tag = StreamOrigin.getWholeTag(row.bytes, row.offset);
      int storedTag = StreamOrigin.getWholeTag(storedRow.bytes, storedRow.offset);
      isContested =
          ContestedRows.isRetractionTie(position, stored)
              && PartitionTags.mayDifferInPartition(tag, storedTag);
    }
    if (!isContested) {
      return null;
    }
    return wins ? Result.CONTESTED : Result.CONTESTED_LOSER;
  }

  /**
   * Does the sweep's work for a key whose write an erasure drops. Reads would otherwise return the
   * older row after that write's acknowledgement.
   */
  private void removeErasedRow(ShardState state, int tableId, RowBlockReader key) {
    if (!entry.findCurrentRow(state, tableId, keyHash, key)
        || !filter.isErased(entry.getCurrentRow(storedRow))) {
      return;
    }
    filter.replaceErasedRow(storedRow);
    int length = filter.isErased(storedRow) ? 0 : storedRow.length;
    entry.addSourceRow(tableId, keyHash, key, storedRow.bytes, storedRow.offset, length);
  }

  private static long getWriteFloorMicros(SourceGeneration generation, long nowMicros) {
    Long expiredBeforeMicros = generation.expiredBeforeMicros();
    long floorMicros = generation.getRetentionFloorMicros(nowMicros);
    return expiredBeforeMicros == null ? floorMicros : Math.max(floorMicros, expiredBeforeMicros);
  }

  /** Returns whether the table or archive holds the row afterwards. */
  private boolean addToTable(ShardState state, int tableId, RowBlockReader key, long asOfMicros) {
    if (TableIds.isArchive(tableId)) {
      entry.addArchivedRow(TableIds.getBaseId(tableId), key, row.bytes, row.offset, row.length);
      return true;
    }
    return mergeIntoTable(tableId, key, findStoredRow(state, tableId, key), asOfMicros);
  }

  private boolean mergeIntoTable(
      int tableId, RowBlockReader key, boolean hasStoredRow, long asOfMicros) {
    Outcome outcome = hasStoredRow ? mergeRows(asOfMicros) : Outcome.REPLACES;
    saveWinner(outcome, tableId, key);
    if (outcome != Outcome.REPLACES
        && LegacyCorrections.inheritRevokedTimes(storedRow, row, asOfMicros)) {
      entry.addSourceRow(
          tableId, keyHash, key, storedRow.bytes, storedRow.offset, storedRow.length);
    }
    return outcome.isSaved();
  }

  private Outcome mergeRows(long asOfMicros) {
    return LegacyCorrections.mergeRows(operator, row, storedRow, asOfMicros);
  }

  /** Returns whether the key's served row revokes the row in a version with {@code asOfMicros}. */
  private boolean isRevoked(
      ShardState state, IndexedSource source, RowBlockReader key, long asOfMicros) {
    return row.getOrderMicros() > asOfMicros
        && entry.findCurrentRow(state, source.getId(), keyHash, key)
        && LegacyCorrections.revokes(entry.getCurrentRow(storedRow), row, asOfMicros);
  }

  private void saveWinner(Outcome outcome, int tableId, RowBlockReader key) {
    if (outcome == Outcome.REPLACES) {
      entry.addSourceRow(tableId, keyHash, key, row.bytes, row.offset, row.length);
    }
  }

  /**
   * Returns whether the table has a row of the key, which {@code storedRow} then refers to. An
   * erased row that no sweep has reached yet counts as what the sweep will leave of it.
   */
  private boolean findStoredRow(ShardState state, int tableId, RowBlockReader key) {
    if (!entry.findCurrentRow(state, tableId, keyHash, key)) {
      return false;
    }
    filter.replaceErasedRow(entry.getCurrentRow(storedRow));
    return !filter.isErased(storedRow);
  }
}
