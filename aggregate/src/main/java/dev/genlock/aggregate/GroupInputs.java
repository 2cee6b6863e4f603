package dev.genlock.aggregate;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** One stored event as each {@link SummaryGroup} of a view sees it. One thread uses it. */
final class GroupInputs {
  /** By group. */
  final Event[] events;

  private final EventInputs inputs;

  /** One for each distinct expression and filter, and a feature that has them. */
  private final Event[] inputEvents;

  private final int[] inputFeatures;

  GroupInputs(ViewAggregator view) {
    inputs = EventInputs.createForStoredRows(view, view.selectAllFeatures());
    Map<Long, Integer> featuresByInput = new LinkedHashMap<>();
    Map<Long, Event> eventsByInput = new LinkedHashMap<>();
    events = new Event[view.groups.length];
    for (int index = 0; index < events.length; index++) {
      SummaryGroup group = view.groups[index];
      Event[] lanes = new Event[group.laneFeatures.length];
      for (int lane = 0; lane < lanes.length; lane++) {
        long input = view.getInputKey(group.laneFeatures[lane]);
        featuresByInput.putIfAbsent(input, group.laneFeatures[lane]);
        lanes[lane] = eventsByInput.computeIfAbsent(input, _ -> new Event());
      }
      events[index] = group.kernel == null ? lanes[0] : new Event().setLanes(lanes);
    }
    inputEvents = eventsByInput.values().toArray(Event[]::new);
    inputFeatures = featuresByInput.values().stream().mapToInt(Integer::intValue).toArray();
  }

  /** Fills {@link #events}, or returns false if {@code row} lacks a derived column. */
  boolean trySelect(EventRows.Row row) {
    if (!trySelectLanes(row)) {
      return false;
    }
    for (Event event : events) {
      event.setIdentity(row);
    }
    return true;
  }

  /** Like {@link #trySelect}, without the identity in {@link #events}. */
  boolean trySelectLanes(EventRows.Row row) {
    if (!inputs.trySelect(row)) {
      return false;
    }
    for (int index = 0; index < inputEvents.length; index++) {
      inputs.fillInput(inputFeatures[index], inputEvents[index]).timeMicros = row.getTimeMicros();
    }
    return true;
  }

  /** Fills {@link #events} with {@code row}, and with failures if it lacks a derived column. */
  void select(EventRows.Row row) {
    if (!trySelect(row)) {
      Arrays.stream(inputEvents).forEach(event -> event.setIdentity(row).setFailed());
      Arrays.stream(events).forEach(event -> event.setIdentity(row));
    }
  }
}
