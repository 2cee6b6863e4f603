package dev.genlock.ingest.format;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a change event states besides its row.
 *
 * @param oldRow the declared fields before the change, or null. Unless the table has {@code REPLICA
 *     IDENTITY FULL}, only those of its identity are real.
 * @param columns the schemas of the row's fields, as far as the event has them
 * @param startsSnapshot whether it is the first row that a snapshot has read from its table
 * @param hasCommitTime whether the event gave the row its field {@code commit_time}
 * @param keepsNulls whether the event shows that its converter replaces no null by a default
 * @param transactionId null if the event has none
 * @param logPosition the position in the database's log, or 0
 */
public record ChangeEvent(
    Operation operation,
    @Nullable Map<String, @Nullable Object> oldRow,
    Map<String, ColumnSchema> columns,
    boolean startsSnapshot,
    boolean hasCommitTime,
    boolean keepsNulls,
    @Nullable Long transactionId,
    long logPosition) {
  public enum Operation {
    SNAPSHOT,
    CREATE,
    UPDATE,
    DELETE,
    /** A flattened event that is no delete. */
    UNKNOWN
  }
}
