package dev.genlock.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The summary of {@code top_k}: a {@link Ranking} for each suffix, with spare values that absorb
 * retractions. Once one has fewer than {@code limit}, a repair refills all from the counts.
 */
final class TopKSummary extends CountedSummary {
  private static final int SPARE_VALUE_COUNT = 4;

  private final List<Ranking> rankings = new ArrayList<>();
  private boolean hasIncompleteRanking;

  /** The next value that the running repair visits, or null. */
  private @Nullable ValueCounts repairPosition;

  TopKSummary(Accumulator accumulator) {
    super(accumulator, 0, false);
  }

  @Override
  void updateSuffixes(int row, ValueCounts value, long delta, long oldLastTileIndex) {
    int pairIndex = value.getPairCount() - 1;
    long count = 0;
    for (int i = row; i >= 0; i--) {
      for (; pairIndex >= 0 && value.getTileIndex(pairIndex) >= getTileIndex(i); pairIndex--) {
        count += value.getCount(pairIndex);
      }
      Ranking ranking = rankings.get(i);
      ranking.update(value, count - delta, count);
      hasIncompleteRanking |= !ranking.isComplete(accumulator.limit);
    }
  }

  @Override
  public long estimateByteCount() {
    long rankingBytes = OBJECT_BYTES + 2L * Long.BYTES * (accumulator.limit + SPARE_VALUE_COUNT);
    return super.estimateByteCount() + rankings.size() * rankingBytes;
  }

  @Override
  public boolean needsRepair() {
    return hasIncompleteRanking || repairPosition != null;
  }

  @Override
  void repairSlice(EventCursor cursor, int maxItemCount) {
    if (repairPosition == null) {
      rankings.forEach(Ranking::clear);
      hasIncompleteRanking = false;
      repairPosition = firstValue;
    }
    for (int i = 0; i < maxItemCount && repairPosition != null; i++) {
      ValueCounts value = repairPosition;
      repairPosition = value.next;
      updateSuffixes(findRow(value.getLastTileIndex()), value, 0, ValueCounts.NO_TILE);
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each value has one instance.
  void onValueRemoved(ValueCounts value) {
    if (value == repairPosition) {
      repairPosition = value.next;
    }
  }

  @Override
  void onRowInserted(int row) {
    super.onRowInserted(row);
    Ranking ranking = new Ranking(accumulator.limit + SPARE_VALUE_COUNT);
    if (row < rankings.size()) {
      ranking.copyFrom(rankings.get(row));
    }
    rankings.add(row, ranking);
  }

  @Override
  void onRowsRemoved(int startRow, int endRow) {
    rankings.subList(startRow, endRow).clear();
  }

  @Override
  void finishSuffix(int row, Window window, long readMicros, AggregateResult result) {
    if (row < rowCount) {
      rankings.get(row).finish(accumulator.limit, result);
    } else {
      result.setEmptyList();
    }
  }
}
