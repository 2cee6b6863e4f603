package dev.genlock.core.row;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;

/**
 * The position of a source row in the total order of its key's rows. The greatest row wins, so
 * writes commute. Rows compare by:
 *
 * <ol>
 *   <li>the {@linkplain RowTrailer#getOrderMicros order time};
 *   <li>the correction number, or 0;
 *   <li>the origin: a {@link StreamOrigin} is the greater;
 *   <li>the tie value and the offset, which are 0 for any other origin;
 *   <li>the event time and the created time, in microseconds;
 *   <li>the tombstone flag, and then the unsigned bytes without {@link DerivedColumns}.
 * </ol>
 *
 * <p>The order time comes first, so an as-of time or a retention floor that removes a row also
 * removes every row that it supersedes.
 *
 * @param partitionTag see {@link PartitionTags}; it has no part in the order
 * @param hasOwnOrderTime whether its {@link StreamOrigin} states an order time; nor has this
 */
public record RowPosition(
    long orderMicros,
    long correctionNumber,
    boolean hasStreamOrigin,
    long tieValue,
    long recordOffset,
    long eventMicros,
    long createdMicros,
    boolean isTombstone,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int partitionTag,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasOwnOrderTime)
    implements Comparable<RowPosition> {
  /** Stands for a key without a row, and precedes every other position. */
  public static final RowPosition ABSENT =
      new RowPosition(Long.MIN_VALUE, 0, Long.MIN_VALUE, Long.MIN_VALUE, true);

  /** Creates the position of a row without stream origin. */
  public RowPosition(
      long orderMicros,
      long correctionNumber,
      long eventMicros,
      long createdMicros,
      boolean isTombstone) {
    this(
        orderMicros,
        correctionNumber,
        false,
        0,
        0,
        eventMicros,
        createdMicros,
        isTombstone,
        PartitionTags.NONE,
        false);
  }

  /** Returns the position of an encoded row. */
  public static RowPosition read(byte[] row, int offset, int length) {
    boolean hasStreamOrigin = StreamOrigin.isPresent(row, offset);
    long correctionNumber = RowTrailer.getCorrectionNumber(row, offset, length);
    if (hasStreamOrigin && correctionNumber > 0) {
      // The rows that inherited a barrier of 0.2.0 share one order time, so event times order them.
      return new RowPosition(
          RowTrailer.getOrderMicros(row, offset, length),
          correctionNumber,
          RowHeader.getEventTimeMicros(row, offset),
          StreamOrigin.getRecordOffset(row, offset),
          RowHeader.isTombstone(row, offset));
    }
    return new RowPosition(
        RowTrailer.getOrderMicros(row, offset, length),
        correctionNumber,
        hasStreamOrigin,
        StreamOrigin.getTieValue(row, offset, length),
        hasStreamOrigin ? StreamOrigin.getRecordOffset(row, offset) : 0,
        RowHeader.getEventTimeMicros(row, offset),
        RowHeader.getCreatedTimeMicros(row, offset),
        RowHeader.isTombstone(row, offset),
        StreamOrigin.getPartitionTag(row, offset),
        StreamOrigin.hasOrderTime(row, offset));
  }

  /** Returns a negative number, zero or a positive number as {@code a} is older, equal or newer. */
  public static int compare(
      byte[] a, int aOffset, int aLength, byte[] b, int bOffset, int bLength) {
    // Most rows differ in their order time, which needs no RowPosition.
    int order =
        Long.compare(
            RowTrailer.getOrderMicros(a, aOffset, aLength),
            RowTrailer.getOrderMicros(b, bOffset, bLength));
    if (order == 0) {
      order = read(a, aOffset, aLength).compareTo(read(b, bOffset, bLength));
    }
    if (order == 0) {
      order =
          Arrays.compareUnsigned(
              a,
              aOffset + RowHeader.SOURCE_HEADER_SIZE,
              aOffset + RowTrailer.getValueLength(a, aOffset, aLength),
              b,
              bOffset + RowHeader.SOURCE_HEADER_SIZE,
              bOffset + RowTrailer.getValueLength(b, bOffset, bLength));
    }
    return order;
  }

  /** Compares like {@link #compare}, without the tiebreak by bytes. */
  @Override
  public int compareTo(RowPosition other) {
    int order = compareIgnoringContent(other);
    return order != 0 ? order : Boolean.compare(isTombstone, other.isTombstone);
  }

  /** Compares like {@link #compare}, without the tiebreaks by the tombstone flag and by bytes. */
  public int compareIgnoringContent(RowPosition other) {
    int order = Long.compare(orderMicros, other.orderMicros);
    order = order != 0 ? order : Long.compare(correctionNumber, other.correctionNumber);
    order = order != 0 ? order : Boolean.compare(hasStreamOrigin, other.hasStreamOrigin);
    order = order != 0 ? order : Long.compare(tieValue, other.tieValue);
    order = order != 0 ? order : Long.compare(recordOffset, other.recordOffset);
    order = order != 0 ? order : Long.compare(eventMicros, other.eventMicros);
    return order != 0 ? order : Long.compare(createdMicros, other.createdMicros);
  }
}
