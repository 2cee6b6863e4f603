package dev.genlock.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds consecutive events of the same tiles to one state, and that state to each group of a summary
 * once. Accumulators that differ only in their steps share a lane here. All groups of the view must
 * have kernels. One thread uses it.
 */
final class InsertionBuffer {
  private final SummaryGroup[] groups;
  private final CompositeKernel kernel;
  private final Event event = new Event();
  private final long[] words;

  // By group. Each of its lanes has that index in the buffer's kernel.
  private final int[][] laneIndexes;
  private final WordState[] groupStates;

  /** The times that lie in the same tile of every group as the buffered events. */
  private long startMicros = Long.MAX_VALUE;

  private long endMicros;

  /** {@code inputs} holds the event that {@link #addEvent} adds. */
  InsertionBuffer(ViewAggregator view, GroupInputs inputs) {
    groups = view.groups;
    laneIndexes = new int[groups.length][];
    groupStates = new WordState[groups.length];
    List<List<Object>> identities = new ArrayList<>();
    List<Accumulator> lanes = new ArrayList<>();
    List<Event> laneEvents = new ArrayList<>();
    for (int group = 0; group < groups.length; group++) {
      int[] features = groups[group].laneFeatures;
      laneIndexes[group] = new int[features.length];
      groupStates[group] = (WordState) groups[group].accumulator.createState();
      for (int lane = 0; lane < features.length; lane++) {
        List<Object> identity = view.getStateIdentity(features[lane]);
        if (!identities.contains(identity)) {
          identities.add(identity);
          lanes.add(view.getAggregate(features[lane]).accumulator());
          laneEvents.add(inputs.events[group].lanes[lane]);
        }
        laneIndexes[group][lane] = identities.indexOf(identity);
      }
    }
    kernel = new CompositeKernel(lanes);
    event.setLanes(laneEvents.toArray(Event[]::new));
    words = new long[kernel.wordCount];
  }

  /** Adds the selected event. Until a {@link #flush}, {@code summary} must be the same. */
  void addEvent(ViewSummary summary, long timeMicros) {
    if (timeMicros < startMicros || timeMicros >= endMicros) {
      flush(summary);
      selectTiles(timeMicros);
    }
    kernel.add(words, 0, event);
  }

  void flush(ViewSummary summary) {
    long eventCount = words[0];
    if (eventCount == 0) {
      return;
    }
    for (int group = 0; group < groups.length; group++) {
      WordState state = groupStates[group];
      state.eventCount = eventCount;
      kernel.copyLanes(words, laneIndexes[group], state.words);
      summary.summaries[group].addState(groups[group].accumulator.getTileIndex(startMicros), state);
    }
    Arrays.fill(words, 0);
  }

  private void selectTiles(long timeMicros) {
    startMicros = Long.MIN_VALUE;
    endMicros = Long.MAX_VALUE;
    for (SummaryGroup group : groups) {
      Accumulator accumulator = group.accumulator;
      if (accumulator.stepMicros != 0) {
        long tileEndMicros = accumulator.getTileEndMicros(accumulator.getTileIndex(timeMicros));
        startMicros = Math.max(startMicros, tileEndMicros - accumulator.stepMicros);
        endMicros = Math.min(endMicros, tileEndMicros);
      }
    }
  }
}
