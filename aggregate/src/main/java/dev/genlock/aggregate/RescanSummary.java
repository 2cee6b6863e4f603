package dev.genlock.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A summary that recomputes a state from the key's events when it cannot subtract a retracted one.
 *
 * <p>A rescan runs from the newest event to the oldest. Between its slices, a write at or after its
 * position updates its partial state, and a later slice finds any other write in the cursor.
 */
abstract class RescanSummary extends Summary {
  /** Stands for the tile index of a state that covers all tiles. */
  static final long ALL_TILES = Long.MAX_VALUE;

  private final class Rescan {
    final long tileIndex;
    final State state = accumulator.createState();
    final Event position = new Event();
    final Event event = new Event();

    Rescan(long tileIndex) {
      this.tileIndex = tileIndex;
      restart();
    }

    void restart() {
      state.clear();
      position.timeMicros =
          tileIndex == ALL_TILES ? Long.MAX_VALUE : accumulator.getTileEndMicros(tileIndex);
      position.id.setCode(Long.MIN_VALUE);
    }

    boolean hasPassed(Event written) {
      return written.compareOrder(position) >= 0;
    }

    /** Returns the unused part of {@code maxEventCount}, or -1 if events remain. */
    int scanEvents(EventCursor cursor, int maxEventCount) {
      long firstTileIndex = tileIndex == ALL_TILES ? minTileIndex : tileIndex;
      cursor.seekBefore(position);
      for (int remainingCount = maxEventCount - 1; remainingCount >= 0; remainingCount--) {
        if (state.ignoresOlderInputs()
            || !cursor.readPrevious(event)
            || accumulator.getTileIndex(event.timeMicros) < firstTileIndex) {
          state.mergeRollups(cursor, firstTileIndex, tileIndex);
          return remainingCount;
        }
        state.add(event);
      }
      position.copyIdentityFrom(event);
      return -1;
    }
  }

  /** The size of the longest variable-length input so far. */
  int maxInputLength;

  /** Null unless a repair is pending. */
  private @Nullable List<Rescan> rescans;

  RescanSummary(Accumulator accumulator, int subclassWordCount) {
    super(accumulator, subclassWordCount);
  }

  /** Returns the tile index of the state that holds the inputs of {@code row}. */
  long getStateTileIndex(int row) {
    return getTileIndex(row);
  }

  abstract void addToState(int row, Event event);

  /** See {@link State#subtractInput}. */
  abstract boolean subtractFromState(int row, Event event);

  /** Installs the result of a rescan. {@code row} is 0 for {@link #ALL_TILES}. */
  abstract void replaceState(int row, State state);

  @Override
  final void insertInput(int row, Event event) {
    maxInputLength = Math.max(maxInputLength, event.input.length);
    Rescan rescan = findRescan(row);
    if (rescan == null) {
      addToState(row, event);
    } else if (rescan.hasPassed(event)) {
      rescan.state.addInput(event);
    }
  }

  @Override
  final void retractInput(int row, Event event) {
    Rescan rescan = findRescan(row);
    if (rescan == null) {
      if (!subtractFromState(row, event)) {
        if (rescans == null) {
          rescans = new ArrayList<>();
        }
        rescans.add(new Rescan(getStateTileIndex(row)));
      }
    } else if (rescan.hasPassed(event) && !rescan.state.subtractInput(event)) {
      rescan.restart();
    }
  }

  @Override
  public final boolean needsRepair() {
    return rescans != null;
  }

  @Override
  public final void restartRepair() {
    if (rescans != null) {
      rescans.forEach(Rescan::restart);
    }
  }

  @Override
  final void repairSlice(EventCursor cursor, int maxItemCount) {
    int remainingCount = maxItemCount;
    while (rescans != null && remainingCount > 0) {
      Rescan rescan = rescans.getLast();
      int row = rescan.tileIndex == ALL_TILES ? 0 : findRow(rescan.tileIndex);
      if (rescan.tileIndex == ALL_TILES || isRowOfTile(row, rescan.tileIndex)) {
        remainingCount = rescan.scanEvents(cursor, remainingCount);
        if (remainingCount < 0) {
          return;
        }
        replaceState(row, rescan.state);
      }
      rescans.removeLast();
      if (rescans.isEmpty()) {
        rescans = null;
      }
    }
  }

  private @Nullable Rescan findRescan(int row) {
    if (rescans != null) {
      for (Rescan rescan : rescans) {
        if (rescan.tileIndex == getStateTileIndex(row)) {
          return rescan;
        }
      }
    }
    return null;
  }
}
