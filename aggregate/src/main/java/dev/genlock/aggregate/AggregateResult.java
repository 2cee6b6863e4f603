package dev.genlock.aggregate;

import dev.genlock.core.row.FeatureStatus;
import java.util.Arrays;
import java.util.Objects;

/**
 * The reusable output of a read: a status and its values, of {@link Accumulator#getResultType}. A
 * scalar is the value at index 0. Each reading thread has its own instance.
 */
public final class AggregateResult {
  /** Temporary words of the read that fills this result, which must not write to a summary. */
  final long[] stateWords = new long[CompositeKernel.MAX_WORD_COUNT];

  final long[] laneWords = new long[WordKernel.MAX_WORD_COUNT];

  final long[] productWords = new long[WideMath.MAX_WORD_COUNT];

  private final long[] codes = new long[Accumulator.MAX_LIMIT];
  private final int[] byteOffsets = new int[Accumulator.MAX_LIMIT + 1];
  private byte[] bytes = {};
  private int valueCount;

  /** Not an enum reference, whose every store would pass the collector's write barrier. */
  private boolean isNull = true;

  private boolean isError;

  /** Returns {@code PRESENT}, {@code NULL} or {@code TRANSFORM_ERROR}. */
  public FeatureStatus getStatus() {
    if (isError) {
      return FeatureStatus.TRANSFORM_ERROR;
    }
    return isNull ? FeatureStatus.NULL : FeatureStatus.PRESENT;
  }

  /** Returns 1 for a present scalar, the size of a present list, and otherwise 0. */
  public int getValueCount() {
    return valueCount;
  }

  /** Returns the integer, timestamp or bool (0 or 1) at {@code index}. */
  public long getLong(int index) {
    return codes[Objects.checkIndex(index, valueCount)];
  }

  public double getDouble(int index) {
    return Value.decodeDouble(getLong(index));
  }

  /** Returns the array that holds all string and bytes values until the next read. */
  public byte[] getByteArray() {
    return bytes;
  }

  public int getByteOffset(int index) {
    return byteOffsets[Objects.checkIndex(index, valueCount)];
  }

  public int getByteLength(int index) {
    return byteOffsets[index + 1] - getByteOffset(index);
  }

  void setNull() {
    reset(true, false);
  }

  void setError() {
    reset(false, true);
  }

  void setEmptyList() {
    reset(false, false);
  }

  /** Sets an integer, or the {@link Value#code} of another fixed-width value. */
  void setCode(long code) {
    setEmptyList();
    codes[0] = code;
    valueCount = 1;
  }

  void setDouble(double value) {
    setCode(Value.encodeDouble(value));
  }

  void appendValue(Value value) {
    int start = byteOffsets[valueCount];
    int length = value.length;
    if (length > 0) {
      if (bytes.length < start + length) {
        bytes = Arrays.copyOf(bytes, 2 * (start + length));
      }
      System.arraycopy(value.bytes, value.offset, bytes, start, length);
    }
    codes[valueCount++] = value.code;
    byteOffsets[valueCount] = start + length;
  }

  private void reset(boolean isNull, boolean isError) {
    this.isNull = isNull;
    this.isError = isError;
    valueCount = 0;
  }
}
