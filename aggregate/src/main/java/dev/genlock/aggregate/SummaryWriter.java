package dev.genlock.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maintains the {@link ViewSummary} of any key of one view. One thread uses it. */
public final class SummaryWriter {
  private static final long DISCARD_INTERVAL_MICROS = 1_000_000;

  private final ViewAggregator view;
  private final SummaryGroup[] groups;
  private final GroupInputs oldInputs;
  private final GroupInputs newInputs;
  private final int accumulatorCount;

  /** Null unless all groups have kernels. */
  private final @Nullable InsertionBuffer buffer;

  public SummaryWriter(ViewAggregator view) {
    this.view = view;
    groups = view.groups;
    oldInputs = new GroupInputs(view);
    newInputs = new GroupInputs(view);
    buffer =
        Arrays.stream(groups).allMatch(group -> group.kernel != null)
            ? new InsertionBuffer(view, newInputs)
            : null;
    accumulatorCount = Arrays.stream(groups).mapToInt(group -> group.laneFeatures.length).sum();
  }

  /** Returns the summary of a key without events. */
  public ViewSummary createSummary() {
    return new ViewSummary(view);
  }

  /** Returns whether {@link ViewReader#readSummary} can add events that a summary lacks. */
  public boolean canOmitEvents() {
    return buffer != null;
  }

  public int getAccumulatorCount() {
    return accumulatorCount;
  }

  /** Returns the time before which {@code summary} ignores events, after {@link #discardTiles}. */
  public long getStartMicros(ViewSummary summary) {
    return Arrays.stream(groups)
        .mapToLong(group -> group.longestWindow.getStartMicros(summary.minReadMicros))
        .min()
        .orElseThrow();
  }

  /** Frees the tiles that only reads before {@code minReadMicros} need, if that is due. */
  public void discardTiles(ViewSummary summary, long minReadMicros) {
    if (minReadMicros - DISCARD_INTERVAL_MICROS > summary.minReadMicros) {
      summary.minReadMicros = minReadMicros;
      for (int index = 0; index < groups.length; index++) {
        summary.summaries[index].discardBefore(
            groups[index].longestWindow.getStartMicros(minReadMicros));
      }
    }
  }

  /**
   * Like {@link #tryReplace} without an old version. A {@link #flushInsertions} for {@code summary}
   * must follow before any other call, unless this one has failed.
   */
  public boolean tryInsert(ViewSummary summary, EventRows.Row row) {
    // Adding a state would restart the repair.
    if (buffer == null || summary.needsRepair()) {
      return tryReplace(summary, null, row);
    } else if (!newInputs.trySelectLanes(row)) {
      buffer.flush(summary);
      return false;
    }
    buffer.addEvent(summary, row.getTimeMicros());
    return true;
  }

  public void flushInsertions(ViewSummary summary) {
    if (buffer != null) {
      buffer.flush(summary);
    }
  }

  /**
   * Replaces one version of an event by another. Null stands for none. It returns false, and leaves
   * {@code summary} unusable, if a version lacks a derived column.
   */
  public boolean tryReplace(
      ViewSummary summary, EventRows.@Nullable Row oldRow, EventRows.@Nullable Row newRow) {
    if ((oldRow != null && !oldInputs.trySelect(oldRow))
        || (newRow != null && !newInputs.trySelect(newRow))) {
      return false;
    }
    for (int index = 0; index < groups.length; index++) {
      if (oldRow != null) {
        // A retraction can cost a rescan.
        if (newRow != null && oldInputs.events[index].hasSameInput(newInputs.events[index])) {
          continue;
        }
        summary.summaries[index].retract(oldInputs.events[index]);
      }
      if (newRow != null) {
        summary.summaries[index].insert(newInputs.events[index]);
      }
    }
    return true;
  }

  /**
   * Returns true if no repair remains, after one slice of it for each accumulator.
   *
   * @param rows exactly the events that {@code summary} has been given
   */
  public boolean repair(ViewSummary summary, EventRows rows, int maxItemCount) {
    boolean isRepaired = true;
    for (int index = 0; index < groups.length; index++) {
      if (summary.summaries[index].needsRepair()) {
        isRepaired &= summary.summaries[index].repair(new Cursor(rows, index), maxItemCount);
      }
    }
    return isRepaired;
  }

  private final class Cursor implements EventCursor {
    private final EventRows rows;
    private final int groupIndex;

    Cursor(EventRows rows, int groupIndex) {
      this.rows = rows;
      this.groupIndex = groupIndex;
    }

    @Override
    public void seekToEnd() {
      rows.seekToEnd();
    }

    @Override
    public void seekBefore(Event position) {
      Value id = position.id;
      rows.seekBefore(
          position.timeMicros, Arrays.copyOfRange(id.bytes, id.offset, id.offset + id.length));
    }

    @Override
    public boolean readPrevious(Event event) {
      if (!rows.moveToPrevious()) {
        return false;
      }
      // Only an event before all windows can lack a column, because no other was accepted.
      oldInputs.select(rows.getRow());
      event.borrowFrom(oldInputs.events[groupIndex]);
      return true;
    }
  }
}
