package dev.genlock.aggregate;

import java.util.ArrayList;
import java.util.List;

/** The summary of {@code first}: the first event of each tile, which is also that of its suffix. */
final class FirstSummary extends RescanSummary {
  private final List<State> states = new ArrayList<>();

  FirstSummary(Accumulator accumulator) {
    super(accumulator, 0);
  }

  @Override
  public long estimateByteCount() {
    return super.estimateByteCount() + states.size() * (3L * OBJECT_BYTES + maxInputLength);
  }

  @Override
  void addToState(int row, Event event) {
    states.get(row).addInput(event);
  }

  @Override
  boolean subtractFromState(int row, Event event) {
    return states.get(row).subtractInput(event);
  }

  @Override
  void mergeInputs(int row, State rollup) {
    states.get(row).mergeInputs(rollup, getTileIndex(row));
  }

  @Override
  void replaceState(int row, State state) {
    states.set(row, state);
  }

  @Override
  void onRowInserted(int row) {
    states.add(row, accumulator.createState());
  }

  @Override
  void onRowsRemoved(int startRow, int endRow) {
    states.subList(startRow, endRow).clear();
  }

  @Override
  void finishSuffix(int row, Window window, long readMicros, AggregateResult result) {
    if (row < rowCount) {
      states.get(row).finishInputs(readMicros, result);
    } else {
      result.setNull();
    }
  }
}
