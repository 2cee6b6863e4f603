package dev.genlock.client.read;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.KeyCodec;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a read, by vector and key column, in the types of their columns, and its request
 * fields.
 */
public final class KeyTable {
  /** The limit on the vectors of one read. */
  public static final int MAX_VECTOR_COUNT = 65_536;

  private static final byte[][] NO_VALUES = new byte[0][];

  final ReadPlan plan;
  private final int vectorCount;
  private final int columnCount;
  private final long[] longs;
  private final @Nullable String[] strings;
  private final boolean[] assigned;

  /** By request field, then by vector: the encoded value. Vectors may share one. */
  private final byte[][] requestValues;

  public boolean isDiagnostic;

  /** Names the read in the feature log. */
  public @Nullable String requestId;

  public KeyTable(ReadPlan plan, int vectorCount) {
    if (vectorCount < 0 || vectorCount > MAX_VECTOR_COUNT) {
      throw GenlockException.limitExceeded(
          "a read has " + vectorCount + " vectors; the limit is " + MAX_VECTOR_COUNT);
    }
    this.plan = plan;
    this.vectorCount = vectorCount;
    columnCount = plan.keyColumns.size();
    longs = new long[vectorCount * columnCount];
    strings = new String[longs.length];
    assigned = new boolean[longs.length];
    requestValues =
        plan.requestCodecs.length == 0
            ? NO_VALUES
            : new byte[plan.requestCodecs.length * vectorCount][];
  }

  public int getVectorCount() {
    return vectorCount;
  }

  public void setLong(int vectorIndex, int columnIndex, long value) {
    if (!plan.int64Columns[columnIndex]) {
      set(vectorIndex, columnIndex, value);
      return;
    }
    int index = getIndex(vectorIndex, columnIndex);
    longs[index] = value;
    assigned[index] = true;
  }

  public void setLongs(int columnIndex, long[] values) {
    if (values.length != vectorCount) {
      throw GenlockException.invalidArgument(
          "key %s has %d values, but the batch has %d vectors"
              .formatted(plan.keyColumns.get(columnIndex).name(), values.length, vectorCount));
    }
    for (int i = 0; i < vectorCount; i++) {
      setLong(i, columnIndex, values[i]);
    }
  }

  public void set(int vectorIndex, int columnIndex, @Nullable Object value) {
    boolean int64 = plan.int64Columns[columnIndex];
    int index = getIndex(vectorIndex, columnIndex);
    if (int64 && value instanceof Long number) {
      longs[index] = number;
    } else if (!int64 && value instanceof String text) {
      strings[index] = text;
    } else {
      KeyCodec codec = plan.columnCodecs[columnIndex];
      byte[] key = codec.encodeParts(new Object[] {value});
      set(vectorIndex, columnIndex, codec.decode(key, 0, key.length).get(0));
    }
    assigned[index] = true;
  }

  /** Sets a request field of the vectors from {@code firstIndex} to {@code endIndex}, exclusive. */
  public void setRequestField(int firstIndex, int endIndex, String name, @Nullable Object value) {
    Objects.checkFromToIndex(firstIndex, endIndex, vectorCount);
    int field = plan.getRequestFieldIndex(name);
    int start = field * vectorCount;
    // In a read of no vectors, a gateway cannot tell an empty column from a shared empty list.
    if (firstIndex < endIndex) {
      Arrays.fill(
          requestValues,
          start + firstIndex,
          start + endIndex,
          plan.requestCodecs[field].encodeValue(value));
    }
  }

  public @Nullable Object getRequestField(int vectorIndex, String name) {
    int field = plan.getRequestFieldIndex(name);
    return plan.requestCodecs[field]
        .getLayout()
        .getValue(
            getRequestValue(field * vectorCount + Objects.checkIndex(vectorIndex, vectorCount)),
            0,
            0);
  }

  /** Returns a copy of the request fields, or throws unless all are set. */
  byte[][] copyRequestValues() {
    if (requestValues.length == 0) {
      return NO_VALUES;
    }
    byte[][] copy = new byte[requestValues.length][];
    Arrays.setAll(copy, this::getRequestValue);
    return copy;
  }

  private byte[] getRequestValue(int index) {
    if (requestValues[index] == null) {
      throw GenlockException.invalidArgument(
          "request field %s of vector %d is missing; pass null if it has no value"
              .formatted(plan.requestFields.get(index / vectorCount).name(), index % vectorCount));
    }
    return requestValues[index];
  }

  long getLong(int vectorIndex, int columnIndex) {
    return longs[getAssignedIndex(vectorIndex, columnIndex)];
  }

  public Object getValue(int vectorIndex, int columnIndex) {
    int index = getAssignedIndex(vectorIndex, columnIndex);
    return plan.int64Columns[columnIndex]
        ? (Object) longs[index]
        : Objects.requireNonNull(strings[index]);
  }

  /** Returns whether a key equals that of the previous vector, which must be set. */
  boolean equalsPreviousKey(int vectorIndex, int columnIndex) {
    int index = getAssignedIndex(vectorIndex, columnIndex);
    return plan.int64Columns[columnIndex]
        ? longs[index] == longs[index - columnCount]
        : Objects.equals(strings[index], strings[index - columnCount]);
  }

  private int getIndex(int vectorIndex, int columnIndex) {
    return Objects.checkIndex(vectorIndex, vectorCount) * columnCount + columnIndex;
  }

  private int getAssignedIndex(int vectorIndex, int columnIndex) {
    int index = vectorIndex * columnCount + columnIndex;
    if (!assigned[index]) {
      throw GenlockException.invalidArgument(
          "key %s of vector %d is not set"
              .formatted(plan.keyColumns.get(columnIndex).name(), vectorIndex));
    }
    return index;
  }
}
