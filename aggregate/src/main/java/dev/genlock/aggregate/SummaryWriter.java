package dev.genlock.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maintains the {@link ViewSummary} of any key of one view. One thread uses it. */
public final class SummaryWriter {
  private static final long DISCARD_INTERVAL_MICROS = 1_000_000;

  private final ViewAggregator view;
  private final int[] features;
  private final EventInputs oldInputs;
  private final EventInputs newInputs;
  private final Event oldEvent = new Event();
  private final Event newEvent = new Event();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long loadSum;

  public SummaryWriter(ViewAggregator view) {
    this.view = view;
    features = view.accumulatorFeatures;
    oldInputs = EventInputs.createForStoredRows(view, view.selectAllFeatures());
    newInputs = EventInputs.createForStoredRows(view, view.selectAllFeatures());
  }

  /** Returns the summary of a key without events. */
  public ViewSummary createSummary() {
    return new ViewSummary(view);
  }

  public int getAccumulatorCount() {
    return features.length;
  }

  /** Returns the time before which {@code summary} ignores events, after {@link #discardTiles}. */
  public long getStartMicros(ViewSummary summary) {
    return Arrays.stream(features)
        .mapToLong(
            feature -> view.getAggregate(feature).window().getStartMicros(summary.minReadMicros))
        .min()
        .orElseThrow();
  }

  /** Frees the tiles that only reads before {@code minReadMicros} need, if that is due. */
  public void discardTiles(ViewSummary summary, long minReadMicros) {
    if (minReadMicros - DISCARD_INTERVAL_MICROS > summary.minReadMicros) {
      summary.minReadMicros = minReadMicros;
      for (int index = 0; index < features.length; index++) {
        summary.summaries[index].discardBefore(
            view.getAggregate(features[index]).window().getStartMicros(minReadMicros));
      }
    }
  }

  /**
   * Replaces one version of an event by another. Null stands for none. It returns false, and leaves
   * {@code summary} unusable, if a version lacks a derived column.
   */
  public boolean tryReplace(
      ViewSummary summary, EventRows.@Nullable Row oldRow, EventRows.@Nullable Row newRow) {
    if ((oldRow != null && !oldInputs.trySelect(oldRow, oldEvent))
        || (newRow != null && !newInputs.trySelect(newRow, newEvent))) {
      return false;
    }
    loadSum = summary.prefetch();
    for (int index = 0; index < features.length; index++) {
      if (newRow != null) {
        newInputs.fillInput(features[index], newEvent);
      }
      if (oldRow != null) {
        oldInputs.fillInput(features[index], oldEvent);
        // A retraction can cost a rescan.
        if (newRow != null && oldEvent.hasSameInput(newEvent)) {
          continue;
        }
        summary.summaries[index].retract(oldEvent);
      }
      if (newRow != null) {
        summary.summaries[index].insert(newEvent);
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
    for (int index = 0; index < features.length; index++) {
      if (summary.summaries[index].needsRepair()) {
        isRepaired &=
            summary.summaries[index].repair(new Cursor(rows, features[index]), maxItemCount);
      }
    }
    return isRepaired;
  }

  private final class Cursor implements EventCursor {
    private final EventRows rows;
    private final int feature;

    Cursor(EventRows rows, int feature) {
      this.rows = rows;
      this.feature = feature;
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
      if (oldInputs.trySelect(rows.getRow(), event)) {
        oldInputs.fillInput(feature, event);
      } else {
        event.setFailed();
      }
      return true;
    }
  }
}
