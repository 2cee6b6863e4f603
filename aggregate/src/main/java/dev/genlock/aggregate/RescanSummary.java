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

  /** Stands for the row of a state that covers all tiles up to one. */
  static final int PREFIX_ROW = -1;

  private final class Rescan {
    final long tileIndex;

    /** Whether it also covers all earlier tiles. */
    final boolean isPrefix;

    final State state = accumulator.createState();
    final Event position = new Event();
    final Event event = new Event();

    Rescan(long tileIndex, boolean isPrefix) {
      this.isPrefix = isPrefix;
      this.tileIndex = tileIndex;
      restart();
    }

    void restart() {
      state.clear();
      position.timeMicros = accumulator.getTileEndMicros(tileIndex);
      position.id.setCode(Long.MIN_VALUE);
    }

    boolean hasPassed(Event written) {
      return written.compareOrder(position) >= 0;
    }

    /** Returns the unused part of {@code maxEventCount}, or -1 if events remain. */
    int scanEvents(int row, EventCursor cursor, int maxEventCount) {
      long firstTileIndex = isPrefix ? minTileIndex : tileIndex;
      cursor.seekBefore(position);
      for (int remainingCount = maxEventCount - 1; remainingCount >= 0; remainingCount--) {
        if (isRescanComplete(row, state)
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

  abstract void addToState(int row, Event event);

  /** See {@link State#subtractInput}. */
  abstract boolean subtractFromState(int row, Event event);

  /** Installs the result of a rescan. */
  abstract void replaceState(int row, State state);

  /** Takes the place of {@link #addToState} while the tile at {@code row} is rescanned. */
  void recordInput(int row, Event event) {}

  /** Returns whether no older event of the tile at {@code row} can change {@code state}. */
  boolean isRescanComplete(int row, State state) {
    return false;
  }

  /** Called after the last pending rescan. It may start another. */
  void onRescansFinished() {}

  /** Rescans all tiles up to {@code lastTileIndex}, for {@link #PREFIX_ROW}. */
  final void startPrefixRescan(long lastTileIndex) {
    addRescan(new Rescan(lastTileIndex, true));
  }

  private void addRescan(Rescan rescan) {
    if (rescans == null) {
      rescans = new ArrayList<>();
    }
    rescans.add(rescan);
  }

  @Override
  final void insertInput(int row, Event event) {
    maxInputLength = Math.max(maxInputLength, event.input.length);
    Rescan rescan = findRescan(row);
    if (rescan == null) {
      addToState(row, event);
      return;
    }
    recordInput(row, event);
    if (rescan.hasPassed(event)) {
      rescan.state.addInput(event);
    }
  }

  @Override
  final void retractInput(int row, Event event) {
    Rescan rescan = findRescan(row);
    if (rescan == null) {
      if (!subtractFromState(row, event)) {
        addRescan(new Rescan(getTileIndex(row), false));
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
      int row = rescan.isPrefix ? PREFIX_ROW : findRow(rescan.tileIndex);
      if (rescan.isPrefix || isRowOfTile(row, rescan.tileIndex)) {
        remainingCount = rescan.scanEvents(row, cursor, remainingCount);
        if (remainingCount < 0) {
          return;
        }
        replaceState(row, rescan.state);
      }
      rescans.removeLast();
      if (rescans.isEmpty()) {
        rescans = null;
        onRescansFinished();
      }
    }
  }

  private @Nullable Rescan findRescan(int row) {
    if (rescans != null) {
      for (Rescan rescan : rescans) {
        if (rescan.isPrefix
            ? getTileIndex(row) <= rescan.tileIndex
            : getTileIndex(row) == rescan.tileIndex) {
          return rescan;
        }
      }
    }
    return null;
  }
}
