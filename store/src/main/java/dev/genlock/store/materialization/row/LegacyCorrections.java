package dev.genlock.store.materialization.row;

import dev.genlock.core.row.LegacyTrailer;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.row.MergeOperator.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Upholds the corrections that earlier releases applied to rows dated in the future, which a {@link
 * LegacyTrailer} records.
 *
 * <p>A key's revoked times no longer change. Its served row carries them through every write and
 * switch, and they reject a row before it meets any other, as an erasure does. The remaining rows
 * merge by their own positions, in any order.
 *
 * <p>{@code asOfMicros} is the as-of time of a table's data version. Loaded rows are not revoked.
 */
public final class LegacyCorrections {
  /** The replay of a row with stream origin is ordered at the end of its millisecond. */
  private static final long MICROS_PER_MILLI = 1000;

  private LegacyCorrections() {}

  /** Returns false if a written {@code row} is revoked. It may inherit a barrier otherwise. */
  static boolean admitWrittenRow(RowSlice row, RowSlice servedRow) {
    if (hasTrailer(servedRow)) {
      replaceRow(row, wrapRow(row).inheritBarrier(wrapRow(servedRow)));
    }
    return !revokes(servedRow, row, Long.MIN_VALUE);
  }

  static boolean revokes(RowSlice holder, RowSlice row, long asOfMicros) {
    return hasTrailer(holder)
        && row.getOrderMicros() > asOfMicros
        && wrapRow(holder).revokes(wrapRow(row));
  }

  /**
   * Like {@code operator}, but a revoked row loses, and a new winner inherits the revoked times.
   */
  static Outcome mergeRows(
      MergeOperator operator, RowSlice row, RowSlice storedRow, long asOfMicros) {
    if (revokes(storedRow, row, asOfMicros)) {
      return Outcome.LOSES;
    }
    Outcome outcome =
        revokes(row, storedRow, asOfMicros) ? Outcome.REPLACES : operator.merge(row, storedRow);
    if (outcome == Outcome.REPLACES) {
      inheritRevokedTimes(row, storedRow, asOfMicros);
    }
    return outcome;
  }

  /**
   * Returns whether {@code winner} lacked a revoked time of {@code supersededRow}, which it now
   * has.
   */
  static boolean inheritRevokedTimes(RowSlice winner, RowSlice supersededRow, long asOfMicros) {
    return hasTrailer(supersededRow)
        && replaceRow(
            winner,
            wrapRow(winner)
                .inheritRevokedTimes(
                    wrapRow(supersededRow), getSupersededMicros(winner, asOfMicros)));
  }

  /**
   * Appends a placeholder with the revoked times of {@code servedRow}, which a merge omits, if a
   * data version can still take a row with one of them.
   */
  public static void appendRevokedTimes(
      IndexedSource source, RowBlockReader servedRow, RowBlockWriter copiedRows) {
    if (!LegacyTrailer.isPresent(servedRow.getBuffer(), servedRow.getRowOffset())) {
      return;
    }
    RowSlice holder = new RowSlice().setRow(servedRow);
    RowSlice tombstone =
        new RowSlice()
            .setRow(RowTrailer.createFirstTombstone(RowHeader.getTag(holder.bytes, holder.offset)));
    long afterMicros =
        Math.max(
            Math.max(0, source.generation().getOldestAsOfMicros()) - MICROS_PER_MILLI,
            getSupersededMicros(holder, source.served().asOfMicros()));
    byte[] placeholder = wrapRow(tombstone).inheritRevokedTimes(wrapRow(holder), afterMicros);
    if (placeholder != null) {
      copiedRows.append(servedRow.getTableId(), servedRow, placeholder, 0, placeholder.length);
    }
  }

  /** Returns the event time up to which {@code row} supersedes every replay, in every version. */
  private static long getSupersededMicros(RowSlice row, long asOfMicros) {
    return row.getOrderMicros() > asOfMicros
        ? row.getOrderMicros() - MICROS_PER_MILLI
        : Long.MIN_VALUE;
  }

  private static boolean hasTrailer(RowSlice row) {
    return LegacyTrailer.isPresent(row.bytes, row.offset);
  }

  private static LegacyTrailer wrapRow(RowSlice row) {
    return new LegacyTrailer(row.bytes, row.offset, row.length);
  }

  private static boolean replaceRow(RowSlice row, byte @Nullable [] replacement) {
    if (replacement != null) {
      row.setRow(replacement);
    }
    return replacement != null;
  }
}
