package dev.genlock.ingest.kafka;

import dev.genlock.ingest.format.ChangeEvent;
import dev.genlock.ingest.format.ChangeEvent.Operation;
import dev.genlock.ingest.format.RecordParser;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is needed of a {@link ChangeEvent} once its row is encoded.
 *
 * @param isDatedBySnapshot whether its event time is when a snapshot read the row
 * @param rowHash of the new row, or of the one that a delete removed; null if that is unknown
 */
record ChangeStep(
    Operation operation,
    boolean startsSnapshot,
    boolean isDatedBySnapshot,
    @Nullable Long transactionId,
    long logPosition,
    @Nullable Integer rowHash) {
  /** {@code fields} are those of the new row as they were parsed. */
  static ChangeStep create(
      ChangeEvent change, Map<String, @Nullable Object> fields, String timestampField) {
    Map<String, @Nullable Object> row = fields;
    if (change.operation() == Operation.DELETE) {
      row = SubstitutionCheck.provesFullIdentity(change) ? change.oldRow() : null;
    }
    return new ChangeStep(
        change.operation(),
        change.startsSnapshot(),
        change.operation() == Operation.SNAPSHOT
            && change.hasCommitTime()
            && timestampField.equals(RecordParser.COMMIT_TIME_FIELD),
        change.transactionId(),
        change.logPosition(),
        row == null ? null : hashRow(row));
  }

  private static int hashRow(Map<String, @Nullable Object> row) {
    int hash = 0;
    for (Map.Entry<String, @Nullable Object> field : row.entrySet()) {
      if (!field.getKey().equals(RecordParser.COMMIT_TIME_FIELD)) {
        hash += (2 * field.getKey().hashCode() + 1) * hashValue(field.getValue());
      }
    }
    return hash;
  }

  private static int hashValue(@Nullable Object value) {
    return switch (value) {
      case null -> Integer.MIN_VALUE;
      case byte[] bytes -> Arrays.hashCode(bytes);
      case List<?> elements -> elements.stream().map(ChangeStep::hashValue).toList().hashCode();
      default -> value.hashCode();
    };
  }
}
