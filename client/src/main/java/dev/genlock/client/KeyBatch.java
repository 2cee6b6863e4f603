package dev.genlock.client;

import dev.genlock.client.read.KeyTable;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.LoggedRead;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a read, by vector and key column, and its request fields. A read copies them before
 * it returns, so a batch can be refilled and used again. Not thread-safe.
 */
public final class KeyBatch {
  /** The limit on the vectors of one read. */
  public static final int MAX_VECTOR_COUNT = KeyTable.MAX_VECTOR_COUNT;

  final KeyTable table;

  KeyBatch(KeyTable table) {
    this.table = table;
  }

  public int getVectorCount() {
    return table.getVectorCount();
  }

  /** Sets a key. A string column takes the decimal text of {@code value}. */
  public KeyBatch setLong(int vectorIndex, int columnIndex, long value) {
    table.setLong(vectorIndex, columnIndex, value);
    return this;
  }

  /** Sets one key column of every vector. */
  public KeyBatch setLongs(int columnIndex, long[] values) {
    table.setLongs(columnIndex, values);
    return this;
  }

  /** Sets a key. An int64 column takes decimal text. */
  public KeyBatch setString(int vectorIndex, int columnIndex, String value) {
    return set(vectorIndex, columnIndex, value);
  }

  /** Sets a key from a number or text. A value that does not convert exactly is refused. */
  public KeyBatch set(int vectorIndex, int columnIndex, @Nullable Object value) {
    table.set(vectorIndex, columnIndex, value);
    return this;
  }

  /** Sets one of {@link FeatureReader#getRequestFields} for every vector. */
  public KeyBatch setRequestField(String name, @Nullable Object value) {
    table.setRequestField(0, getVectorCount(), name, value);
    return this;
  }

  /**
   * Sets a request field of one vector, from a value that a written row could hold, or its text.
   */
  public KeyBatch setRequestField(int vectorIndex, String name, @Nullable Object value) {
    table.setRequestField(vectorIndex, vectorIndex + 1, name, value);
    return this;
  }

  /** Returns a request field in the form of {@link FeatureVector#getValue}. */
  public @Nullable Object getRequestField(int vectorIndex, String name) {
    return table.getRequestField(vectorIndex, name);
  }

  /** Keeps the reads of this batch out of the deployment's last read, statistics, watch and log. */
  public KeyBatch markDiagnostic() {
    table.isDiagnostic = true;
    return this;
  }

  /**
   * Names reads of these keys in the deployment's feature log. Reads with equal ids are all logged
   * or all not, in every process.
   */
  public KeyBatch setRequestId(@Nullable String requestId) {
    if (requestId != null
        && (requestId.isEmpty() || requestId.length() > LoggedRead.MAX_REQUEST_ID_LENGTH)) {
      throw GenlockException.invalidArgument(
          "request_id has %d characters; expected 1 to %d"
              .formatted(requestId.length(), LoggedRead.MAX_REQUEST_ID_LENGTH));
    }
    table.requestId = requestId;
    return this;
  }

  /** Returns a key in its column's type: a Long or a String. */
  public Object getValue(int vectorIndex, int columnIndex) {
    return table.getValue(vectorIndex, columnIndex);
  }
}
