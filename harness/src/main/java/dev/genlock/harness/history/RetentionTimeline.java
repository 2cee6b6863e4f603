package dev.genlock.harness.history;

import java.util.ArrayList;
import java.util.List;

/** Bounds the retention floor of one source generation: the event time below which rows expire. */
final class RetentionTimeline {
  /** A store node acts on an outdated image for at most this long (P5). */
  private static final long PROPAGATION_MICROS = 5_000_000;

  private final long errorMicros;
  private final List<Operation> changes = new ArrayList<>();

  /** The changes before this index may have left no floor. */
  private int firstFloorIndex;

  RetentionTimeline(History history) {
    errorMicros = history.getClusterTimeErrorMicros();
  }

  /** Adds a successful {@link DataCall.SetRetention}. These do not overlap, and come in order. */
  void addChange(Operation change) {
    // An apply that keeps the retention is no change.
    if (changes.isEmpty() || !changes.getLast().call().equals(change.call())) {
      changes.add(change);
    }
  }

  /**
   * Adds {@code load}, which began before the source's first write. If its as-of time may precede a
   * floor that was kept when the retention was lengthened, the kept floors no longer apply.
   */
  void addFirstLoad(DataCall.Replace load) {
    boolean mayPrecedeFloor = false;
    for (int index = firstFloorIndex + 1; index < changes.size(); index++) {
      Operation change = changes.get(index);
      if (change.invokeNanos() < load.stagedNanos()
          && getKeptFloorMicros(index) != Long.MIN_VALUE) {
        long latestMicros =
            Math.min(change.completeNanos(), load.stagedNanos()) / 1000 + errorMicros;
        mayPrecedeFloor |= load.asOfMicros() < getFloorMicros(index - 1, latestMicros);
        if (mayPrecedeFloor) {
          firstFloorIndex = index;
        }
      }
    }
  }

  /** Returns the time from which every node acts on {@code change}. */
  static long getPropagatedNanos(Operation change) {
    return change.completeNanos() + PROPAGATION_MICROS * 1000;
  }

  List<Operation> getChanges() {
    return changes;
  }

  /**
   * Returns the floor below which rows may have been removed up to {@code timeNanos}. It stops
   * rising when a longer retention is acknowledged.
   */
  long getRemovalFloorMicros(long timeNanos) {
    return getHighestFloorMicros(timeNanos, 0, 0);
  }

  /** Returns the floor below which a node may remove rows at {@code timeNanos}. */
  long getCurrentFloorMicros(long timeNanos) {
    int firstIndex = 0;
    while (firstIndex + 1 < changes.size()
        && getPropagatedNanos(changes.get(firstIndex + 1)) < timeNanos) {
      firstIndex++;
    }
    return getHighestFloorMicros(timeNanos, 0, firstIndex);
  }

  /** Returns the floor below which a node may ignore writes at {@code timeNanos}. */
  long getHighestFloorMicros(long timeNanos) {
    return getHighestFloorMicros(timeNanos, PROPAGATION_MICROS, 0);
  }

  private long getHighestFloorMicros(long timeNanos, long propagationMicros, int firstIndex) {
    long floorMicros = Long.MIN_VALUE;
    for (int index = firstIndex; index < changes.size(); index++) {
      long endMicros = timeNanos / 1000;
      if (index + 1 < changes.size()) {
        long lastMicros = changes.get(index + 1).completeNanos() / 1000 + propagationMicros;
        endMicros = Math.min(endMicros, lastMicros);
      }
      if (changes.get(index).invokeNanos() <= timeNanos) {
        floorMicros = Math.max(floorMicros, getFloorMicros(index, endMicros + errorMicros));
      }
    }
    return floorMicros;
  }

  /** Returns the floor that every node has reached at {@code timeNanos}. */
  long getLowestFloorMicros(long timeNanos) {
    long floorMicros = Long.MIN_VALUE;
    for (int index = firstFloorIndex; index < changes.size(); index++) {
      long endMicros = timeNanos / 1000;
      if (index + 1 < changes.size()) {
        endMicros = Math.min(endMicros, changes.get(index + 1).invokeNanos() / 1000);
      }
      // The first retention is part of the generation's first image.
      long knownMicros =
          changes.get(index).completeNanos() / 1000 + (index == 0 ? 0 : PROPAGATION_MICROS);
      if (knownMicros <= timeNanos / 1000) {
        floorMicros = Math.max(floorMicros, getFloorMicros(index, endMicros - errorMicros));
      }
    }
    return floorMicros;
  }

  /**
   * Returns a time before which writes had expired when a longer retention was acknowledged, up to
   * {@code timeNanos}.
   */
  long getLengthenedFloorMicros(long timeNanos) {
    long floorMicros = Long.MIN_VALUE;
    for (int index = firstFloorIndex + 1; index < changes.size(); index++) {
      if (changes.get(index).completeNanos() < timeNanos) {
        floorMicros = Math.max(floorMicros, getKeptFloorMicros(index));
      }
    }
    return floorMicros;
  }

  /** Returns a lower bound of the floor that a change keeps, if it lengthens the retention. */
  private long getKeptFloorMicros(int changeIndex) {
    long changeMicros = changes.get(changeIndex).invokeNanos() / 1000 - errorMicros;
    long previousFloorMicros = getFloorMicros(changeIndex - 1, changeMicros);
    return getFloorMicros(changeIndex, changeMicros) < previousFloorMicros
        ? previousFloorMicros
        : Long.MIN_VALUE;
  }

  private long getFloorMicros(int changeIndex, long clusterTimeMicros) {
    Long retentionMicros =
        ((DataCall.SetRetention) changes.get(changeIndex).call()).retentionMicros();
    return retentionMicros == null ? Long.MIN_VALUE : clusterTimeMicros - retentionMicros;
  }
}
