package dev.genlock.aggregate;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowWriter;
import java.util.Arrays;

/**
 * Sets the columns of a generation row from results. A value that does not fit its declared type,
 * its declared length or the row is a {@code TRANSFORM_ERROR}. Not thread-safe.
 */
public final class ResultWriter {
  private final RowWriter row;
  private byte[] list = new byte[0];

  public ResultWriter(RowWriter row) {
    this.row = row;
  }

  /** Sets {@code column}, whose feature is {@code aggregate}, of the row that has been begun. */
  public void writeResult(int column, Aggregate aggregate, AggregateResult result) {
    FeatureStatus status = result.getStatus();
    if (status != FeatureStatus.PRESENT) {
      row.setMissing(column, status);
      return;
    }
    ValueType type = row.getLayout().getType(column);
    switch (type) {
      case INT64, TIMESTAMP -> row.setLong(column, result.getLong(0));
      case FLOAT64 -> row.setDouble(column, getNumber(aggregate, result));
      case BOOL -> row.setBoolean(column, result.getLong(0) != 0);
      case INT32 -> writeInt(column, result.getLong(0));
      case FLOAT32 -> writeFloat(column, getNumber(aggregate, result));
      default -> writeBytes(column, type, aggregate, result);
    }
  }

  private static double getNumber(Aggregate aggregate, AggregateResult result) {
    return aggregate.accumulator().hasIntegerResult()
        ? (double) result.getLong(0)
        : result.getDouble(0);
  }

  private void writeInt(int column, long value) {
    if (value == (int) value) {
      row.setInt(column, (int) value);
    } else {
      row.setError(column);
    }
  }

  private void writeFloat(int column, double value) {
    if (Float.isInfinite((float) value) && Double.isFinite(value)) {
      row.setError(column);
    } else {
      row.setFloat(column, (float) value);
    }
  }

  private void writeBytes(int column, ValueType type, Aggregate aggregate, AggregateResult result) {
    try {
      if (aggregate.accumulator().function.returnsList()) {
        int length = encodeList(type.getElementType(), result);
        row.setEncodedValue(column, list, 0, length);
      } else {
        row.setEncodedValue(
            column, result.getByteArray(), result.getByteOffset(0), result.getByteLength(0));
      }
    } catch (GenlockException e) {
      row.setError(column);
    }
  }

  /** Returns the length of the encoded list in {@link #list}. */
  private int encodeList(ValueType elementType, AggregateResult result) {
    int width = elementType.getFixedWidth();
    int end = 0;
    for (int index = 0; index < result.getValueCount(); index++) {
      int byteLength = width == 0 ? result.getByteLength(index) : 0;
      if (end + Long.BYTES + byteLength > list.length) {
        list = Arrays.copyOf(list, 2 * (end + Long.BYTES + byteLength));
      }
      long bits =
          switch (elementType) {
            case FLOAT64 -> Double.doubleToLongBits(result.getDouble(index));
            case FLOAT32 -> Float.floatToIntBits((float) result.getDouble(index));
            case STRING, BYTES -> byteLength;
            default -> result.getLong(index);
          };
      // The next element or the end of the list cuts a narrower one to its width.
      LittleEndian.putLong(list, end, bits);
      end += width == 0 ? Integer.BYTES : width;
      if (byteLength > 0) {
        System.arraycopy(result.getByteArray(), result.getByteOffset(index), list, end, byteLength);
        end += byteLength;
      }
    }
    return end;
  }
}
