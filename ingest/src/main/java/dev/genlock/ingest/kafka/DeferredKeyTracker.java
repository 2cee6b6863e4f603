package dev.genlock.ingest.kafka;

import dev.genlock.ingest.format.ChangeEvent.Operation;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Objects;

/**
 * Finds the deletes that do not end their key's row. A table with a deferrable key can give a row
 * the key that another row gives up later in the transaction, so the delete of the old row follows
 * the creation of the new one. Not thread-safe.
 */
final class DeferredKeyTracker {
  private static final int MAX_KEY_COUNT = 50_000;

  /** {@code followsForeignDelete} is set until the record without a value that repeats it. */
  private record CreatedRow(ChangeStep step, boolean followsForeignDelete) {}

  private final LinkedHashMap<ByteBuffer, CreatedRow> createdRows = new LinkedHashMap<>();

  /** Takes the next change of a key, and returns whether it deletes another row than the key's. */
  boolean observeChange(DecodedRow row) {
    ByteBuffer key = ByteBuffer.wrap(row.key());
    CreatedRow created = createdRows.remove(key);
    ChangeStep step = row.change();
    if (step == null) {
      if (created == null || !created.followsForeignDelete()) {
        return false;
      }
      createdRows.put(key, new CreatedRow(created.step(), false));
      return true;
    }
    // After a crash, Kafka Connect sends earlier changes again.
    boolean continuesTransaction =
        created != null
            && Objects.equals(created.step().transactionId(), step.transactionId())
            && created.step().logPosition() <= step.logPosition();
    if (step.operation() == Operation.DELETE) {
      if (created == null
          || !continuesTransaction
          || step.rowHash() == null
          || step.rowHash().equals(created.step().rowHash())) {
        return false;
      }
      createdRows.put(key, new CreatedRow(created.step(), true));
      return true;
    }
    if (step.transactionId() != null
        && (step.operation() == Operation.CREATE || continuesTransaction)) {
      createdRows.put(key, new CreatedRow(step, false));
      if (createdRows.size() > MAX_KEY_COUNT) {
        createdRows.pollFirstEntry();
      }
    }
    return false;
  }
}
