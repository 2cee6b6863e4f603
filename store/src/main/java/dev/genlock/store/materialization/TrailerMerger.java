package dev.genlock.store.materialization;

import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.SupersededTimes;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Passes a key's newest epoch and superseded times on to the row that a table keeps. */
final class TrailerMerger {
  private TrailerMerger() {}

  /**
   * Returns a copy of {@code kept} with the merged trailer, or null if it has that already.
   *
   * @param asOfMicros the as-of time of the table's data version; later rows are written ones
   */
  static byte @Nullable [] merge(
      byte[] kept,
      int keptOffset,
      int keptLength,
      byte[] lost,
      int lostOffset,
      int lostLength,
      long asOfMicros,
      long nowMicros) {
    long lostMicros = RowTrailer.getOrderMicros(lost, lostOffset, lostLength);
    boolean isLostInFuture = lostMicros > Math.max(nowMicros, asOfMicros);
    if (!isLostInFuture && !RowTrailer.isPresent(lost, lostOffset)) {
      return null;
    }
    long keptMicros = RowTrailer.getOrderMicros(kept, keptOffset, keptLength);
    SupersededTimes lostTimes = RowTrailer.getSupersededTimes(lost, lostOffset, lostLength);
    if (RowTrailer.isLegacy(kept, keptOffset, keptLength)
        && keptMicros > asOfMicros
        && lostTimes.equals(SupersededTimes.NONE)) {
      return null;
    }
    if (isLostInFuture && RowTrailer.isLegacy(lost, lostOffset, lostLength)) {
      // The times that it has superseded are unknown, so the second time bounds them.
      lostTimes = new SupersededTimes(lostMicros, lostMicros - 1);
    }
    SupersededTimes keptTimes = RowTrailer.getSupersededTimes(kept, keptOffset, keptLength);
    LongStream allTimes =
        LongStream.concat(
            LongStream.concat(keptTimes.stream(), lostTimes.stream()),
            isLostInFuture ? LongStream.of(lostMicros) : LongStream.empty());
    // A written row, or a correction of it, supersedes the past times up to its own in every
    // version.
    SupersededTimes times =
        SupersededTimes.of(
            allTimes.filter(
                micros ->
                    keptMicros <= asOfMicros
                        || micros > keptMicros
                        || (micros > nowMicros && micros != keptMicros)));
    long keptEpoch = RowTrailer.getEpoch(kept, keptOffset, keptLength);
    // The epoch of a correction is part of its position.
    long epoch =
        RowTrailer.isCorrection(kept, keptOffset, keptLength)
            ? keptEpoch
            : Math.max(keptEpoch, RowTrailer.getEpoch(lost, lostOffset, lostLength));
    return epoch == keptEpoch && times.equals(keptTimes)
        ? null
        : RowTrailer.setTrailer(
            kept,
            keptOffset,
            keptLength,
            epoch,
            RowTrailer.getBarrierMicros(kept, keptOffset, keptLength),
            times);
  }
}
