package dev.genlock.aggregate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The summary of {@code last}, {@code last_n} and {@code last_distinct}: one list for all tiles,
 * which a read truncates at its window's start. The tiles that it reaches also have lists of their
 * own, so that a retraction rescans only its tile. An older tile is scanned once it is needed.
 */
final class RecentSummary extends RescanSummary {
  private final ListState list;

  /** By row. Null for a tile that precedes the end of a full {@link #list}. */
  private final List<@Nullable ListState> tileLists = new ArrayList<>();

  RecentSummary(Accumulator accumulator) {
    super(accumulator, 0);
    list = new ListState(accumulator);
  }

  @Override
  public long estimateByteCount() {
    long eventCount = accumulator.limit;
    for (ListState tileList : tileLists) {
      eventCount += tileList == null ? 0 : tileList.getSize();
    }
    return super.estimateByteCount() + eventCount * (2L * OBJECT_BYTES + maxInputLength);
  }

  @Override
  void addToState(int row, Event event) {
    list.addInput(event);
    recordInput(row, event);
  }

  @Override
  void recordInput(int row, Event event) {
    ListState tileList = tileLists.get(row);
    if (tileList != null) {
      tileList.addInput(event);
    }
  }

  @Override
  boolean subtractFromState(int row, Event event) {
    ListState tileList = tileLists.get(row);
    return tileList == null || tileList.subtractInput(event);
  }

  /** The tile's earlier list has had every insertion, so the new one cannot be longer. */
  @Override
  boolean isRescanComplete(int row, State state) {
    ListState tileList = tileLists.get(row);
    return ((ListState) state).getSize()
        >= (tileList == null ? accumulator.limit : tileList.getSize());
  }

  @Override
  void mergeInputs(int row, State rollup) {
    list.mergeInputs(rollup, getTileIndex(row));
    ListState tileList = tileLists.get(row);
    if (tileList != null) {
      tileList.mergeInputs(rollup, getTileIndex(row));
    }
  }

  @Override
  void replaceState(int row, State state) {
    tileLists.set(row, (ListState) state);
  }

  @Override
  void onRescansFinished() {
    list.clear();
    for (int row = rowCount - 1; row >= 0 && !list.isFull(); row--) {
      ListState tileList = tileLists.get(row);
      if (tileList == null) {
        startRescan(row);
        return;
      }
      list.mergeInputs(tileList, getTileIndex(row));
    }
  }

  @Override
  void onRowInserted(int row) {
    tileLists.add(row, new ListState(accumulator));
    if (list.isFull()) {
      int endRow = findRow(accumulator.getTileIndex(list.getLastMicros()));
      Collections.fill(tileLists.subList(0, endRow), null);
    }
  }

  @Override
  void onRowsRemoved(int startRow, int endRow) {
    tileLists.subList(startRow, endRow).clear();
  }

  @Override
  void finishSuffix(int row, Window window, long readMicros, AggregateResult result) {
    list.finishFrom(window.getStartMicros(readMicros), result);
  }
}
