package dev.genlock.aggregate;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/**
 * The aggregate of a set of events. Adding and merging commute, so the result does not depend on
 * their order. An instance reuses its memory after {@link #clear}.
 */
abstract class State {
  final Accumulator accumulator;

  /** The number of events that were not skipped. */
  long eventCount;

  /** Whether every window that includes these events fails. The inputs then mean nothing. */
  boolean hasError;

  State(Accumulator accumulator) {
    this.accumulator = accumulator;
  }

  final void clear() {
    eventCount = 0;
    hasError = false;
    clearInputs();
  }

  final void add(Event event) {
    if (!event.isSkipped) {
      eventCount++;
      if (accumulator.isValid(event)) {
        addInput(event);
      } else {
        hasError = true;
      }
    }
  }

  /** Adds the column of {@code batch}, or returns false if its events must be added singly. */
  boolean tryAddColumn(InputBatch batch) {
    return false;
  }

  final void merge(TileState tile) {
    accumulator.checkSame(tile.state.accumulator);
    eventCount += tile.state.eventCount;
    if (tile.state.hasError) {
      hasError = true;
    } else {
      mergeInputs(tile.state, tile.getTileIndex());
    }
  }

  /** Merges the rollups of {@code cursor} from {@code minTileIndex} to {@code maxTileIndex}. */
  final void mergeRollups(EventCursor cursor, long minTileIndex, long maxTileIndex) {
    for (TileState tile = cursor.findRollup(maxTileIndex);
        tile != null && tile.getTileIndex() >= minTileIndex;
        tile = cursor.findRollup(tile.getTileIndex() - 1)) {
      merge(tile);
    }
  }

  final void finish(long readMicros, AggregateResult result) {
    if (hasError) {
      result.setError();
    } else {
      finishInputs(readMicros, result);
    }
  }

  /**
   * Returns true if it removed the valid input of {@code event}, which was added before. After
   * false, the state is undefined, and must be computed from the remaining events.
   */
  boolean subtractInput(Event event) {
    return false;
  }

  abstract void clearInputs();

  /**
   * Adds the valid input of {@code event}. The events and rollups of a tile must be consecutive.
   */
  abstract void addInput(Event event);

  /** Merges {@code source}, which has this class and only events of the tile {@code tileIndex}. */
  abstract void mergeInputs(State source, long tileIndex);

  abstract void finishInputs(long readMicros, AggregateResult result);

  /** Writes the same bytes for the same set of events. */
  abstract void writeInputs(ByteArrayOutputStream output);

  /** Fills this empty state with the output of {@link #writeInputs}. */
  abstract void readInputs(ByteBuffer input, long tileIndex);
}
