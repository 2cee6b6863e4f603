package dev.genlock.registry.catalog.continuity;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Relates the writers of a source generation to a writer of a newer one that adds columns, and so
 * feeds it too. See journal/added-columns.md.
 */
record Handover(Collection<WriterState> writers, WriterState feeder) {

  /** Returns whether the generation's own writers still deliver all that the feeder should. */
  boolean isFeederRedundant(Predicate<WriterState> isCurrent) {
    Predicate<WriterState> isRunning = isCurrent.and(WriterState::open);
    return writers.stream().filter(isRunning).anyMatch(this::hasSameInput)
        || (feeder.checkpoint() == null
            && !writers.isEmpty()
            && writers.stream().allMatch(isRunning));
  }

  /** Returns a partition's furthest writer if it has not reached the feeder's start, or null. */
  @Nullable WriterState findWriterBeforeStart() {
    for (Map.Entry<String, Long> start : feeder.getStartPositions().entrySet()) {
      WriterState furthest =
          writers.stream()
              .filter(writer -> writer.getPositions().containsKey(start.getKey()))
              .max(Comparator.comparingLong(writer -> getPosition(writer, start.getKey())))
              .orElse(null);
      if (furthest != null && getPosition(furthest, start.getKey()) < start.getValue()) {
        return furthest;
      }
    }
    return null;
  }

  private static long getPosition(WriterState writer, String partition) {
    return writer.getPositions().getOrDefault(partition, 0L);
  }

  /** Only a writer with start positions is known to give its partitions unique names. */
  private boolean hasSameInput(WriterState older) {
    return feeder.name().equals(older.name())
        || (!feeder.getStartPositions().isEmpty()
            && older.getPositions().keySet().containsAll(feeder.getPositions().keySet()));
  }
}
