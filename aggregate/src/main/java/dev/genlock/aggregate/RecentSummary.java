package dev.genlock.aggregate;

/**
 * The summary of {@code last}, {@code last_n} and {@code last_distinct}: one list for all tiles,
 * which a read truncates at its window's start.
 */
final class RecentSummary extends RescanSummary {
  private ListState list;

  RecentSummary(Accumulator accumulator) {
    super(accumulator, 0);
    list = new ListState(accumulator);
  }

  @Override
  public long estimateByteCount() {
    return super.estimateByteCount() + accumulator.limit * (2L * OBJECT_BYTES + maxInputLength);
  }

  @Override
  long getStateTileIndex(int row) {
    return ALL_TILES;
  }

  @Override
  void addToState(int row, Event event) {
    list.addInput(event);
  }

  @Override
  boolean subtractFromState(int row, Event event) {
    return list.subtractInput(event);
  }

  @Override
  void mergeInputs(int row, State rollup) {
    list.mergeInputs(rollup, getTileIndex(row));
  }

  @Override
  void replaceState(int row, State state) {
    list = (ListState) state;
  }

  @Override
  void finishSuffix(int row, Window window, long readMicros, AggregateResult result) {
    list.finishFrom(window.getStartMicros(readMicros), result);
  }
}
