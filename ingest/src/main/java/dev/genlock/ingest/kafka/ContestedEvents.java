package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.ingest.kafka.RecordStopException.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of events that the first grouping serves, but a later one could not save, because it
 * holds another event or a retraction under their time and id. An unread record of another
 * partition usually resolves that, as when an event has moved. So they are written again until they
 * are saved or superseded, and no checkpoint passes them. If they are too many to keep, they are
 * read again once the rest of the topic is saved. Not thread-safe.
 */
final class ContestedEvents {
  private static final Logger LOG = LoggerFactory.getLogger(ContestedEvents.class);
  private static final int MAX_RECORD_COUNT = 100_000;
  private static final String PROBLEM =
      "a grouping after the first holds the event of another key, or a retraction that is not"
          + " older than this record, under the same time and %s. If the event has moved, send the"
          + " retraction of the old one, and then the new one again with a later timestamp or _created_time."
          + " Otherwise retract this event, then send the other one again with a later timestamp or"
          + " _created_time than that retraction, and give this one an id that is unique in the"
          + " source.";

  private final IngestContext context;

  /** Those that precede {@code waitingState}. */
  private List<PositionedRecord> earlierRecords = List.of();

  private List<PositionedRecord> laterRecords = new ArrayList<>();
  private @Nullable KafkaResumeState safeState;
  private @Nullable KafkaResumeState waitingState;
  private long waitingSinceMicros;

  /** When this pass, or the one whose records it reads again, discarded them. */
  private long discardMicros;

  private boolean hasDiscardedRecords;
  private boolean needsReread;

  /** {@code previous} belongs to the previous pass of this process, if any. */
  ContestedEvents(IngestContext context, @Nullable ContestedEvents previous) {
    this.context = context;
    discardMicros =
        previous != null && previous.needsReread ? previous.discardMicros : Long.MIN_VALUE;
  }

  /** Returns whether a new pass must start from the safe state. */
  boolean needsReread() {
    return needsReread;
  }

  /**
   * Throws {@link RecordStopException} if the records that were read again still exceed the limit,
   * although the topic's retractions are saved.
   */
  void addRecords(List<PositionedRecord> records) {
    if (hasDiscardedRecords) {
      return;
    }
    laterRecords.addAll(records);
    if (earlierRecords.size() + laterRecords.size() <= MAX_RECORD_COUNT) {
      return;
    }
    if (Objects.requireNonNull(safeState).interval().watermarkMicros() < discardMicros) {
      PositionedRecord record = records.getFirst();
      throw new RecordStopException(
          context.settings().topic(),
          record.partition(),
          record.offset(),
          ("for over %d records, %s Then start the node again. If ids are unique only for each key, correct the producer, start a"
                  + " new --writer with --start-from, and load the earlier events with --mode replace.")
              .formatted(MAX_RECORD_COUNT, describeProblem()),
          Progress.NONE);
    }
    LOG.warn(
        "Over {} events of topic {} wait for a retraction, so they will be read again",
        MAX_RECORD_COUNT,
        context.settings().topic());
    hasDiscardedRecords = true;
    discardMicros = context.getClusterMicros();
    earlierRecords = List.of();
    laterRecords = new ArrayList<>();
  }

  /** {@code writeRecords} returns those of its records that are still contested. */
  void retryRecords(UnaryOperator<List<PositionedRecord>> writeRecords) {
    earlierRecords = writeRecords.apply(earlierRecords);
    laterRecords = new ArrayList<>(writeRecords.apply(laterRecords));
  }

  /**
   * Returns the latest state that no contested record precedes. The first {@code state} must
   * precede all records.
   */
  KafkaResumeState selectSafeState(KafkaResumeState state) {
    if (hasDiscardedRecords) {
      needsReread = state.interval().watermarkMicros() > discardMicros;
    } else if (earlierRecords.isEmpty() && laterRecords.isEmpty()) {
      safeState = state;
      waitingState = null;
    } else if (earlierRecords.isEmpty()) {
      safeState = waitingState == null ? safeState : waitingState;
      waitingState = state;
      waitingSinceMicros = context.getClusterMicros();
      earlierRecords = laterRecords;
      laterRecords = new ArrayList<>();
    } else if (state.interval().watermarkMicros() > waitingSinceMicros) {
      // The whole topic has been read since, so no resolving record was waiting in it.
      waitingSinceMicros = Long.MAX_VALUE;
      PositionedRecord record = earlierRecords.getFirst();
      LOG.error(
          "The watermark stays before {}, because {}",
          RecordStopException.formatPosition(
              context.settings().topic(), record.partition(), record.offset()),
          describeProblem());
    }
    return Objects.requireNonNull(safeState);
  }

  private String describeProblem() {
    SourceDefinition source = context.source().definition();
    return PROBLEM.formatted(source.requireEvents().idField());
  }
}
