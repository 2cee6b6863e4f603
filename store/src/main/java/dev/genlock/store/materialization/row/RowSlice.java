package dev.genlock.store.materialization.row;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.RowTrailer;

/** A reusable reference to an encoded source row. Its methods never change the row's bytes. */
public final class RowSlice {
  public byte[] bytes = new byte[0];
  int offset;
  int length;

  RowSlice setRow(byte[] row, int rowOffset, int rowLength) {
    bytes = row;
    offset = rowOffset;
    length = rowLength;
    return this;
  }

  public RowSlice setRow(byte[] row) {
    return setRow(row, 0, row.length);
  }

  /** Refers to the row at the position of {@code reader}. */
  RowSlice setRow(RowBlockReader reader) {
    return setRow(reader.getBuffer(), reader.getRowOffset(), reader.getRowLength());
  }

  /** Refers to a copy of the row that has a trailer with {@code orderMicros}. */
  void setOrderMicros(long orderMicros) {
    long correctionNumber = RowTrailer.getCorrectionNumber(bytes, offset, length);
    setRow(RowTrailer.setTrailer(bytes, offset, length, orderMicros, correctionNumber));
  }

  long getOrderMicros() {
    return RowTrailer.getOrderMicros(bytes, offset, length);
  }

  long getExpiryMicros() {
    return RowTrailer.getExpiryMicros(bytes, offset, length);
  }

  long getEventTimeMicros() {
    return RowHeader.getEventTimeMicros(bytes, offset);
  }

  boolean isTombstone() {
    return RowHeader.isTombstone(bytes, offset);
  }

  public RowPosition readPosition() {
    return RowPosition.read(bytes, offset, length);
  }

  /** Compares as {@link RowPosition#compare} does. */
  public int compareRow(RowSlice other) {
    return RowPosition.compare(bytes, offset, length, other.bytes, other.offset, other.length);
  }
}
