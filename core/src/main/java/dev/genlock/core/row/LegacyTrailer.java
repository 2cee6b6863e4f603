package dev.genlock.core.row;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The trailer of releases 0.2.0 and 0.3.0, which {@link RowHeader#LEGACY_TRAILER_FLAG} announces.
 *
 * <pre>
 * long  epoch of the newest correction or erasure that preceded the row
 * long  barrier time, which is not before the event time if the row is a correction
 * long  0.3.0: Long.MAX_VALUE minus the latest revoked time. 0.2.0: the time of the correction.
 * long  Long.MAX_VALUE minus the earliest revoked time, in big-endian order, or 0
 * </pre>
 *
 * Those releases corrected a row that was dated in the future at once, and went on to serve the
 * rows that were dated in between. In 0.3.0 the correction <i>revoked</i> the times of up to two
 * rows, and the key's later rows inherit them. In 0.2.0 it took the position of the replaced row,
 * and the rows in between inherit its barrier.
 */
public final class LegacyTrailer {
  static final int SIZE = 4 * Long.BYTES;

  private static final int EPOCH = 0;
  private static final int BARRIER = 1;
  private static final int LATEST_TIME = 2;
  private static final int EARLIEST_TIME = 3;

  private final byte[] row;
  private final int offset;
  private final int length;

  /** Wraps an encoded source row, which may have any trailer or none. */
  public LegacyTrailer(byte[] row, int offset, int length) {
    this.row = row;
    this.offset = offset;
    this.length = length;
  }

  public static boolean isPresent(byte[] row, int offset) {
    return (row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.LEGACY_TRAILER_FLAG) != 0;
  }

  /** Returns the epoch, or for a row without this trailer its correction number. */
  long getEpoch() {
    return isPresent(row, offset)
        ? getField(EPOCH)
        : RowTrailer.getCorrectionNumber(row, offset, length);
  }

  /** Returns the order time of a correction, and for any other row one before every event time. */
  long getBarrierMicros() {
    if (isPresent(row, offset)) {
      return getField(BARRIER);
    }
    return getEpoch() > 0 ? RowTrailer.getOrderMicros(row, offset, length) : Long.MIN_VALUE;
  }

  boolean isCorrection() {
    return getBarrierMicros() >= RowHeader.getEventTimeMicros(row, offset);
  }

  LongStream streamRevokedTimes() {
    if (!isPresent(row, offset) || getEpoch() == 0 || getField(LATEST_TIME) < Long.MAX_VALUE / 2) {
      return LongStream.empty();
    }
    long latestMicros = Long.MAX_VALUE - getField(LATEST_TIME);
    return LongStream.of(latestMicros, getEarliestMicros())
        .filter(micros -> micros > 0 && micros <= latestMicros);
  }

  /** Returns whether a correction that preceded this row has revoked {@code other}. */
  public boolean revokes(LegacyTrailer other) {
    long otherMicros =
        Math.max(RowHeader.getEventTimeMicros(other.row, other.offset), other.getBarrierMicros());
    return other.getEpoch() < getEpoch()
        && !(other.isCorrection() && !isPresent(other.row, other.offset))
        && streamRevokedTimes().anyMatch(micros -> micros == otherMicros);
  }

  /**
   * Returns a copy of this row with the revoked times of {@code other} that are after {@code
   * afterMicros}, or null if it lacks none of them.
   */
  public byte @Nullable [] inheritRevokedTimes(LegacyTrailer other, long afterMicros) {
    long[] ownTimes = selectLatestTimes(streamRevokedTimes());
    long[] times =
        selectLatestTimes(
            LongStream.concat(
                streamRevokedTimes(),
                other.streamRevokedTimes().filter(micros -> micros > afterMicros)));
    if (Arrays.equals(times, ownTimes)) {
      return null;
    }
    // The epoch of a correction is part of its position.
    return setFields(
        isCorrection() ? getEpoch() : Math.max(getEpoch(), other.getEpoch()),
        getBarrierMicros(),
        Long.MAX_VALUE - times[times.length - 1],
        Long.reverseBytes(Long.MAX_VALUE - times[0]));
  }

  /**
   * Returns a copy of this row with the trailer of {@code stored}, if that is a correction of 0.2.0
   * and this row is dated between it and the rows that it replaced. Returns null otherwise.
   */
  public byte @Nullable [] inheritBarrier(LegacyTrailer stored) {
    long eventMicros = RowHeader.getEventTimeMicros(row, offset);
    return isPresent(stored.row, stored.offset)
            && !isCorrection()
            && eventMicros > stored.getField(LATEST_TIME)
            && eventMicros < Math.min(stored.getBarrierMicros(), stored.getEarliestMicros())
        ? setFields(IntStream.range(0, 4).mapToLong(stored::getField).toArray())
        : null;
  }

  /** Returns the two latest of {@code times}, in ascending order. */
  private static long[] selectLatestTimes(LongStream times) {
    long[] sorted = times.distinct().sorted().toArray();
    return Arrays.copyOfRange(sorted, Math.max(0, sorted.length - 2), sorted.length);
  }

  private long getEarliestMicros() {
    return Long.MAX_VALUE - Long.reverseBytes(getField(EARLIEST_TIME));
  }

  private long getField(int index) {
    return LittleEndian.getLong(
        row, offset + RowTrailer.getValueLength(row, offset, length) + index * Long.BYTES);
  }

  private byte[] setFields(long... fields) {
    return RowTrailer.replaceTrailer(row, offset, length, RowHeader.LEGACY_TRAILER_FLAG, fields);
  }
}
