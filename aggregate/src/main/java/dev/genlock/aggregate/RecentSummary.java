package dev.genlock.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The summary of {@code last}, {@code last_n} and {@code last_distinct}: one list for all tiles,
 * which a read truncates at its window's start. Most retractions concern recent events, so the
 * newest tiles also have lists of their own and are rescanned alone. All older tiles share one.
 *
 * <p>A list that awaits a rescan still gets every insertion. The rescan's result cannot be longer,
 * so it ends once it has that size.
 */
final class RecentSummary extends RescanSummary {
  private static final int RECENT_TILE_COUNT = 2;

  private ListState list;

  /** By row. Null for a tile before {@link #firstRecentTileIndex}. */
  private final List<@Nullable ListState> tileLists = new ArrayList<>();

  private long firstRecentTileIndex = Long.MIN_VALUE;
  private ListState olderList;

  /** Whether {@link #olderList} has a retracted event. It is rescanned once it is needed. */
  private boolean isOlderListStale;

  RecentSummary(Accumulator accumulator) {
    super(accumulator, 0);
    list = new ListState(accumulator);
    olderList = new ListState(accumulator);
  }

  @Override
  public long estimateByteCount() {
    long eventCount = (long) list.getSize() + olderList.getSize();
    for (int row = rowCount - 1; row >= 0 && tileLists.get(row) != null; row--) {
      eventCount += getList(row).getSize();
    }
    return super.estimateByteCount()
        + (RECENT_TILE_COUNT + 2L) * Long.BYTES * accumulator.limit
        + eventCount * (2L * OBJECT_BYTES + maxInputLength);
  }

  @Override
  void addToState(int row, Event event) {
    list.addInput(event);
    getList(row).addInput(event);
  }

  @Override
  void recordInput(int row, Event event) {
    addToState(row, event);
  }

  @Override
  boolean subtractFromState(int row, Event event) {
    if (tileLists.get(row) != null) {
      return getList(row).subtractInput(event);
    }
    isOlderListStale |= !olderList.subtractInput(event);
    if (!list.subtractInput(event)) {
      startPrefixRescan(firstRecentTileIndex - 1);
    }
    return true;
  }

  @Override
  boolean isRescanComplete(int row, State state) {
    return ((ListState) state).getSize() >= getList(row).getSize();
  }

  @Override
  void mergeInputs(int row, State rollup) {
    list.mergeInputs(rollup, getTileIndex(row));
    getList(row).mergeInputs(rollup, getTileIndex(row));
  }

  @Override
  void replaceState(int row, State state) {
    if (row == PREFIX_ROW) {
      olderList = (ListState) state;
      isOlderListStale = false;
    } else {
      tileLists.set(row, (ListState) state);
    }
  }

  @Override
  void onRescansFinished() {
    ListState merged = new ListState(accumulator);
    for (int row = rowCount - 1; row >= 0 && tileLists.get(row) != null; row--) {
      merged.mergeInputs(getList(row), getTileIndex(row));
    }
    if (merged.getSize() < list.getSize()) {
      if (isOlderListStale) {
        startPrefixRescan(firstRecentTileIndex - 1);
        return;
      }
      merged.mergeInputs(olderList, firstRecentTileIndex);
    }
    list = merged;
  }

  @Override
  void onRowInserted(int row) {
    tileLists.add(
        row, getTileIndex(row) < firstRecentTileIndex ? null : new ListState(accumulator));
    // The range of a pending rescan must not change.
    for (int older = 0; !needsRepair() && older < rowCount - RECENT_TILE_COUNT; older++) {
      ListState tileList = tileLists.set(older, null);
      if (tileList != null) {
        olderList.mergeInputs(tileList, getTileIndex(older));
        firstRecentTileIndex = getTileIndex(older) + 1;
      }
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

  private ListState getList(int row) {
    ListState tileList = row == PREFIX_ROW ? null : tileLists.get(row);
    return tileList == null ? olderList : tileList;
  }
}
