package dev.genlock.harness.history;

import dev.genlock.core.row.FeatureStatus;
import java.util.List;

/** A call on the one event source of a history, which {@link EventOracle} defines. */
public sealed interface EventCall extends Operation.Call {
  /** A grouping of the source. */
  enum Grouping {
    CUSTOMER,
    ZONE
  }

  /**
   * One version of the event {@code id}, which has one customer and one time.
   *
   * @param tag positive, unique in the history, and the origin of the row's values
   */
  record EventRow(
      long id,
      long customer,
      long zone,
      long eventMicros,
      long createdMicros,
      long tag,
      boolean deleted) {
    long getKey(Grouping grouping) {
      return grouping == Grouping.CUSTOMER ? customer : zone;
    }
  }

  record PushEvents(List<EventRow> rows) implements EventCall {}

  /**
   * A replace load or a rollback, from before it can switch until its outcome is known. No two of
   * them overlap.
   *
   * @param target the data version that it serves
   */
  record SwitchEvents(Snapshot target) implements EventCall {}

  /** A data version. The initial one has no rows, and the least {@code asOfMicros}. */
  record Snapshot(int version, long completeSinceMicros, long asOfMicros, List<EventRow> rows) {}

  /** A checkpoint of the only input. All have the same {@code sinceMicros}. */
  record CheckpointEvents(long sinceMicros, long watermarkMicros) implements EventCall {}

  /** An erasure of a customer's events up to {@code timeMicros}, until no read sees them. */
  record EraseCustomer(long customer, long timeMicros) implements EventCall {}

  /** The only change of the retention, from {@link EventOracle#SHORT_RETENTION} to a longer one. */
  record LengthenRetention() implements EventCall {}

  /** A read of one generation of a grouping's view. It has no rows after a failure. */
  record ReadAggregates(Grouping grouping, int generation, List<AggregateRow> rows)
      implements EventCall {}

  /**
   * The aggregates of one key.
   *
   * @param status STALE, INCOMPLETE, or PRESENT for a row whose features have their own statuses
   * @param tags those of all the events in the window, negated if their customer is erased
   * @param values the text of each feature's value, or else of its status
   */
  record AggregateRow(
      long key, FeatureStatus status, long watermarkMicros, List<Long> tags, List<String> values) {}
}
